package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// readWithMajority reads with a scope that conflicts with equal commands.
func (c *testCluster) readWithMajority(node nodeID, scope string) error {
	ctx, cancel := context.WithTimeout(c.test.Context(), 50*time.Millisecond)
	defer cancel()
	return c.getReplica(node).ReadWithMajority(ctx, func() ([]byte, error) { return []byte(scope), nil })
}

func (c *testCluster) commitCommand(command string) {
	_, err := c.getReplica(1).Propose(c.test.Context(), []byte(command))
	require.NoError(c.test, err)
}

// In these tests node 1 leads, and node 3 reads. It never hears from the leader after cutOffReader.
func (c *testCluster) cutOffReader() {
	time.Sleep(time.Second)
	require.EqualValues(c.test, 1, c.findLeader())
	c.network.Partition([]string{rpctest.GetAddress(1)}, []string{rpctest.GetAddress(3)})
}

func TestMajorityReadFailsOnlyForAConflictInItsScope(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommand("applied")
		c.cutOffReader()
		c.commitCommand("missed")
		for range 2 { // before and after node 2 has learnt of the commit
			require.NoError(t, c.readWithMajority(3, "applied"))
			require.Error(t, c.readWithMajority(3, "missed"))
			time.Sleep(2 * followerApplyDelay)
		}
		for range raftlog.RetainedEntryCount {
			c.commitCommand("other")
		}
		require.Error(t, c.readWithMajority(3, "missed"), "node 2 has evicted the entry")
	})
}

func TestMajorityReadNeedsAMajority(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		c.isolate(3, 4, 5)
		require.NoError(t, c.readWithMajority(3, "scope"))
		c.isolate(3, 4)
		require.Error(t, c.readWithMajority(3, "scope"))
	})
}

func TestMajorityReadIgnoresAVoterThatHasLostEntries(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
			c.cutOffReader()
			oldDisk := c.disks[2].CrashClone(c.random)
			if isEmptied {
				oldDisk = drivetest.NewFS()
			}
			c.commitCommand("missed")
			c.crash(2)
			c.disks[2] = oldDisk
			c.start(2)
			c.isolate(1)
			time.Sleep(time.Second)
			require.Error(t, c.readWithMajority(3, "missed"), "isEmptied is %v", isEmptied)
		})
	}
}

func TestMajorityReadFailsAfterAMissedMembershipChange(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
		c.cutOffReader()
		c.setVoters(1, 2, 3, 4)
		c.waitUntil("a new member", func() bool {
			status := c.getReplica(2).GetStatus()
			return len(status.Voters)+len(status.Learners) == 4
		})
		require.Error(t, c.readWithMajority(3, "scope"))
	})
}
