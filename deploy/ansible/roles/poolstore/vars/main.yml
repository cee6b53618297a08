poolstore_hosts: "{{ groups[poolstore_group] }}"
poolstore_own_address: "{{ poolstore_address | default(inventory_hostname) }}"
poolstore_url: "{{ 'https' if poolstore_tls_cert else 'http' }}://{{ poolstore_own_address }}:{{ poolstore_port }}"
poolstore_ca_file: "{{ '/etc/poolstore/ca.crt' if poolstore_ca_cert else '' }}"

# The pools in the order of their first hosts.
poolstore_pools: >-
  {%- set pools = {} -%}
  {%- for host in poolstore_hosts if hostvars[host].poolstore_pool | default('pool-1') -%}
    {%- set name = hostvars[host].poolstore_pool | default('pool-1') -%}
    {%- set _ = pools.setdefault(name, {'name': name, 'hosts': [],
      'set_size': hostvars[host].poolstore_set_size | default(0) | int,
      'parity': hostvars[host].poolstore_parity | default(0) | int}).hosts.append(host) -%}
  {%- endfor -%}
  {{ pools.values() | list }}

poolstore_settings: >-
  {{ {'name': inventory_hostname, 'advertise-host': poolstore_own_address, 'drives': poolstore_drives,
      'listen': ':%s' % poolstore_port, 'peer-listen': ':%s' % poolstore_peer_port,
      'cluster-secret-file': '/etc/poolstore/secret', 'audit-log': '/var/log/poolstore/audit.log'}
     | combine({'tls-cert': '/etc/poolstore/tls.crt', 'tls-key': '/etc/poolstore/tls.key'} if poolstore_tls_cert else {})
     | combine({'previous-secret-file': '/etc/poolstore/previous-secret'} if poolstore_previous_cluster_secret else {})
     | combine({'encryption-key-file': '/etc/poolstore/root.key'} if poolstore_root_key else {})
     | combine({'previous-encryption-key-file': '/etc/poolstore/previous-root.key'} if poolstore_previous_root_key else {})
     | combine(poolstore_config) }}

poolstore_root_keys: "{{ [poolstore_root_key, poolstore_previous_root_key] | map('trim') | select | list }}"
# Those of a file that has one of these keys.
poolstore_root_key_checksums: "{{ poolstore_root_keys | product(['', '\n']) | map('join') | map('hash', 'sha256') | list }}"

# Covers what the server reads at its start, except join, so that no node restarts when pools come or go.
poolstore_checksum_command: >-
  cat /usr/bin/poolstore /etc/systemd/system/poolstore.service /etc/poolstore/secret {{ '/etc/poolstore/tls.crt' if poolstore_tls_cert else '' }}
  {{ '/etc/poolstore/root.key' if poolstore_root_key else '' }} {{ '/etc/poolstore/previous-root.key' if poolstore_previous_root_key else '' }}
  /etc/poolstore/poolstore.yaml | grep -av '^join:' | sha256sum
