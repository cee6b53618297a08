package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScrubStopsOnlyAReplicaWithADamagedLog(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(100)
		c.waitUntilSettled()
		group := c.getReplica(2)
		require.NoError(t, group.ScrubLog(t.Context()))
		for _, name := range c.disks[2].ListFiles("log") {
			c.disks[2].FlipBit(name, 20)
		}
		require.ErrorContains(t, group.ScrubLog(t.Context()), "the Raft log is damaged")
		c.crash(2)
		c.start(2)
		c.waitUntilSettled()
		c.commitCommands(1)
		require.NoError(t, c.getReplica(2).ScrubLog(t.Context()))
	})
}
