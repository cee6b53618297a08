# A lost root key loses every encrypted body, so the role replaces or deletes only one that the cluster no longer needs.
- name: Refuse a malformed root key
  ansible.builtin.assert:
    that:
      - poolstore_root_keys | reject('match', '([0-9a-fA-F]{64}|[A-Za-z0-9+/]{43}=?)$') | list | length == 0
      - poolstore_root_key | length > 0 or poolstore_previous_root_key | length == 0
    fail_msg: poolstore_root_key, and poolstore_previous_root_key if it is set, must be 32 bytes in hexadecimal or base64
    quiet: true

- name: Inspect the installed root keys
  ansible.builtin.stat: {path: "/etc/poolstore/{{ item }}", checksum_algorithm: sha256}
  loop: [root.key, previous-root.key]
  register: poolstore_installed_keys
  no_log: true

- name: Refuse to replace the installed root key without keeping it
  ansible.builtin.assert:
    that: not poolstore_installed_key.exists or poolstore_installed_key.checksum in poolstore_root_key_checksums
    fail_msg: >-
      poolstore_root_key differs from /etc/poolstore/root.key; to replace the key, set the old one as poolstore_previous_root_key.
      Encryption cannot be turned off.
    quiet: true
  vars:
    poolstore_installed_key: "{{ poolstore_installed_keys.results[0].stat }}"

- name: Refuse to drop a previous root key that is still needed
  vars:
    poolstore_installed_key: "{{ poolstore_installed_keys.results[1].stat }}"
  when: poolstore_installed_key.exists and poolstore_installed_key.checksum not in poolstore_root_key_checksums
  any_errors_fatal: true
  block:
    # A server that waits for a pool cannot answer, so the first host of the oldest pool does. The previous task has ensured that its root.key stays.
    - name: Ask whether the installed root key suffices
      ansible.builtin.command: /usr/local/sbin/poolstore-admin encryption status --only-root-key-file /etc/poolstore/root.key
      delegate_to: "{{ poolstore_pools[0].hosts | select('in', ansible_play_hosts) | first | default(inventory_hostname) }}"
      register: poolstore_encryption
      changed_when: false
      failed_when: false
      check_mode: false

    - name: Require that the replacement has ended
      ansible.builtin.assert:
        that: poolstore_encryption.rc == 0
        fail_msg: >-
          /etc/poolstore/previous-root.key is still needed; keep it in poolstore_previous_root_key: {{ poolstore_encryption.stderr }}
        quiet: true
