package clustermap

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildVoterMap returns a map whose pools were added one by one, each with one set of nodeCounts[index] nodes.
func buildVoterMap(t *testing.T, parity int, nodeCounts ...int) *Map {
	m, err := New("test", 1, buildPoolSpec(1, poolShape{nodeCounts[0], 1, nodeCounts[0], parity, tebibyte}))
	require.NoError(t, err)
	for index, count := range nodeCounts[1:] {
		_, err := m.AddPool(buildPoolSpec(index+2, poolShape{count, 1, count, parity, tebibyte}))
		require.NoError(t, err)
	}
	return m
}

// moveVotes applies the choice, and requires that a second one changes nothing.
func moveVotes(t *testing.T, m *Map, isHealthy func(Member) bool) (votesByPool map[PoolID]int) {
	m.ControlVoters = m.ChooseControlVoters(isHealthy, m.isControlVoter, 0)
	require.Equal(t, m.ControlVoters, m.ChooseControlVoters(isHealthy, m.isControlVoter, 0))
	votesByPool = map[PoolID]int{}
	for _, voter := range m.ControlVoters {
		votesByPool[m.GetNode(voter.Node).Pool]++
	}
	return votesByPool
}

func TestControlVotesAreSpreadOverPools(t *testing.T) {
	for _, test := range []struct {
		parity     int
		nodeCounts []int
		expected   []int // sorted
	}{
		{2, []int{6, 6}, []int{1, 4}},
		{2, []int{6, 6, 6}, []int{1, 2, 2}},
		{2, []int{6, 6, 6, 6, 6, 6, 6}, []int{1, 1, 1, 1, 1}},
		{4, []int{16, 16, 16}, []int{3, 3, 3}},
		{4, []int{16, 16, 16, 16, 16}, []int{1, 2, 2, 2, 2}},
	} {
		m := buildVoterMap(t, test.parity, test.nodeCounts...)
		votes := moveVotes(t, m, isAlwaysHealthy)
		require.Equal(t, test.expected, slices.Sorted(maps.Values(votes)), test.nodeCounts)
		require.Equal(t, slices.Max(test.expected), votes[1], "no vote moves without a gain")
	}
}

func TestControlLeaderKeepsItsVoteWhenVotesAreSpread(t *testing.T) {
	m := buildVoterMap(t, 2, 6, 6, 6, 6, 6)
	for _, leader := range m.ControlVoters {
		require.Contains(t, m.ChooseControlVoters(isAlwaysHealthy, m.isControlVoter, leader.Node), leader)
	}
}

func TestDrainingPoolKeepsAMinorityOfTheControlVotesAndGainsNone(t *testing.T) {
	m := buildVoterMap(t, 2, 6, 6)
	m.GetPool(1).State = PoolDraining
	require.Equal(t, map[PoolID]int{1: 1, 2: 4}, moveVotes(t, m, isAlwaysHealthy))

	m = buildVoterMap(t, 4, 16, 16, 16)
	m.GetPool(1).State = PoolDraining
	require.Equal(t, map[PoolID]int{1: 1, 2: 4, 3: 4}, moveVotes(t, m, isAlwaysHealthy))
	require.Zero(t, moveVotes(t, m, func(member Member) bool { return m.GetNode(member.Node).Pool != 1 })[1])
	require.Zero(t, moveVotes(t, m, isAlwaysHealthy)[1])
}

func TestControlVotesReturnToAPoolThatWasDown(t *testing.T) {
	m := buildVoterMap(t, 2, 6, 6, 6)
	require.Zero(t, moveVotes(t, m, func(member Member) bool { return m.GetNode(member.Node).Pool != 2 })[2])
	require.Equal(t, []int{1, 2, 2}, slices.Sorted(maps.Values(moveVotes(t, m, isAlwaysHealthy))))
}

func TestNoRackOrPoolHasAControlMajorityIfTheNodesAllowIt(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := buildVoterMap(t, 2, 5, 5, 5)
		for index := range m.Nodes { // Each pool uses some of the racks, and the pools overlap.
			m.Nodes[index].Rack = fmt.Sprint("rack-", int(m.Nodes[index].Pool)*int(seed%2)+random.IntN(1+int(seed%4)))
		}
		hasMajority := func(voters []Member) bool {
			_, rackCount := m.findLargestRack(voters)
			votesByPool := map[PoolID]int{}
			for _, voter := range voters {
				votesByPool[m.GetNode(voter.Node).Pool]++
			}
			return max(rackCount, slices.Max(slices.Collect(maps.Values(votesByPool)))) > 2
		}
		var canAvoidMajority func(voters []Member, drives []Drive) bool
		canAvoidMajority = func(voters []Member, drives []Drive) bool {
			if len(voters) > 0 && hasMajority(voters) || len(voters)+len(drives) < 5 {
				return false
			}
			return len(voters) == 5 || canAvoidMajority(voters, drives[1:]) ||
				canAvoidMajority(append(voters, Member{Node: drives[0].Node, Drive: drives[0].ID}), drives[1:])
		}
		moveVotes(t, m, isAlwaysHealthy)
		require.Equal(t, canAvoidMajority(nil, m.Drives), !hasMajority(m.ControlVoters), "seed %d", seed)
	}
}

// The second pool takes no data without a vote, so no arrangement of racks may deny it one.
func TestSecondPoolGetsAControlVoteWhateverItsRacks(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := buildVoterMap(t, 1+int(seed%2), 5+random.IntN(3), 5)
		rackCounts := []int{1 + random.IntN(6), 1 + random.IntN(2)}
		for index := range m.Nodes {
			m.Nodes[index].Rack = fmt.Sprint("rack-", random.IntN(rackCounts[m.Nodes[index].Pool-1]))
		}
		moveVotes(t, m, func(member Member) bool { return m.GetNode(member.Node).Pool == 1 })
		require.Len(t, moveVotes(t, m, isAlwaysHealthy), 2, "seed %d", seed)
	}
}
