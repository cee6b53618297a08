package fault

// RootKeyMissing means that the node cannot unwrap the secrets of the settings.
const RootKeyMissing Kind = "root_key_missing"

// RootKeyUnused means that the node has a root key that is not the cluster's yet.
const RootKeyUnused Kind = "root_key_unused"
