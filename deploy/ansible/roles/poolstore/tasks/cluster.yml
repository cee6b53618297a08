# The commands change nothing when they are repeated. They run on the first host of the oldest pool, if this run includes it.
- name: Run the commands on one host
  when: inventory_hostname == poolstore_pools[0].hosts | select('in', ansible_play_hosts) | first | default('')
  block:
    - name: Wait until the server listens
      ansible.builtin.wait_for: {host: "{{ poolstore_own_address }}", port: "{{ poolstore_port }}", timeout: 120}

    - name: Create the cluster and add each further pool
      ansible.builtin.command:
        argv: >-
          {{ ['/usr/local/sbin/poolstore-admin']
             + (['cluster', 'init', '--cluster-secret-file=/etc/poolstore/secret'] if ansible_loop.first else ['pool', 'add'])
             + ['--json', '--name=' + item.name]
             + (['--set-size=%d' % item.set_size] if item.set_size else [])
             + (['--parity=%d' % item.parity] if item.parity else [])
             + item.hosts }}
      loop: "{{ poolstore_pools }}"
      loop_control: {extended: true, label: "{{ item.name }}"}
      register: poolstore_pool_result
      changed_when: poolstore_pool_result.rc == 0 and (poolstore_pool_result.stdout | from_json).outcome == 'applied'

    - name: Create the access keys
      ansible.builtin.command:
        argv: >-
          {{ ['/usr/local/sbin/poolstore-admin', 'key', 'create', poolstore_key.id, '--json', '--secret-key-file=/dev/stdin',
              '--permission=' + poolstore_key.permission | default('write')]
             + ['--bucket'] | product(poolstore_key.buckets | default([])) | map('join', '=') | list }}
        stdin: "{{ poolstore_key.secret }}"
      vars:
        poolstore_key: "{{ poolstore_keys | selectattr('id', 'eq', item) | first }}"
      loop: "{{ poolstore_keys | map(attribute='id') | list }}"
      register: poolstore_key_results
      changed_when: poolstore_key_results.rc == 0 and (poolstore_key_results.stdout | from_json).outcome == 'applied'
      failed_when: false
      no_log: true

    # no_log would also hide the reason.
    - name: Report the keys that were refused
      ansible.builtin.fail:
        msg: "{{ poolstore_key_results.results | rejectattr('rc', 'eq', 0) | map(attribute='stderr') | list }}"
      when: poolstore_key_results.results | rejectattr('rc', 'eq', 0) | list | length > 0
