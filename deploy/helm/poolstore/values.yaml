# The image of `make image`, in a registry of yours. Both fields are required.
image:
  repository: ""
  tag: ""
  pullPolicy: IfNotPresent
imagePullSecrets: []

# An existing Secret with the keys cluster-secret, access-key and secret-key. The last two are the first admin key.
secretName: poolstore

# An existing Secret with tls.crt, tls.key and ca.crt, as cert-manager writes it. Empty means plain HTTP.
# The certificate must cover NAME.NAMESPACE.svc and *.NAME-nodes.NAMESPACE.svc, where NAME is the client Service's.
tlsSecretName: ""

# With a root key, from `openssl rand -hex 32`, the cluster encrypts. Losing it loses every encrypted body.
encryption:
  secretName: "" # an existing Secret; empty means no encryption
  rootKey: root-key # the Secret's key that holds it
  # To replace it, add the new one to the Secret, name that in rootKey and the old one here, and run `poolstore encryption rotate`.
  previousRootKey: ""

# One StatefulSet for each pool. Append a pool to add it. A pool's nodes, drives and erasure code never change.
# A pool may override any field of poolDefaults.
pools:
  - name: pool-1
    nodes: 6

# Pools that `poolstore pool remove` has removed. An upgrade refuses to delete the StatefulSet of any other.
removedPools: []

poolDefaults:
  setSize: 0 # 0 selects the default of `poolstore pool add`, for both
  parity: 0
  drives: {count: 1, size: 100Gi, storageClass: ""}
  # With hard disks, give each node a volume on an SSD for its catalogs and staging, such as {size: 500Gi, storageClass: ssd}.
  catalog: {size: "", storageClass: ""}
  # A volume for the audit log, which is off without one. Leave room above the configured audit-log-size.
  auditLog: {size: "", storageClass: ""}
  # No two pods of a pool share a value of this node label. Empty allows it, so one machine's loss can exceed the parity.
  topologyKey: kubernetes.io/hostname
  resources:
    requests: {cpu: "1", memory: 2Gi}
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  priorityClassName: ""
  # Further fields of the server's configuration file, such as region, domains or cache-size.
  config: {}
  # For files that config names, such as previous-secret-file.
  extraVolumes: []
  extraVolumeMounts: []
  # A pod that is told to stop first waits until its sets can do without it, for at most this long.
  terminationGracePeriodSeconds: 600

service:
  type: ClusterIP
  port: 9000
  annotations: {}
