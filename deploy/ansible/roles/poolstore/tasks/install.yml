- name: Check the required variables
  ansible.builtin.assert:
    that: lookup('vars', item, default='') | length > 0
    fail_msg: "{{ item }} is required; see the role's defaults/main.yml"
    quiet: true
  loop: [poolstore_archive, poolstore_drives, poolstore_cluster_secret, poolstore_access_key, poolstore_secret_key]

- name: Inspect the installed cluster secret
  ansible.builtin.stat: {path: /etc/poolstore/secret, checksum_algorithm: sha256}
  register: poolstore_installed_secret
  no_log: true

- name: Refuse a secret that would cut the node off from its peers
  ansible.builtin.assert:
    that: >-
      not poolstore_installed_secret.stat.exists or poolstore_installed_secret.stat.checksum in
      [poolstore_cluster_secret, poolstore_previous_cluster_secret] | map('trim') | product(['', '\n']) | map('join') | map('hash', 'sha256')
    fail_msg: poolstore_cluster_secret differs from /etc/poolstore/secret; to rotate it, set poolstore_previous_cluster_secret
    quiet: true

- name: Check the root keys
  ansible.builtin.import_tasks: check_root_keys.yml

# ansible_mounts omits some filesystems.
- name: Find the mounted drives
  ansible.builtin.command: {argv: [mountpoint, -q, "{{ item }}"]}
  loop: "{{ poolstore_drives }}"
  register: poolstore_mounts
  changed_when: false
  failed_when: false
  check_mode: false

# Later, an unmounted drive is a failed one. It stays root's, so the node does not rebuild it onto the root filesystem.
- name: Require every drive of a new node to be mounted
  ansible.builtin.assert:
    that: item.rc == 0
    fail_msg: "{{ item.item }} is not a mount point"
    quiet: true
  loop: "{{ poolstore_mounts.results }}"
  loop_control: {label: "{{ item.item }}"}
  when: poolstore_require_mount_points | bool and not poolstore_installed_secret.stat.exists

- name: Create the group
  ansible.builtin.group: {name: poolstore, system: true}

- name: Create the user
  ansible.builtin.user: {name: poolstore, group: poolstore, system: true, home: /var/lib/poolstore, create_home: false, shell: /usr/sbin/nologin}

- name: Create the program's directories
  ansible.builtin.file: {path: "{{ item }}", state: directory, mode: "0755"}
  loop: [/etc/poolstore, /opt/poolstore]

- name: Give the drives to the user
  ansible.builtin.file: {path: "{{ item.item }}", state: directory, owner: poolstore, group: poolstore}
  loop: "{{ poolstore_mounts.results }}"
  loop_control: {label: "{{ item.item }}"}
  when: item.rc == 0 or not poolstore_require_mount_points | bool

# Only for a new node: later, a missing directory may mean that the SSD is not mounted.
- name: Create the catalog directory
  ansible.builtin.file: {path: "{{ poolstore_config['catalog-dir'] }}", state: directory, owner: poolstore, group: poolstore, mode: "0700"}
  when: "'catalog-dir' in poolstore_config and not poolstore_installed_secret.stat.exists"

- name: Unpack the archive
  ansible.builtin.unarchive: {src: "{{ poolstore_archive }}", dest: /opt/poolstore, extra_opts: [--strip-components=1]}
  ignore_errors: "{{ ansible_check_mode }}"

- name: Install the program
  ansible.builtin.copy: {src: /opt/poolstore/poolstore, remote_src: true, dest: /usr/bin/poolstore, mode: "0755"}
  ignore_errors: "{{ ansible_check_mode }}"

- name: Install the unit
  ansible.builtin.copy: {src: /opt/poolstore/poolstore.service, remote_src: true, dest: /etc/systemd/system/poolstore.service, mode: "0644"}
  register: poolstore_unit
  ignore_errors: "{{ ansible_check_mode }}"

- name: Install the certificates
  ansible.builtin.copy: {src: "{{ item.value }}", dest: "/etc/poolstore/{{ item.key }}", group: poolstore, mode: "0440"}
  loop: "{{ {'tls.crt': poolstore_tls_cert, 'tls.key': poolstore_tls_key, 'ca.crt': poolstore_ca_cert} | dict2items | selectattr('value') | list }}"
  diff: false

- name: Install the previous cluster secret
  ansible.builtin.copy: {content: "{{ poolstore_previous_cluster_secret | trim }}\n", dest: /etc/poolstore/previous-secret, group: poolstore, mode: "0440"}
  no_log: true
  when: poolstore_previous_cluster_secret | length > 0

# The previous one comes first, so that an interrupted run leaves the key in use on the host.
- name: Install the root keys
  ansible.builtin.copy: {content: "{{ item.key | trim }}\n", dest: "/etc/poolstore/{{ item.file }}", group: poolstore, mode: "0440"}
  loop:
    - {file: previous-root.key, key: "{{ poolstore_previous_root_key }}"}
    - {file: root.key, key: "{{ poolstore_root_key }}"}
  no_log: true
  when: item.key | length > 0

- name: Write the configuration
  ansible.builtin.template:
    src: poolstore.yaml.j2
    dest: /etc/poolstore/poolstore.yaml
    mode: "0644"
    validate: /usr/bin/poolstore server --config %s --print-config

- name: Install the cluster secret
  ansible.builtin.copy: {content: "{{ poolstore_cluster_secret | trim }}\n", dest: /etc/poolstore/secret, group: poolstore, mode: "0440"}
  no_log: true

- name: Remove the previous cluster secret
  ansible.builtin.file: {path: /etc/poolstore/previous-secret, state: absent}
  when: poolstore_previous_cluster_secret | length == 0

- name: Remove the previous root key
  ansible.builtin.file: {path: /etc/poolstore/previous-root.key, state: absent}
  when: poolstore_previous_root_key | length == 0

- name: Install the command that has the admin key
  ansible.builtin.template: {src: poolstore-admin.j2, dest: /usr/local/sbin/poolstore-admin, mode: "0700"}
  no_log: true
