package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeadersHoldNoOtherVoteWhereThePoolHasEnoughNodes(t *testing.T) {
	m, err := New("test", 1, buildPoolSpec(1, poolShape{nodeCount: 16, driveCount: 4, driveBytes: 1 << 40}))
	require.NoError(t, err)
	var leaders LeaderCache
	for _, set := range m.Sets {
		for index, voter := range m.GetVoters(set.ID) {
			require.Equal(t, index == 0, leaders.IsLeaderNode(m, voter.Node))
		}
	}
	next, voters := m.Derive(2), m.GetVoters(1)
	require.True(t, next.ChangePreferredLeader(1, voters[:2], nil))
	require.False(t, leaders.IsLeaderNode(next, voters[0].Node))
	require.True(t, leaders.IsLeaderNode(next, voters[1].Node))
}
