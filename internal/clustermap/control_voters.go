package clustermap

import (
	"cmp"
	"math"
	"slices"
)

// minControlVoterCount tolerates two failures, as the smallest erasure code for production does.
const minControlVoterCount = 5

// ChooseControlVoters returns drives, on distinct nodes of pools
// that stay, enough to survive as many failures as the strongest erasure code.
// It keeps the current voters that qualify, unless the racks can share the votes more evenly.
// If too few drives are healthy, it keeps unhealthy ones that already vote. It adds
// none, unless a majority needs it: the group could not finish that change.
func (m *Map) ChooseControlVoters(isHealthy, isVoting func(Member) bool) []Member {
	choice := newVoterChoice(m, isHealthy, isVoting)
	if len(choice.candidates) == 0 {
		return m.ControlVoters
	}
	rackLimit := choice.computeRackLimit()
	for _, voter := range m.ControlVoters {
		if len(choice.voters) < choice.voterCount && slices.Contains(choice.candidates, voter) && isHealthy(voter) &&
			m.countByRack(choice.voters)[m.getFailureDomain(voter.Node)] < rackLimit {
			choice.addVoter(voter)
		}
	}
	for len(choice.voters) < choice.voterCount {
		best := choice.findBestCandidate()
		if !isHealthy(best) && !isVoting(best) && len(choice.voters) > choice.voterCount/2 {
			break
		}
		choice.addVoter(best)
	}
	isNew := func(voter Member) bool { return !m.isControlVoter(voter) }
	if len(choice.voters) == len(m.ControlVoters) && !slices.ContainsFunc(choice.voters, isNew) {
		return m.ControlVoters
	}
	return choice.voters
}

// FindControlVacancy returns how many voters the control group should have and, if it has fewer, the nodes that could complete it.
func (m *Map) FindControlVacancy() (expectedCount int, candidates []NodeID) {
	choice := newVoterChoice(m, nil, nil)
	if len(m.ControlVoters) < choice.voterCount {
		for _, voter := range m.ControlVoters {
			choice.addVoter(voter)
		}
		for _, candidate := range choice.candidates {
			candidates = append(candidates, candidate.Node)
		}
	}
	slices.Sort(candidates)
	return choice.voterCount, slices.Compact(candidates)
}

func (m *Map) isControlVoter(member Member) bool { return slices.Contains(m.ControlVoters, member) }

// voterChoice is the state of one ChooseControlVoters.
type voterChoice struct {
	m                   *Map
	isHealthy, isVoting func(Member) bool
	voterCount          int
	voters, candidates  []Member // no candidate shares a node with a voter
}

func newVoterChoice(m *Map, isHealthy, isVoting func(Member) bool) *voterChoice {
	c := &voterChoice{m: m, isHealthy: isHealthy, isVoting: isVoting, voterCount: minControlVoterCount}
	nodes := map[NodeID]bool{}
	for _, drive := range m.Drives {
		if pool := m.GetSetPool(drive.Set); pool.AcceptsSlots() && m.IsMember(drive.Node) {
			c.candidates, nodes[drive.Node] = append(c.candidates, Member{Node: drive.Node, Drive: drive.ID}), true
			c.voterCount = max(c.voterCount, 2*pool.ParityShards+1)
		}
	}
	// An even count tolerates no more failures than the odd one below it, but an override needs a second copy of the state.
	c.voterCount = min(c.voterCount, max((len(nodes)-1)|1, min(len(nodes), 2)))
	return c
}

func (c *voterChoice) addVoter(voter Member) {
	c.voters = append(c.voters, voter)
	c.candidates = slices.DeleteFunc(c.candidates, func(other Member) bool { return other.Node == voter.Node })
}

// computeRackLimit returns the fewest votes for each rack with which the healthy nodes can hold them all.
func (c *voterChoice) computeRackLimit() (limit int) {
	healthy := slices.DeleteFunc(slices.Clone(c.candidates), func(member Member) bool { return !c.isHealthy(member) })
	slices.SortFunc(healthy, func(a, b Member) int { return cmp.Compare(a.Node, b.Node) })
	nodeCounts := c.m.countByRack(slices.CompactFunc(healthy, func(a, b Member) bool { return a.Node == b.Node }))
	for voteCount := 0; voteCount < c.voterCount && limit < c.voterCount; limit++ {
		for _, nodeCount := range nodeCounts {
			if nodeCount > limit {
				voteCount++
			}
		}
	}
	return limit
}

// findBestCandidate returns the candidate that is least likely to fail together with the voters.
func (c *voterChoice) findBestCandidate() Member {
	m := c.m
	votersByRack, votersByHost, votersByPool := m.countByRack(c.voters), map[string]int{}, map[PoolID]int{}
	for _, voter := range c.voters {
		votersByHost[getHost(m.GetNode(voter.Node).Address)]++
		votersByPool[m.GetNode(voter.Node).Pool]++
	}
	leadersByNode, positions, nodeCounts := map[NodeID]int{}, map[NodeID]int{}, map[PoolID]int{}
	for _, set := range m.Sets {
		leadersByNode[m.GetPreferredLeader(set.ID).Node]++
	}
	for _, node := range m.Nodes {
		positions[node.ID] = nodeCounts[node.Pool]
		nodeCounts[node.Pool]++
	}
	getCosts := func(member Member) []int {
		// Nodes that are numbered alike in their pools tend to share a rack, also without a label.
		node, distance := m.GetNode(member.Node), math.MaxInt32
		for _, voter := range c.voters {
			distance = min(distance, max(positions[node.ID]-positions[voter.Node],
				positions[voter.Node]-positions[node.ID]))
		}
		return []int{c.getRank(member), votersByRack[m.getFailureDomain(node.ID)], votersByHost[getHost(node.Address)],
			votersByPool[node.Pool], leadersByNode[node.ID], -distance}
	}
	best, bestCosts := c.candidates[0], getCosts(c.candidates[0])
	for _, candidate := range c.candidates {
		if costs := getCosts(candidate); slices.Compare(costs, bestCosts) < 0 {
			best, bestCosts = candidate, costs
		}
	}
	return best
}

func (c *voterChoice) getRank(member Member) int {
	// A node has one replica. It cannot start another while the one on a hung drive has not stopped.
	hasStuckReplica := slices.ContainsFunc(c.m.ControlVoters, func(voter Member) bool {
		return voter.Node == member.Node && !c.isHealthy(voter)
	})
	switch {
	case c.isHealthy(member) && !hasStuckReplica:
		return 0
	case c.isHealthy(member):
		return 1
	case c.isVoting(member):
		return 2
	}
	return 3
}
