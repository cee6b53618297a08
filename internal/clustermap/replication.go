package clustermap

// ReplicationRole is a bucket's part in its pair of sites.
type ReplicationRole string

// The roles. Only a primary takes clients' writes.
const (
	RolePrimary ReplicationRole = "primary"
	// RoleStopped is a primary whose writes are stopped for a planned promotion. It still delivers its backlog.
	RoleStopped ReplicationRole = "stopped"
	// RoleFenced is a former primary that has learned of a forced promotion.
	RoleFenced  ReplicationRole = "fenced"
	RoleReplica ReplicationRole = "replica"
)

// IsSending reports whether the bucket's changes go to its peer.
func (r ReplicationRole) IsSending() bool { return r == RolePrimary || r == RoleStopped }

// PeerBucket names a bucket of another cluster.
type PeerBucket struct {
	ClusterID string   `json:"cluster_id"`
	Name      string   `json:"name"`
	ID        BucketID `json:"id"`
}

// Replication is the state of a bucket that is mirrored at another site, or mirrors one.
type Replication struct {
	Role ReplicationRole `json:"role"`
	Peer PeerBucket      `json:"peer"` // zero for a quarantine
	// Generation rises with each promotion. The primary with the higher one fences the other.
	Generation uint32 `json:"generation"`
	// Link is random, and new in each generation. A replica applies only messages with its own.
	Link uint64 `json:"link"`
	// IsDetached is set from a forced promotion until the peer has become the replica. No change is logged meanwhile.
	IsDetached bool `json:"is_detached,omitempty"`
	// ScanID is random while the primary has to compare all keys with the replica's, and otherwise zero.
	ScanID uint64 `json:"scan_id,omitempty"`
	// StopToken identifies the promotion for which the role is RoleStopped.
	StopToken uint64          `json:"stop_token,omitempty"`
	Rule      ReplicationRule `json:"rule,omitzero"`
}

// ReplicationRule has what GetBucketReplication repeats from the client's rule. None of it changes what is replicated.
type ReplicationRule struct {
	ID                   string `json:"id,omitempty"`
	Priority             *int   `json:"priority,omitempty"`
	HasFilter            bool   `json:"has_filter,omitempty"`
	HasPrefix            bool   `json:"has_prefix,omitempty"`
	NamesMarkers         bool   `json:"names_markers,omitempty"`
	NamesExistingObjects bool   `json:"names_existing_objects,omitempty"`
	StorageClass         string `json:"storage_class,omitempty"`
}

// Mirror stays set once a bucket has been a replica, because it may hold the other site's version IDs.
type Mirror struct {
	// SequenceBase is as in Import. It keeps the bucket's own version IDs apart from the other site's.
	SequenceBase uint64 `json:"sequence_base"`
}

// GetSequenceBase returns what is added to the position of each of the bucket's sequences,
// and whether the bucket may hold versions with other IDs.
func (b *Bucket) GetSequenceBase() (base uint64, hasExternalIDs bool) {
	switch {
	case b.Mirror != nil:
		return b.Mirror.SequenceBase, true
	case b.Import != nil:
		return b.Import.SequenceBase, true
	}
	return 0, false
}
