package clustermap

import (
	"cmp"
	"slices"
)

// ChooseControlVoters returns drives, on distinct nodes of pools
// that stay, enough to survive as many failures as the strongest erasure code.
// It keeps the current voters that qualify, so membership changes only when it must.
// If too few drives are healthy, it keeps unhealthy ones that already vote. It adds
// none, unless a majority needs it: the group could not finish that change.
func (m *Map) ChooseControlVoters(isHealthy, isVoting func(Member) bool) []Member {
	var candidates []Member
	candidateNodes := map[NodeID]bool{}
	voterCount := 5
	for _, drive := range m.Drives {
		if pool := m.GetSetPool(drive.Set); pool.AcceptsSlots() && m.IsMember(drive.Node) {
			candidates = append(candidates, Member{Node: drive.Node, Drive: drive.ID})
			candidateNodes[drive.Node] = true
			voterCount = max(voterCount, 2*pool.ParityShards+1)
		}
	}
	voterCount = min(voterCount, (len(candidateNodes)-1)|1)
	if len(candidates) == 0 {
		return m.ControlVoters
	}

	var voters []Member
	votersByHost, votersByPool, leadersByNode := map[string]int{}, map[PoolID]int{}, map[NodeID]int{}
	addVoter := func(voter Member) {
		node := m.GetNode(voter.Node)
		voters = append(voters, voter)
		votersByHost[getHost(node.Address)]++
		votersByPool[node.Pool]++
		candidates = slices.DeleteFunc(candidates, func(other Member) bool { return other.Node == voter.Node })
	}
	for _, voter := range m.ControlVoters {
		if len(voters) < voterCount && slices.Contains(candidates, voter) && isHealthy(voter) {
			addVoter(voter)
		}
	}
	for _, set := range m.Sets {
		leadersByNode[m.GetPreferredLeader(set.ID).Node]++
	}
	getRank := func(member Member) int {
		switch {
		case isHealthy(member):
			return 0
		case isVoting(member):
			return 1
		}
		return 2
	}
	for len(voters) < voterCount {
		best := slices.MinFunc(candidates, func(a, b Member) int {
			nodeA, nodeB := m.GetNode(a.Node), m.GetNode(b.Node)
			return cmp.Or(
				getRank(a)-getRank(b),
				votersByHost[getHost(nodeA.Address)]-votersByHost[getHost(nodeB.Address)],
				votersByPool[nodeA.Pool]-votersByPool[nodeB.Pool],
				leadersByNode[a.Node]-leadersByNode[b.Node])
		})
		if !isHealthy(best) && !isVoting(best) && len(voters) > voterCount/2 {
			break
		}
		addVoter(best)
	}
	isNew := func(voter Member) bool { return !slices.Contains(m.ControlVoters, voter) }
	if len(voters) == len(m.ControlVoters) && !slices.ContainsFunc(voters, isNew) {
		return m.ControlVoters
	}
	return voters
}

func (m *Map) isControlVoter(member Member) bool { return slices.Contains(m.ControlVoters, member) }
