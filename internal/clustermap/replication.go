package clustermap

import "slices"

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
	// A forced promotion that cannot read the other site's takes the Unix time, so the later of two such promotions wins.
	Generation uint32 `json:"generation"`
	// Link is random, and new in each generation. A replica applies only messages with its own.
	Link uint64 `json:"link"`
	// IsDetached is set from a forced promotion until the peer has become the replica. No change is logged meanwhile.
	IsDetached bool `json:"is_detached,omitempty"`
	// ScanID is random while the primary has to compare all keys with the replica's, and otherwise zero.
	ScanID uint64 `json:"scan_id,omitempty"`
	// StopToken identifies the promotion for which the role is RoleStopped.
	// From format version 6, a replica has the token for which it may have stopped the primary.
	StopToken uint64          `json:"stop_token,omitempty"`
	Rule      ReplicationRule `json:"rule,omitzero"`

	// Pairing is set while a PutBucketReplication is undecided, from format version 6. A primary is then detached,
	// and waits for the replica's answer. A replica has stopped its writes, and checks that it is empty.
	Pairing *Pairing `json:"pairing,omitempty"`
	// IsDiverged is set, from format version 6, while the replica may have changes that it acknowledged as a primary. A scan ends that.
	IsDiverged bool `json:"is_diverged,omitempty"`
}

// Pairing has what a primary needs to repeat or to undo an undecided PutBucketReplication. It is empty at a replica.
type Pairing struct {
	Previous *Replication  `json:"previous,omitempty"` // the state that a refusal restores
	Terms    *PairingTerms `json:"terms,omitempty"`    // nil if the replica's site is below format version 6
}

// PairingTerms are the conditions under which a bucket becomes a replica.
type PairingTerms struct {
	// DeletionCount must equal that of the bucket's ReplicationHistory.
	DeletionCount uint64 `json:"deletion_count"`
	// PrimaryGeneration is the last generation in which the sender was the bucket's primary, or zero.
	// The bucket need not be empty if it last took writes in no higher one.
	PrimaryGeneration uint32 `json:"primary_generation"`
}

// maxEndedTokens exceeds the promotions and pairings of a bucket within the 15 minutes for which a request's signature is valid.
const maxEndedTokens = 64

// ReplicationHistory is what a bucket remembers, from format version 6, to refuse the late requests of ended promotions and pairings.
type ReplicationHistory struct {
	// Former is the state that DeleteBucketReplication has last removed.
	Former *Replication `json:"former,omitempty"`
	// DeletionCount counts the DeleteBucketReplication requests, also those that have removed nothing.
	DeletionCount uint64 `json:"deletion_count,omitempty"`
	// EndedTokens has the tokens of promotions and the links of pairings, oldest first.
	EndedTokens []uint64 `json:"ended_tokens,omitempty"`
}

// HasEnded reports whether EndToken has stored token.
func (h *ReplicationHistory) HasEnded(token uint64) bool {
	return slices.Contains(h.EndedTokens, token)
}

// EndToken stores token unless it is zero.
func (h *ReplicationHistory) EndToken(token uint64) {
	if token != 0 && !h.HasEnded(token) {
		h.EndedTokens = append(h.EndedTokens[max(0, len(h.EndedTokens)+1-maxEndedTokens):], token)
	}
}

// GetDecidedReplication returns the bucket's state without an undecided pairing, or nil.
func (b *Bucket) GetDecidedReplication() *Replication {
	if state := b.Replication; state != nil && state.Pairing != nil {
		return state.Pairing.Previous
	}
	return b.Replication
}

// HasFormat6Replication reports whether the bucket has a field of replication that needs format version 6.
func (b *Bucket) HasFormat6Replication() bool {
	history, state := &b.ReplicationHistory, b.Replication
	return b.EventEra != 0 || history.Former != nil || history.DeletionCount != 0 || history.EndedTokens != nil || state != nil && (state.Pairing != nil || state.IsDiverged)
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
