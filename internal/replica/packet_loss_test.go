package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestLeadershipLeavesOnlyANodeWhoseOwnLinksLosePackets(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		setLoss := func(node nodeID, share float64) {
			conditions := rpctest.Conditions{Delay: 200 * time.Microsecond, Retransmissions: share}
			for _, peer := range c.getNodes() {
				c.network.SetLinkConditions(rpctest.GetAddress(node), rpctest.GetAddress(peer), conditions)
				c.network.SetLinkConditions(rpctest.GetAddress(peer), rpctest.GetAddress(node), conditions)
			}
		}
		requireLeader := func(isFirstExpected bool, duration time.Duration) {
			term := c.getReplica(1).GetStatus().Term
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				c.commitCommands(1)
				require.Equal(t, isFirstExpected, c.findLeader() == 1)
			}
			require.Equal(t, term, c.getReplica(1).GetStatus().Term)
		}
		time.Sleep(10 * time.Second)
		setLoss(1, 0.02)
		setLoss(2, 0.2)
		setLoss(3, 0.2)
		requireLeader(true, 10*time.Second)

		setLoss(2, 0)
		setLoss(3, 0)
		setLoss(1, 0.2)
		time.Sleep(3 * time.Second)
		requireLeader(false, 45*time.Second)

		setLoss(1, 0)
		c.waitUntil("the preferred leader leads again", func() bool { return c.findLeader() == 1 })
	})
}
