package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestComparisonNeedsOneLogThroughout(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
		compareWith := func(node nodeID, during func()) error {
			return c.getReplica(2).CompareWithVoter(t.Context(), node, func() error { during(); return nil })
		}
		time.Sleep(time.Second)
		require.NoError(t, compareWith(3, func() { c.commitCommands(5) }))
		require.Error(t, compareWith(4, func() {}), "node 4 is no voter")
		require.ErrorContains(t, compareWith(3, func() {
			require.NoError(t, c.getReplica(1).Resign(t.Context()))
			time.Sleep(time.Second)
		}), "has changed")
	})
}

func TestLeadershipMovesOnlyToAReplicaWithAcceptedIntegrity(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		preferred := c.getReplica(1)
		require.True(t, preferred.IsLeader())
		preferred.SetIntegrity(IntegrityDiverged)
		require.False(t, preferred.IsLeader())
		_, err := preferred.serveOpenSnapshot(t.Context(), openSnapshotRequest{})
		require.ErrorIs(t, err, errDiverged)
		c.waitUntil("another leader", func() bool { return c.findLeader() > 1 })

		preferred.SetIntegrity(IntegrityUnknown)
		time.Sleep(4 * preferredTransferInterval)
		require.False(t, preferred.IsLeader())
		preferred.SetIntegrity(IntegrityAccepted)
		c.waitUntil("the preferred leader", preferred.IsLeader)
	})
}
