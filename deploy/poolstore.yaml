# Configuration of `poolstore server`. Fields are named like its flags.
# Check it with: poolstore server --config /etc/poolstore/poolstore.yaml --print-config

# One directory on each drive, writable by the poolstore user.
drives:
  - /var/lib/poolstore/drive

# A few other servers, as HOST or HOST:PORT. Used to join, and after the nodes' addresses change.
join: []

# The rack, so that shards and votes are placed to survive its loss:
# rack: a1

# The same secret on every node.
cluster-secret-file: /etc/poolstore/secret

# To encrypt bodies and secrets, the same root key on every node. Losing it loses every encrypted body.
# encryption-key-file: /etc/poolstore/root.key

listen: ":9000"
peer-listen: ":9001"

# Memory for the catalogs' indexes. 192MiB suffices for up to 80 million records on this node.
# cache-size: 768MiB

# On virtual machines: the link's speed, and the limit of each volume. Moves and repairs keep below them.
# link-speed: 10Gbit
# drive-iops: 500

# Who changed or deleted what. The oldest entries are deleted at this size.
audit-log: /var/log/poolstore/audit.log
audit-log-size: 4GiB

# If the drives are hard disks, keep the catalogs on an SSD:
# catalog-dir: /var/lib/poolstore/catalog

# To serve S3, the admin API and the console over HTTPS:
# tls-cert: /etc/poolstore/tls.crt
# tls-key: /etc/poolstore/tls.key
