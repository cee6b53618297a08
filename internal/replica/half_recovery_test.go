package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// emptyDisks gives the stopped nodes empty disks, and returns their former ones.
func (c *testCluster) emptyDisks(nodes ...nodeID) map[nodeID]*drivetest.FS {
	former := map[nodeID]*drivetest.FS{}
	for _, node := range nodes {
		former[node], c.disks[node] = c.disks[node], drivetest.NewFS()
	}
	return former
}

func TestHalfOfTheVotersRecoverEveryCommittedEntry(t *testing.T) {
	for _, stale := range []nodeID{3, 4} {
		runCluster(t, 4, 4, func(_ *testing.T, c *testCluster) {
			c.mayRecoverFromHalf.Store(true)
			c.crash(stale)
			c.commitCommands(20)
			c.crash(c.getNodes()...)
			c.emptyDisks(1, 2)
			c.start(c.getNodes()...)
			c.waitUntilSettled()
			c.commitCommands(1)
		})
	}
}

func TestHalfOfTheVotersWaitForOneThatMayBeIntact(t *testing.T) {
	runCluster(t, 4, 4, func(_ *testing.T, c *testCluster) {
		c.mayRecoverFromHalf.Store(true)
		c.crash(c.getNodes()...)
		c.emptyDisks(2)
		c.start(2, 3, 4)
		time.Sleep(2 * halfRecoveryDelay)
		c.requireRecovering(3, 4)
	})
}

func TestLostHalfThatReturnsFormsNoQuorumBesideTheNewGeneration(t *testing.T) {
	runCluster(t, 4, 4, func(t *testing.T, c *testCluster) {
		c.mayRecoverFromHalf.Store(true)
		c.crash(4)
		c.commitCommands(20)
		c.crash(c.getNodes()...)
		former := c.emptyDisks(1, 2)
		c.network.SetConditions(rpctest.Conditions{Delay: 20 * time.Millisecond})
		c.start(c.getNodes()...)
		c.waitUntil("a new generation", func() bool { return c.getReplica(3).GetStatus().Generation > 1 })
		c.isolate(3)
		c.crash(1, 2, 4)
		withdrawn, err := readLogStorage(logDirectory{c.disks[4], "log"})
		require.NoError(t, err)
		require.False(t, withdrawn.state.membership.isVoter(withdrawn.state.id))
		c.disks[1], c.disks[2] = former[1], former[2]
		c.start(1, 2, 4)
		time.Sleep(3 * halfRecoveryDelay)
		for _, node := range []nodeID{1, 2, 4} {
			require.EqualValues(t, 1, c.getReplica(node).GetStatus().Generation)
			require.Zero(t, c.getReplica(node).GetStatus().Leader)
		}
		c.commitCommands(5)
		c.network.Heal()
		c.waitUntilSettled()
	})
}

func TestHalfOfTheVotersWaitIfTheMembershipMayHaveChanged(t *testing.T) {
	runCluster(t, 4, 4, func(t *testing.T, c *testCluster) {
		c.mayRecoverFromHalf.Store(true)
		c.crash(4)
		// Node 3 stores the removal of node 4, but does not learn that it has committed.
		c.network.SetLinkConditions(rpctest.GetAddress(1), rpctest.GetAddress(3), rpctest.Conditions{Delay: 50 * time.Millisecond})
		c.setVoters(1, 2, 3)
		c.waitUntil("three voters", func() bool { return len(c.getReplica(1).GetStatus().Voters) == 3 })
		require.Len(t, c.getReplica(3).GetStatus().Voters, 4)
		c.crash(3)
		c.commitCommands(20)
		c.crash(1, 2)
		c.emptyDisks(1, 2)
		c.start(c.getNodes()...)
		time.Sleep(3 * halfRecoveryDelay)
		require.Zero(t, c.findLeader())
	})
}
