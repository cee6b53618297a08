package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// readDuring causes extra heartbeats, which a follower answers on the leader's connection.
func (c *testCluster) readDuring(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(40 * time.Millisecond) {
		if leader := c.findLeader(); leader != 0 {
			ctx, cancel := context.WithTimeout(c.test.Context(), time.Second)
			_, _ = c.getReplica(leader).ReadBarrier(ctx), c.proposeAt(leader) // They fail during an election.
			cancel()
		}
	}
}

func TestPreferredLeaderWithoutAQuorumDoesNotKeepDeposingTheLeader(t *testing.T) {
	for name, cutLinks := range map[string]func(*testCluster){
		"cannot dial": func(c *testCluster) { c.network.BlockDials(rpctest.GetAddress(1)) },
		"one link is cut": func(c *testCluster) {
			c.crash(5, 6)
			c.network.Partition([]string{rpctest.GetAddress(1)}, []string{rpctest.GetAddress(4)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 6, 6, func(t *testing.T, c *testCluster) {
				c.waitUntilSettled()
				cutLinks(c)
				c.readDuring(20 * time.Second)
				term := c.getReplica(2).GetStatus().Term
				c.readDuring(40 * time.Second)
				require.Equal(t, term, c.getReplica(2).GetStatus().Term)
				c.commitCommands(1)
				c.network.Heal()
				time.Sleep(minTransferBackoff)
				require.Equal(t, nodeID(1), c.findLeader())
			})
		})
	}
}
