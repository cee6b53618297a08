poolstore:
  vars:
    poolstore_archive: /srv/dist/poolstore-0.1.0-linux-{{ poolstore_architecture }}.tar.gz
    poolstore_drives: [/mnt/disk1, /mnt/disk2]
    # Keep these four in Ansible Vault.
    poolstore_cluster_secret: "{{ vault_poolstore_cluster_secret }}"
    poolstore_root_key: "{{ vault_poolstore_root_key }}"
    poolstore_access_key: "{{ vault_poolstore_access_key }}"
    poolstore_secret_key: "{{ vault_poolstore_secret_key }}"
  children:
    poolstore_1:
      hosts:
        node[01:06].example.com:
      vars:
        poolstore_pool: pool-1
    poolstore_2:
      hosts:
        node[07:22].example.com:
      vars:
        poolstore_pool: pool-2
        poolstore_set_size: 16
        poolstore_parity: 4
        poolstore_config: {catalog-dir: /mnt/ssd/catalog}
