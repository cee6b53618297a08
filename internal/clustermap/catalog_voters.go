package clustermap

import (
	"cmp"
	"slices"
	"time"
)

// Presence says whether a member can hold a vote.
type Presence uint8

// The degrees of presence.
const (
	Present Presence = iota
	Absent           // keeps a vote, but is given none
	Gone             // loses its vote to a member that is present
)

// getVoterCount returns how many voters a group needs to run, and to start, with parityShards of them down.
// A start needs one voter more than a majority of 2*parityShards+1, because any one disk may be an old copy.
// Format version 4 cannot use that voter.
func (m *Map) getVoterCount(parityShards int) int {
	if m.GetFormatVersion() < FormatVersion5 {
		return 2*parityShards + 1
	}
	return 2*parityShards + 2
}

// GetVoters returns the desired voters of a set's catalog: up to getVoterCount members
// on nodes that are not evicted, those of VoterIndexes first.
func (m *Map) GetVoters(id SetID) []Member {
	set := m.GetSet(id)
	if set == nil {
		return nil
	}
	voterCount := m.getVoterCount(m.GetPool(set.Pool).ParityShards)
	voters := make([]Member, 0, voterCount)
	addVoter := func(member Member) {
		if node := m.GetNode(member.Node); len(voters) < voterCount && node != nil && !node.Evicted {
			voters = append(voters, member)
		}
	}
	for _, index := range set.VoterIndexes {
		addVoter(set.Members[index])
	}
	for index, member := range set.Members {
		if !slices.Contains(set.VoterIndexes, index) {
			addVoter(member)
		}
	}
	return voters
}

// GetPreferredLeader returns the voter that should lead a set, or the zero Member
// if the set is unknown. The layout spreads preferred leaders over hosts and nodes.
func (m *Map) GetPreferredLeader(id SetID) Member {
	voters := m.GetVoters(id)
	if len(voters) == 0 {
		return Member{}
	}
	return voters[0]
}

// MoveCatalogVotes takes votes from the members that are gone, and from racks whose loss would take
// the quorum, and reports whether it moved any. Each move copies a catalog, so it makes no other.
func (m *Map) MoveCatalogVotes(id SetID, getPresence func(Member) Presence) bool {
	set, before := m.GetSet(id), m.GetVoters(id)
	voters := slices.Clone(before)
	for index, voter := range before {
		racks, isGone := m.countByRack(voters), getPresence(voter) == Gone
		if !isGone && racks[m.getFailureDomain(voter.Node)] <= (len(voters)-1)/2 {
			continue
		}
		racks[m.getFailureDomain(voter.Node)]--
		candidates := slices.DeleteFunc(slices.Clone(set.Members), func(member Member) bool {
			isBetterRack := racks[m.getFailureDomain(member.Node)] < racks[m.getFailureDomain(voter.Node)]
			return slices.Contains(voters, member) || getPresence(member) != Present || !isGone && !isBetterRack
		})
		if len(candidates) == 0 {
			continue
		}
		votes, leaderships := m.countCatalogRoles(set.Pool)
		voters[index] = slices.MinFunc(candidates, func(a, b Member) int {
			return cmp.Or(racks[m.getFailureDomain(a.Node)]-racks[m.getFailureDomain(b.Node)],
				weighRoles(votes[a.Node], leaderships[a.Node])-weighRoles(votes[b.Node], leaderships[b.Node]))
		})
	}
	if slices.Equal(voters, before) {
		return false
	}
	if voters[0] != before[0] {
		_, leaderships := m.countCatalogRoles(set.Pool)
		leader := slices.Index(voters, slices.MinFunc(voters, func(a, b Member) int {
			return cmp.Or(cmp.Compare(getPresence(a), getPresence(b)), leaderships[a.Node]-leaderships[b.Node])
		}))
		voters[0], voters[leader] = voters[leader], voters[0]
	}
	set.setVoters(voters)
	return true
}

func (s *Set) setVoters(voters []Member) {
	s.VoterIndexes = nil
	for _, voter := range voters {
		s.VoterIndexes = append(s.VoterIndexes, slices.Index(s.Members, voter))
	}
}

// ChangePreferredLeader gives a set's leadership to one of the voters in candidates that leads fewer sets than the present
// leader, as does its host if that is another: that with the fewest, and then the lowest delay. So the fastest host does
// not collect the leaders of all its nodes. It reports whether there was one. The voters stay the same.
func (m *Map) ChangePreferredLeader(id SetID, candidates []Member, delays map[NodeID]time.Duration) bool {
	set, voters := m.GetSet(id), m.GetVoters(id)
	votes, leaderships := m.countCatalogRoles(set.Pool)
	hosts := m.countHostRoles()
	getHostLoad := func(voter Member) *hostLoad { return hosts[getHost(m.GetNode(voter.Node).Address)] }
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(member Member) bool {
		return !slices.Contains(voters, member) || leaderships[member.Node] >= leaderships[voters[0].Node] ||
			getHostLoad(member) != getHostLoad(voters[0]) && getHostLoad(member).leaderCount >= getHostLoad(voters[0]).leaderCount
	})
	if len(candidates) == 0 {
		return false
	}
	leader := slices.Index(voters, slices.MinFunc(candidates, func(a, b Member) int {
		return cmp.Or(leaderships[a.Node]-leaderships[b.Node], cmp.Compare(delays[a.Node], delays[b.Node]),
			votes[a.Node]-votes[b.Node])
	}))
	voters[0], voters[leader] = voters[leader], voters[0]
	set.setVoters(voters)
	return true
}

// RestrictPreferredLeader gives a set's leadership to the voter in candidates that leads the fewest sets, unless
// the preferred leader is among them. It reports whether it has done so.
func (m *Map) RestrictPreferredLeader(id SetID, candidates []Member) bool {
	set, voters := m.GetSet(id), m.GetVoters(id)
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(member Member) bool { return !slices.Contains(voters, member) })
	if len(candidates) == 0 || slices.Contains(candidates, voters[0]) {
		return false
	}
	_, leaderships := m.countCatalogRoles(set.Pool)
	leader := slices.Index(voters, slices.MinFunc(candidates, func(a, b Member) int { return leaderships[a.Node] - leaderships[b.Node] }))
	voters[0], voters[leader] = voters[leader], voters[0]
	set.setVoters(voters)
	return true
}

// weighRoles counts a leader as three voters, because it also serves every request. voteCount includes its vote.
func weighRoles(voteCount, leaderCount int) int { return voteCount + 2*leaderCount }

// countCatalogRoles returns in how many sets of a pool each node votes, and how many it should lead.
func (m *Map) countCatalogRoles(pool PoolID) (votes, leaderships map[NodeID]int) {
	votes, leaderships = map[NodeID]int{}, map[NodeID]int{}
	for _, set := range m.ListPoolSets(pool) {
		for _, voter := range m.GetVoters(set) {
			votes[voter.Node]++
		}
		leaderships[m.GetPreferredLeader(set).Node]++
	}
	return votes, leaderships
}
