# Runs on one host at a time. A failure ends the run, so that a bad release stops only one node.
- name: Bring one node up to date
  any_errors_fatal: true
  vars:
    poolstore_was_running: "{{ poolstore_service.status.ActiveState == 'active' }}"
    poolstore_retry_count: "{{ poolstore_restart_timeout_seconds | int // 2 }}"
  block:
    # The running process may use the other scheme. The probes carry no secret, so any certificate will do.
    - name: Ask whether the node is a member
      ansible.builtin.uri:
        url: "{{ item }}://{{ poolstore_own_address }}:{{ poolstore_port }}/_poolstore/health/serving"
        validate_certs: false
        use_proxy: false
        return_content: true
      loop: [http, https]
      register: poolstore_probes
      failed_when: false
      when: poolstore_was_running | bool

    - name: Wait until the node can be stopped
      ansible.builtin.command:
        argv:
          - /usr/local/sbin/poolstore-admin
          - node
          - check
          - "{{ inventory_hostname }}"
          - --endpoint={{ poolstore_member_probes[0].item }}://{{ poolstore_own_address }}:{{ poolstore_port }}
      vars:
        poolstore_member_probes: >-
          {{ poolstore_probes.results | selectattr('status', 'in', [200, 503]) | rejectattr('content', 'search', 'not in a cluster') | list }}
      register: poolstore_check
      until: poolstore_check.rc == 0
      retries: "{{ poolstore_retry_count }}"
      delay: 2
      changed_when: false
      when: poolstore_was_running | bool and poolstore_member_probes | length > 0

    - name: Restart the service
      ansible.builtin.systemd: {name: poolstore, state: restarted, daemon_reload: true}
      when: poolstore_was_running | bool

    # A waiting or retired server has nothing to catch up on.
    - name: Wait until the node has caught up
      ansible.builtin.uri:
        url: "{{ poolstore_url }}/_poolstore/health/recovered"
        validate_certs: false
        use_proxy: false
        return_content: true
        status_code: [200, 410, 503]
      register: poolstore_recovery
      until: poolstore_recovery.status in [200, 410] or 'not in a cluster' in poolstore_recovery.content | default('')
      retries: "{{ poolstore_retry_count }}"
      delay: 2

    - name: Record the checksum of the running installation
      ansible.builtin.copy: {content: "{{ poolstore_checksum.stdout }}\n", dest: /etc/poolstore/started.sha256, mode: "0644"}
