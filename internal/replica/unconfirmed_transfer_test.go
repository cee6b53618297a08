package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// restartUnconfirmed restarts node, whose queries of the witness then block until release is called.
func (c *testCluster) restartUnconfirmed(node nodeID) (release func()) {
	released := make(chan struct{})
	c.crash(node)
	c.onWitnessQuery.Store(new(func(caller nodeID) {
		if caller == node {
			<-released
		}
	}))
	c.start(node)
	time.Sleep(10 * time.Second)
	return func() { close(released) }
}

func TestLeaderThatMustLeavePrefersAConfirmedSuccessor(t *testing.T) {
	for name, startTransfer := range map[string]func(*testCluster){
		"resignation": func(c *testCluster) { require.NoError(c.test, c.getReplica(1).Resign(c.test.Context())) },
		"removal":     func(c *testCluster) { c.setVoters(2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
				// Of two equal logs, the later response would win.
				c.network.SetLinkConditions(rpctest.GetAddress(2), rpctest.GetAddress(1), rpctest.Conditions{Delay: 300 * time.Microsecond})
				defer c.restartUnconfirmed(2)()
				require.EqualValues(t, 1, c.findLeader())
				startTransfer(c)
				time.Sleep(time.Minute)
				require.EqualValues(t, 3, c.findLeader())
			})
		})
	}
}

func TestLeaderResignsToAnUnconfirmedReplicaIfNoOtherRuns(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		defer c.restartUnconfirmed(2)()
		c.crash(3)
		time.Sleep(time.Second)
		require.NoError(t, c.getReplica(1).Resign(t.Context()))
		time.Sleep(time.Second)
		require.EqualValues(t, 2, c.findLeader())
	})
}
