package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestFollowerThatFetchesASnapshotWithoutARestartIsRecovering(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.isolate(3)
		time.Sleep(10 * time.Second) // The connections close, with the appends that they hold.
		c.commitCommands(700)
		resumeRestore := c.startBlockedRestore(blockBeforeData, c.network.Heal)
		role := c.getReplica(3).GetStatus().Role
		resumeRestore()
		require.Equal(t, RoleRecovering, role)
		c.waitUntilSettled()
	})
}

func TestFollowerThatIsFarBehindInTheLogIsRecovering(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.logBytes = 256 << 20
		c.crash(c.getNodes()...)
		c.start(c.getNodes()...)
		time.Sleep(time.Minute)
		c.isolate(3)
		time.Sleep(7 * time.Second)
		for range 200 {
			_, err := c.getReplica(1).Propose(t.Context(), make([]byte, 256<<10))
			require.NoError(t, err)
		}
		c.network.SetLinkConditions(rpctest.GetAddress(3), rpctest.GetAddress(1), rpctest.Conditions{Delay: 700 * time.Millisecond})
		c.network.Heal()
		c.waitUntil("a recovering follower", func() bool { return c.getReplica(3).GetStatus().Role == RoleRecovering })
		c.waitUntilSettled()
		require.Equal(t, c.queryReport(1).Last, c.queryReport(3).Last)
		require.Zero(t, c.restoreCount.Load())
	})
}
