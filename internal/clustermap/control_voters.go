package clustermap

import (
	"cmp"
	"math"
	"slices"
)

// minControlVoterCount tolerates two failures, as the smallest erasure code for production does.
const minControlVoterCount = 5

// ChooseControlVoters returns drives, on distinct nodes, enough to survive as many failures as the strongest erasure code.
// It keeps the healthy voters, unless the racks and pools can share the votes more evenly; of equal choices, leader stays.
// A draining pool keeps votes for that purpose, but gains none.
// If too few drives are healthy, it keeps unhealthy ones that already vote. It adds
// none, unless a majority needs it: the group could not finish that change.
func (m *Map) ChooseControlVoters(isHealthy, isVoting func(Member) bool, leader NodeID) []Member {
	choice := newVoterChoice(m, isHealthy, isVoting)
	if len(choice.candidates) == 0 {
		return m.ControlVoters
	}
	voters := choice.listHealthyVoters(leader)
	for len(voters) > choice.voterCount {
		voters = choice.removeVoter(voters)
	}
	for len(voters) < choice.voterCount {
		best, _ := choice.findBestCandidate(voters)
		if best.rank == rankUnusable && len(voters) > choice.voterCount/2 {
			break
		}
		voters = append(voters, best)
	}
	voters = choice.spreadVoters(voters)
	var members []Member
	for _, voter := range voters {
		members = append(members, voter.Member)
	}
	if len(members) == len(m.ControlVoters) && !slices.ContainsFunc(members, func(voter Member) bool { return !m.isControlVoter(voter) }) {
		return m.ControlVoters
	}
	return members
}

// FillControlVacancies returns chosen, a result of ChooseControlVoters, with as many present voters of draining or retired pools
// as it lacks because their successors are down. isRunning selects among those. Format version 4 has no such voters.
func (m *Map) FillControlVacancies(chosen []Member, isRunning func(Member) bool) []Member {
	expectedCount, _ := m.FindControlVacancy()
	for _, voter := range m.ControlVoters {
		node := m.GetNode(voter.Node)
		if len(chosen) < expectedCount && m.GetFormatVersion() >= FormatVersion5 && !node.Evicted && !m.GetPool(node.Pool).AcceptsSlots() &&
			!slices.Contains(chosen, voter) && isRunning(voter) {
			chosen = append(slices.Clip(chosen), voter)
		}
	}
	if len(chosen) == len(m.ControlVoters) && !slices.ContainsFunc(chosen, func(voter Member) bool { return !m.isControlVoter(voter) }) {
		return m.ControlVoters
	}
	return chosen
}

// CountMemberVoters counts the control voters that are not in a retired pool.
func (m *Map) CountMemberVoters() int {
	return m.countSurvivors(m.ControlVoters, func(Member) bool { return true })
}

// FindControlVacancy returns how many voters the control group should have and, if it has fewer, the nodes that could complete it.
func (m *Map) FindControlVacancy() (expectedCount int, candidates []NodeID) {
	choice := newVoterChoice(m, func(Member) bool { return true }, m.isControlVoter)
	for _, candidate := range choice.candidates {
		isVoter := slices.ContainsFunc(m.ControlVoters, func(voter Member) bool { return voter.Node == candidate.Node })
		if m.CountMemberVoters() < choice.voterCount && !isVoter {
			candidates = append(candidates, candidate.Node)
		}
	}
	slices.Sort(candidates)
	return choice.voterCount, candidates
}

func (m *Map) isControlVoter(member Member) bool { return slices.Contains(m.ControlVoters, member) }

// candidateRank orders the drives that could take a vote. Lower is better.
type candidateRank int

const (
	rankHealthy candidateRank = iota
	// A node has one replica. It cannot start another while the one on a hung drive has not stopped.
	rankBesideStuckReplica
	rankUnhealthyVoter
	rankUnusable
)

// voterLocation has what fails together with a voter.
type voterLocation struct {
	rack       string // empty for a node without a label, which shares its rack with no other
	pool       PoolID
	isDraining bool
}

type voterCandidate struct {
	Member
	voterLocation
	rank        candidateRank
	host        string
	position    int // of the node in its pool
	leaderCount int // of the sets that prefer the node as their leader
}

// voterChoice is the input of one ChooseControlVoters.
type voterChoice struct {
	m          *Map
	isHealthy  func(Member) bool
	voterCount int
	poolCount  int                       // of those that are not retired
	nodes      map[NodeID]voterCandidate // without a drive and a rank
	candidates []voterCandidate          // the best drive of each node of the pools that stay
}

func newVoterChoice(m *Map, isHealthy, isVoting func(Member) bool) *voterChoice {
	c := &voterChoice{m: m, isHealthy: isHealthy, voterCount: minControlVoterCount, nodes: map[NodeID]voterCandidate{}}
	leaderCounts, nodeCounts := map[NodeID]int{}, map[PoolID]int{}
	for _, set := range m.Sets {
		leaderCounts[m.GetPreferredLeader(set.ID).Node]++
	}
	for _, node := range m.Nodes {
		if m.IsMember(node.ID) {
			c.nodes[node.ID] = voterCandidate{voterLocation: voterLocation{node.Rack, node.Pool, !m.GetPool(node.Pool).AcceptsSlots()},
				host: getHost(node.Address), position: nodeCounts[node.Pool], leaderCount: leaderCounts[node.ID]}
		}
		nodeCounts[node.Pool]++
	}
	for _, pool := range m.Pools {
		if pool.State != PoolRetired {
			c.poolCount++
		}
	}
	indexes := map[NodeID]int{}
	for _, drive := range m.Drives {
		candidate, isMember := c.nodes[drive.Node]
		index, isListed := indexes[drive.Node]
		if !isMember || candidate.isDraining || isListed && c.candidates[index].rank == rankHealthy {
			continue
		}
		candidate.Member = Member{Node: drive.Node, Drive: drive.ID}
		candidate.rank = c.getRank(candidate.Member, isVoting)
		if !isListed {
			indexes[drive.Node], c.candidates = len(c.candidates), append(c.candidates, candidate)
		} else if candidate.rank < c.candidates[index].rank {
			c.candidates[index] = candidate
		}
		c.voterCount = max(c.voterCount, m.getVoterCount(m.GetPool(candidate.pool).ParityShards))
	}
	c.voterCount = min(c.voterCount, len(c.candidates))
	// In format version 4, an even count tolerates no more than the odd one below it. An override needs a second copy of the state.
	if m.GetFormatVersion() < FormatVersion5 && c.voterCount > 2 {
		c.voterCount = (c.voterCount - 1) | 1
	}
	return c
}

func (c *voterChoice) getRank(member Member, isVoting func(Member) bool) candidateRank {
	hasStuckReplica := slices.ContainsFunc(c.m.ControlVoters, func(voter Member) bool {
		return voter.Node == member.Node && !c.isHealthy(voter)
	})
	switch isHealthy := c.isHealthy(member); {
	case isHealthy && !hasStuckReplica:
		return rankHealthy
	case isHealthy:
		return rankBesideStuckReplica
	case isVoting(member):
		return rankUnhealthyVoter
	}
	return rankUnusable
}

// listHealthyVoters returns the healthy voters, leader first. Of equal choices, the last voter loses its vote.
func (c *voterChoice) listHealthyVoters(leader NodeID) (voters []voterCandidate) {
	for _, member := range c.m.ControlVoters {
		if voter, isMember := c.nodes[member.Node]; isMember && c.m.GetDrive(member.Drive) != nil && c.isHealthy(member) {
			voter.Member = member
			if member.Node == leader {
				voters = slices.Insert(voters, 0, voter)
			} else {
				voters = append(voters, voter)
			}
		}
	}
	return voters
}

// removeVoter returns the least imbalanced list that lacks one of voters.
func (c *voterChoice) removeVoter(voters []voterCandidate) (best []voterCandidate) {
	for index := range slices.Backward(voters) {
		if rest := slices.Concat(voters[:index], voters[index+1:]); best == nil || c.computeImbalance(rest).isBelow(c.computeImbalance(best)) {
			best = rest
		}
	}
	return best
}

// spreadVoters moves one vote at a time to a healthy drive. Each move lowers the imbalance, so no vote moves back and forth.
func (c *voterChoice) spreadVoters(voters []voterCandidate) []voterCandidate {
	best, lowest := voters, c.computeImbalance(voters)
	for index := range slices.Backward(voters) {
		rest := slices.Concat(voters[:index], voters[index+1:])
		if successor, result := c.findBestCandidate(rest); successor.rank == rankHealthy && result.isBelow(lowest) {
			best, lowest = append(rest, successor), result
		}
	}
	if slices.Equal(best, voters) {
		return voters
	}
	return c.spreadVoters(best)
}

// imbalance scores how voters share the racks and pools. Its fields are in the order of their importance, and lower is better.
type imbalance struct {
	rackExcess, poolExcess int // the votes beyond those that the group can lose
	repeatedPools          int // the votes beyond each pool's first, which is the witness of a restore of the others
	drainingVotes          int
	rackPairs, poolPairs   int // of voters that share one
}

func (a imbalance) compare(b imbalance) int {
	return cmp.Or(a.rackExcess-b.rackExcess, a.poolExcess-b.poolExcess, a.repeatedPools-b.repeatedPools,
		a.drainingVotes-b.drainingVotes, a.rackPairs-b.rackPairs, a.poolPairs-b.poolPairs)
}

func (a imbalance) isBelow(b imbalance) bool { return a.compare(b) < 0 }

func (c *voterChoice) computeImbalance(voters []voterCandidate) (result imbalance) {
	toleratedCount := max(1, (c.voterCount-1)/2)
	for index, voter := range voters {
		rackVotes, poolVotes := 0, 0
		for _, earlier := range voters[:index] {
			if voter.rack != "" && voter.rack == earlier.rack {
				rackVotes++
			}
			if voter.pool == earlier.pool {
				poolVotes++
			}
		}
		result.rackExcess += max(0, rackVotes+1-toleratedCount)
		result.poolExcess += max(0, poolVotes+1-toleratedCount)
		result.repeatedPools += min(poolVotes, 1)
		result.rackPairs += rackVotes
		result.poolPairs += poolVotes
		if voter.isDraining {
			result.drainingVotes++
		}
	}
	if c.poolCount == 2 { // One of them has a majority anyway, so the group should depend on the other as little as possible.
		result.poolExcess, result.poolPairs = 0, -result.poolPairs
	}
	return result
}

// findBestCandidate returns the candidate that is least likely to fail together with voters, and the imbalance with it.
// There must be a candidate on another node than theirs.
func (c *voterChoice) findBestCandidate(voters []voterCandidate) (best voterCandidate, lowest imbalance) {
	imbalances := map[voterLocation]imbalance{}
	extended := append(slices.Clip(voters), voterCandidate{})
	var bestHostVotes, bestDistance int
	for _, candidate := range c.candidates {
		// Nodes that are numbered alike in their pools tend to share a rack, also without a label.
		hostVotes, distance, isVoter := 0, math.MaxInt32, false
		for _, voter := range voters {
			distance = min(distance, max(candidate.position-voter.position, voter.position-candidate.position))
			isVoter = isVoter || voter.Node == candidate.Node
			if voter.host == candidate.host {
				hostVotes++
			}
		}
		result, isKnown := imbalances[candidate.voterLocation]
		if !isKnown {
			extended[len(voters)] = candidate
			result = c.computeImbalance(extended)
			imbalances[candidate.voterLocation] = result
		}
		if !isVoter && (best.Node == 0 || cmp.Or(int(candidate.rank-best.rank), result.compare(lowest), hostVotes-bestHostVotes,
			candidate.leaderCount-best.leaderCount, bestDistance-distance) < 0) {
			best, lowest, bestHostVotes, bestDistance = candidate, result, hostVotes, distance
		}
	}
	return best, lowest
}
