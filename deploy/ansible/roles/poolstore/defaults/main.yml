# Required:
#   poolstore_archive         path, on the control machine, of an archive of `make dist`; it may use poolstore_architecture
#   poolstore_drives          the mount points of the host's drives
#   poolstore_cluster_secret  at least 16 characters
#   poolstore_access_key, poolstore_secret_key  the admin key, which the first run creates

poolstore_architecture: "{{ {'x86_64': 'amd64', 'aarch64': 'arm64'}[ansible_facts.architecture] }}"

# Every node of the cluster, oldest pool first. Remove a pool's hosts after `poolstore pool remove`.
poolstore_group: poolstore
# Set these three in the inventory, where the other hosts can read them. 0 selects the default of `poolstore pool add`.
# A host whose poolstore_pool is empty stays a waiting server, for `poolstore node replace`.
poolstore_pool: pool-1
poolstore_set_size: 0
poolstore_parity: 0

# A node's name is its inventory_hostname. Other nodes reach it at poolstore_address, an inventory variable with the same default.
poolstore_port: 9000
poolstore_peer_port: 9001

# Further fields of the configuration file, such as rack, catalog-dir, region or domains.
poolstore_config: {}

# PEM files on the control machine. The certificate must cover poolstore_address.
poolstore_tls_cert: ""
poolstore_tls_key: ""
poolstore_ca_cert: "" # only for a private authority

# To rotate the cluster secret, run once with the old one here, and once more without it.
poolstore_previous_cluster_secret: ""

# With a root key, from `openssl rand -hex 32`, the cluster encrypts. Losing it loses every encrypted body.
poolstore_root_key: ""
# To replace it, run once with the old one here, then run `poolstore encryption rotate`, and run once more without it.
poolstore_previous_root_key: ""

# Access keys to create, such as {id: prometheus, secret: "...", permission: metrics, buckets: []}.
poolstore_keys: []

# False creates the drives as plain directories, for a test.
poolstore_require_mount_points: true
# How long a restart waits until it is safe, and then until the node has caught up.
poolstore_restart_timeout_seconds: 1800
