package recovery

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// GetNode returns the node of a Raft ID, which is its high half.
func GetNode(replicaID uint64) clustermap.NodeID { return clustermap.NodeID(replicaID >> 32) }

// GetNodes is GetNode for each of replicaIDs.
func GetNodes(replicaIDs []uint64) []clustermap.NodeID {
	var nodes []clustermap.NodeID
	for _, id := range replicaIDs {
		nodes = append(nodes, GetNode(id))
	}
	return nodes
}

// Position identifies a log entry.
type Position struct {
	Term  uint64 `json:"Term"`
	Index uint64 `json:"Index"`
}

// IsBehind orders logs by their last entries, as Raft's election rule does.
func (p Position) IsBehind(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Membership is one immutable configuration of a group. A configuration entry
// carries the whole value, so replaying an old entry is harmless.
type Membership struct {
	// Generation is 1 from bootstrap on. Each override raises it, as
	// replica's generation.go says; logs of different generations may diverge.
	Generation uint64   `json:"Generation"`
	Version    uint64   `json:"Version"`
	Voters     []uint64 `json:"Voters"`   // sorted
	Learners   []uint64 `json:"Learners"` // sorted
	// IsSettled means that the previous version had the same voters, so no replica can still lead with others.
	// It is stored from format version 5 on, and only for an even number of voters. See Poll.getRequiredCount.
	IsSettled bool `json:"IsSettled,omitempty"`
}

// IsNewerThan orders memberships by generation, and then by version.
func (m Membership) IsNewerThan(other Membership) bool {
	return m.Generation > other.Generation || m.Generation == other.Generation && m.Version > other.Version
}

// IsVoter reports whether id votes.
func (m Membership) IsVoter(id uint64) bool { return slices.Contains(m.Voters, id) }

// Contains reports whether id is a voter or a learner.
func (m Membership) Contains(id uint64) bool { return m.IsVoter(id) || slices.Contains(m.Learners, id) }

// GetQuorum returns the number of voters that elect a leader or commit an entry.
func (m Membership) GetQuorum() int { return len(m.Voters)/2 + 1 }

// ListNodes returns the nodes of the voters and learners.
func (m Membership) ListNodes() []clustermap.NodeID {
	return GetNodes(slices.Concat(m.Voters, m.Learners))
}
