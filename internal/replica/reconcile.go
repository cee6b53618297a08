package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
)

// preferredTransferInterval is the least time between an election, or a failed
// attempt, and a transfer to the preferred leader.
const preferredTransferInterval = 5 * time.Second

// reconcileMembership takes one step toward the desired voters and the preferred leader.
func (s *supervisor) reconcileMembership(self report) {
	g := s.group
	nodes := g.config.GetVoters()
	if len(nodes) == 0 || g.config.IsMembershipFrozen != nil && g.config.IsMembershipFrozen() {
		return
	}
	target := membershipTarget{
		nodes: nodes, currentIDs: make(map[clustermap.NodeID]uint64), maySettle: g.config.GetFormat() >= clustermap.FormatVersion5,
	}
	if g.config.ListFencedNodes != nil {
		target.fencedNodes = g.config.ListFencedNodes() // after nodes, so that it is no older
	}
	responsive, err := queryLoop(g.ctx, g, func(l *raftLoop, reply func([]uint64)) { reply(l.followers.listResponsiveMembers(0, l.now)) })
	if err != nil {
		return
	}
	for _, id := range responsive {
		target.currentIDs[getNode(id)] = id
	}
	unresponsive := slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.NodeID) bool {
		return target.currentIDs[node] != 0
	})
	if len(unresponsive) > 0 {
		p := s.pollPeers(self, unresponsive, 0)
		for node, r := range p.Reports {
			target.currentIDs[node] = r.ID
		}
		target.corruptNodes = p.CorruptNodes
	}
	if nodes[0] == g.config.Node && len(unresponsive) == 0 && len(self.Membership.Learners) == 0 &&
		len(self.Membership.Voters) == len(nodes) && !target.mustSettle(self.Membership) {
		return
	}
	mayTransfer := time.Since(s.roleTime) > preferredTransferInterval && time.Now().After(s.nextTransferTime)
	if mayTransfer {
		s.nextTransferTime = time.Now().Add(preferredTransferInterval)
	}
	s.update(self, func(l *raftLoop) {
		if l.leadership != nil && !l.changeMembership(target) && mayTransfer {
			l.transferToPreferredLeader(target.currentIDs[nodes[0]])
		}
	})
}

// membershipTarget is the desired voters, with the replica ID of each node that has answered.
type membershipTarget struct {
	nodes        []clustermap.NodeID
	currentIDs   map[clustermap.NodeID]uint64
	corruptNodes []clustermap.NodeID
	fencedNodes  []clustermap.NodeID
	maySettle    bool
}

// mustSettle reports whether an entry that repeats members would let a restarted replica poll one voter fewer.
func (t membershipTarget) mustSettle(members membership) bool {
	return t.maySettle && !members.IsSettled && len(members.Voters)%2 == 0
}

// isObsolete reports whether the node of id is not desired or now has another replica, or a corrupt one.
func (t membershipTarget) isObsolete(id uint64) bool {
	current := t.currentIDs[getNode(id)]
	return current != 0 && current != id || !slices.Contains(t.nodes, getNode(id)) ||
		slices.Contains(t.corruptNodes, getNode(id))
}

// planChange returns the next single change; id is zero if there is none.
// healthy lists the members that answer and are caught up. A voter is removed only if its
// successor is ready or it is corrupt, and no change leaves the group without a healthy quorum.
func (t membershipTarget) planChange(
	members membership, leaderID uint64, healthy []uint64,
) (kind raftpb.ConfChangeType, id uint64) {
	healthy = slices.DeleteFunc(slices.Clone(healthy), func(id uint64) bool { return slices.Contains(t.fencedNodes, getNode(id)) })
	if i := slices.IndexFunc(members.Learners, t.isObsolete); i >= 0 {
		return raftpb.ConfChangeRemoveNode, members.Learners[i]
	}
	for _, node := range t.nodes {
		if id := t.currentIDs[node]; id != 0 && !members.Contains(id) {
			return raftpb.ConfChangeAddLearnerNode, id
		}
	}
	// A voter that seems dead may return, so its successor is promoted first.
	if obsolete := t.findRemovableVoter(members, leaderID, healthy); obsolete != 0 &&
		len(members.Voters) > len(t.nodes) {
		return raftpb.ConfChangeRemoveNode, obsolete
	}
	for _, learner := range members.Learners {
		if !slices.Contains(healthy, learner) {
			continue
		}
		i := slices.Index(getNodes(members.Voters), getNode(learner))
		if i < 0 {
			return raftpb.ConfChangeAddNode, learner
		}
		kind, id = raftpb.ConfChangeRemoveNode, members.Voters[i] // a node never has two voters
	}
	if id == 0 {
		return raftpb.ConfChangeRemoveNode, t.findCorruptVoter(members, healthy)
	}
	return kind, id
}

// findCorruptVoter returns a corrupt voter without which a healthy quorum of the present size remains,
// or zero. Its node can start a successor only after the removal. One voter at a time is missing.
func (t membershipTarget) findCorruptVoter(members membership, healthy []uint64) (found uint64) {
	healthyCount := 0
	for _, id := range members.Voters {
		if slices.Contains(healthy, id) {
			healthyCount++
		} else if slices.Contains(t.corruptNodes, getNode(id)) {
			found = id
		}
	}
	if healthyCount < members.GetQuorum() || len(members.Voters) < len(t.nodes) {
		return 0
	}
	return found
}

// findRemovableVoter returns a voter outside the desired nodes without which a
// healthy quorum remains, or zero. An unhealthy voter goes first, and a healthy leader last.
func (t membershipTarget) findRemovableVoter(members membership, leaderID uint64, healthy []uint64) uint64 {
	var found uint64
	healthyCount := 0
	for _, id := range members.Voters {
		isHealthy := slices.Contains(healthy, id)
		if !slices.Contains(t.nodes, getNode(id)) && (found == 0 || found == leaderID && slices.Contains(healthy, found) || !isHealthy) {
			found = id
		}
		if isHealthy {
			healthyCount++
		}
	}
	if slices.Contains(healthy, found) {
		healthyCount--
	}
	if healthyCount <= (len(members.Voters)-1)/2 {
		return 0
	}
	return found
}

// changeMembership proposes the next change and reports whether there was one.
func (l *raftLoop) changeMembership(target membershipTarget) bool {
	s := l.leadership
	if l.storage.AppliedIndex < s.membershipIndex {
		return true
	}
	minimumIndex := max(s.firstIndex, s.membershipIndex, l.state.Commit-min(l.state.Commit, maxApplyLag))
	kind, id := target.planChange(l.state.Membership, l.state.ID, l.followers.listResponsiveMembers(minimumIndex, l.now))
	switch id {
	case 0:
		next := l.state.Membership
		next.Version, next.IsSettled = next.Version+1, true
		return target.mustSettle(l.state.Membership) && l.storage.AppliedIndex >= s.firstIndex &&
			l.proposeMembership(raftpb.ConfChangeUpdateNode, l.state.ID, next)
	case l.state.ID:
		return l.startOptionalTransfer(target.currentIDs[target.nodes[0]]) || l.transferToBestVoter()
	}
	if l.proposeMembership(kind, id, applyMembershipChange(l.state.Membership, kind, id)) {
		l.group.logger.Info("changing the membership", "change", kind.String(), "node", getNode(id))
	}
	return true
}

// proposeMembership appends an entry with next. The leader must have applied every earlier membership entry.
func (l *raftLoop) proposeMembership(kind raftpb.ConfChangeType, id uint64, next membership) (isProposed bool) {
	s := l.leadership
	if l.raft.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id, Context: raftlog.AppendMembership(nil, next)}) != nil {
		return false
	}
	l.processReady()
	s.membershipIndex = l.storage.GetLast().Index
	return true
}

// applyMembershipEntry switches to the membership in a committed entry, unless it is an old one.
func (l *raftLoop) applyMembershipEntry(entry *raftpb.Entry) {
	previous := l.state.Membership
	next, err := raftlog.DecodeMembershipEntry(entry)
	if err != nil {
		panic(fmt.Errorf("decode the membership at index %d: %w", entry.GetIndex(), err))
	}
	if !next.IsNewerThan(previous) {
		return
	}
	applyDifference := func(kind raftpb.ConfChangeType, ids, excluded []uint64) {
		for _, id := range ids {
			if !slices.Contains(excluded, id) {
				l.raft.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
			}
		}
	}
	applyDifference(raftpb.ConfChangeAddNode, next.Voters, previous.Voters)
	applyDifference(raftpb.ConfChangeAddLearnerNode, next.Learners, previous.Learners)
	applyDifference(raftpb.ConfChangeRemoveNode,
		slices.Concat(previous.Voters, previous.Learners), slices.Concat(next.Voters, next.Learners))
	l.state.Membership = next
	l.saveState()
	l.followers.dropFormerMembers()
}
