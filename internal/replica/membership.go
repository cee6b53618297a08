package replica

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// newReplicaID returns a Raft ID: the node in the high half and a random
// incarnation in the low half. A replica that has lost state takes a new ID, so
// that no vote or acknowledgement of the old one is attributed to it.
func newReplicaID(node clustermap.NodeID) uint64 {
	return uint64(node)<<32 | uint64(rand.Uint32()|1)
}

func getNode(replicaID uint64) clustermap.NodeID { return clustermap.NodeID(replicaID >> 32) }

func getNodes(replicaIDs []uint64) []clustermap.NodeID {
	var nodes []clustermap.NodeID
	for _, id := range replicaIDs {
		nodes = append(nodes, getNode(id))
	}
	return nodes
}

// position identifies a log entry.
type position struct {
	Term  uint64 `json:"Term"`
	Index uint64 `json:"Index"`
}

// isBehind orders logs by their last entries, as Raft's election rule does.
func (p position) isBehind(other position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// membership is one immutable configuration of a group. A configuration entry
// carries the whole value, so replaying an old entry is harmless.
type membership struct {
	// Generation is 1 from bootstrap on. Each override raises it, as
	// generation.go says; logs of different generations may diverge.
	Generation uint64   `json:"Generation"`
	Version    uint64   `json:"Version"`
	Voters     []uint64 `json:"Voters"`   // sorted
	Learners   []uint64 `json:"Learners"` // sorted
}

func (m membership) isNewerThan(other membership) bool {
	return m.Generation > other.Generation || m.Generation == other.Generation && m.Version > other.Version
}

func (m membership) isVoter(id uint64) bool  { return slices.Contains(m.Voters, id) }
func (m membership) contains(id uint64) bool { return m.isVoter(id) || slices.Contains(m.Learners, id) }
func (m membership) getQuorum() int          { return len(m.Voters)/2 + 1 }

func (m membership) listNodes() []clustermap.NodeID {
	return getNodes(slices.Concat(m.Voters, m.Learners))
}

// applyChange returns the next version, in which id is a voter, a learner or absent.
func (m membership) applyChange(kind raftpb.ConfChangeType, id uint64) membership {
	update := func(ids []uint64, include bool) []uint64 {
		ids = slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id })
		if include {
			ids = append(ids, id)
			slices.Sort(ids)
		}
		return ids
	}
	m.Version++
	m.Voters = update(m.Voters, kind == raftpb.ConfChangeAddNode)
	m.Learners = update(m.Learners, kind == raftpb.ConfChangeAddLearnerNode)
	return m
}

func appendMembership(dst []byte, m membership) []byte {
	dst = codec.AppendUvarint(dst, m.Generation)
	dst = codec.AppendUvarint(dst, m.Version)
	for _, ids := range [][]uint64{m.Voters, m.Learners} {
		dst = codec.AppendUvarint(dst, len(ids))
		for _, id := range ids {
			dst = codec.AppendUint64(dst, id)
		}
	}
	return dst
}

func readMembership(reader *codec.Reader) membership {
	m := membership{Generation: reader.Uvarint(), Version: reader.Uvarint()}
	for _, ids := range []*[]uint64{&m.Voters, &m.Learners} {
		for range reader.Count() {
			*ids = append(*ids, reader.Uint64())
		}
	}
	return m
}
