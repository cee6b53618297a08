package clustermap

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// A rack must give each set its drives divided by the number of sets, rounded up. No layout does better.
func TestLayoutSurvivesARacksLossWheneverTheShapeAllows(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		shape := poolShape{setSize: 4 + random.IntN(13), driveCount: 1 + random.IntN(4), driveBytes: tebibyte}
		shape.nodeCount, shape.parity = shape.setSize*(1+random.IntN(4)), 1+random.IntN((shape.setSize-1)/2)
		spec, rackCount, drivesByRack := buildPoolSpec(1, shape), 3+random.IntN(10), map[string]int{}
		for index := range spec.Nodes {
			spec.Nodes[index].Rack = fmt.Sprint("rack-", random.IntN(rackCount))
			drivesByRack[spec.Nodes[index].Rack] += shape.driveCount
		}
		m, err := New("test", 1, spec)
		require.NoError(t, err)
		isPossible := true
		for _, driveCount := range drivesByRack {
			isPossible = isPossible && driveCount <= shape.parity*len(m.Sets)
		}
		for _, set := range m.Sets {
			for domain, count := range m.countByRack(set.Members) {
				require.LessOrEqual(t, count, (drivesByRack[domain.rack]+len(m.Sets)-1)/len(m.Sets), "seed %d", seed)
			}
		}
		require.Equal(t, isPossible, len(m.ListRackAdvice()) == 0, "seed %d: %v", seed, m.ListRackAdvice())
	}
}

func TestCatalogVotesAreSpreadAlthoughTheShardsCannotBe(t *testing.T) {
	spec := buildPoolSpec(1, poolShape{16, 1, 16, 2, tebibyte})
	for index := range spec.Nodes {
		spec.Nodes[index].Rack = fmt.Sprint("rack-", index/4)
	}
	m, err := New("test", 1, spec)
	require.NoError(t, err)
	_, count := m.findLargestRack(m.GetVoters(1))
	require.Equal(t, 2, count)
	require.False(t, m.MoveCatalogVotes(1, func(Member) Presence { return Present }))
	require.Contains(t, m.ListRackAdvice()[0].Remedy, "at least 8 racks, or use a pool with --parity 4")
}

func TestControlVotersWithoutLabelsAreNotNeighbours(t *testing.T) {
	m := buildBalancedMap(t, productionPool, productionPool, productionPool, productionPool)
	m.ControlVoters = nil
	positions := map[NodeID]bool{}
	for _, voter := range m.ChooseControlVoters(func(Member) bool { return true }, m.isControlVoter, 0) {
		positions[(voter.Node-1)%16] = true
	}
	require.Len(t, positions, 9)
}
