- name: Install the program and its configuration
  ansible.builtin.import_tasks: install.yml

- name: Start the service
  ansible.builtin.systemd:
    name: poolstore
    enabled: true
    state: started
    daemon_reload: "{{ poolstore_unit is changed }}"
  register: poolstore_service
  ignore_errors: "{{ ansible_check_mode }}" # The unit may not exist yet.

# A handler would lose the restart if the run ended early, so the node records what it was started with.
- name: Compute the checksum of the installation
  ansible.builtin.shell: "{{ poolstore_checksum_command }}"
  register: poolstore_checksum
  changed_when: false

- name: Read the checksum of the running installation
  ansible.builtin.command: cat /etc/poolstore/started.sha256
  register: poolstore_started_checksum
  changed_when: false
  failed_when: false

- name: Restart the outdated nodes one at a time
  ansible.builtin.include_tasks: restart.yml
  loop: "{{ ansible_play_batch }}"
  loop_control: {loop_var: poolstore_restarting_host}
  when:
    - not ansible_check_mode
    - poolstore_restarting_host == inventory_hostname
    - poolstore_started_checksum.stdout != poolstore_checksum.stdout

- name: Create the cluster, its pools and its keys
  ansible.builtin.import_tasks: cluster.yml
  when: not ansible_check_mode
