package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestPreferredLeaderWithoutAQuorumDoesNotKeepDeposingTheLeader(t *testing.T) {
	for name, cutLinks := range map[string]func(*testCluster){
		"cannot dial": func(c *testCluster) { c.network.Network.BlockDials(rpctest.GetAddress(1)) },
		"one link is cut": func(c *testCluster) {
			c.crash(5, 6)
			c.network.Network.Partition([]string{rpctest.GetAddress(1)}, []string{rpctest.GetAddress(4)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, 6, func(t *testing.T, c *testCluster) {
				c.waitUntilSettled()
				cutLinks(c)
				time.Sleep(20 * time.Second)
				term := c.getReplica(2).GetStatus().Term
				time.Sleep(90 * time.Second)
				require.Equal(t, term, c.getReplica(2).GetStatus().Term)
				c.commitCommands(1)
				c.network.Network.Heal()
				time.Sleep(minTransferBackoff)
				require.Equal(t, nodeID(1), c.findLeader())
			})
		})
	}
}
