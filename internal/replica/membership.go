package replica

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

type (
	position   = recovery.Position
	membership = recovery.Membership
	report     = recovery.Report
	poll       = recovery.Poll
)

func getNode(replicaID uint64) clustermap.NodeID       { return recovery.GetNode(replicaID) }
func getNodes(replicaIDs []uint64) []clustermap.NodeID { return recovery.GetNodes(replicaIDs) }

// newReplicaID returns a Raft ID: the node in the high half and a random
// incarnation in the low half. A replica that has lost state takes a new ID, so
// that no vote or acknowledgement of the old one is attributed to it.
func newReplicaID(node clustermap.NodeID) uint64 {
	return uint64(node)<<32 | uint64(rand.Uint32()|1)
}

// applyMembershipChange returns the next version, in which id is a voter, a learner or absent.
func applyMembershipChange(m membership, kind raftpb.ConfChangeType, id uint64) membership {
	update := func(ids []uint64, include bool) []uint64 {
		ids = slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id })
		if include {
			ids = append(ids, id)
			slices.Sort(ids)
		}
		return ids
	}
	voters := update(m.Voters, kind == raftpb.ConfChangeAddNode)
	m.Version++
	m.Voters, m.IsSettled = voters, m.IsSettled && slices.Equal(voters, m.Voters)
	m.Learners = update(m.Learners, kind == raftpb.ConfChangeAddLearnerNode)
	return m
}
