package replica

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/reserve"
)

// writeSegments fills count segments of the log, and returns how many the leader retains.
func (c *testCluster) writeSegments(count int) int {
	for range count {
		c.commitCommand(strings.Repeat("c", int(c.getReplica(1).getSegmentBytes())))
	}
	retainedCount, err := queryLoop(c.test.Context(), c.getReplica(1).Group, func(l *raftLoop, reply func(int)) { reply(l.storage.CountSegments()) })
	require.NoError(c.test, err)
	return retainedCount
}

// hangWrites blocks the writes of node to the files whose names start with prefix, until thaw is called.
func (c *testCluster) hangWrites(node nodeID, prefix string) (thaw func()) {
	thawed := make(chan struct{})
	c.disks[node].SetFaultHook(func(operation drivetest.Operation, name string) error {
		if operation == drivetest.OperationWrite && strings.HasPrefix(name, prefix) {
			<-thawed
		}
		return nil
	})
	return func() { close(thawed) }
}

func (c *testCluster) crashUntilSnapshotIsNeeded(node nodeID) {
	c.crash(node)
	c.writeSegments(2 * laggingSegmentCount)
}

func TestFollowerThatHasCaughtUpFromASnapshotRetainsNoMoreLogThanOthers(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.crashUntilSnapshotIsNeeded(3)
		c.start(3)
		c.waitUntilSettled()
		require.EqualValues(t, 1, c.restoreCount.Load())
		time.Sleep(time.Second) // The leader learns that it has caught up.
		thaw := c.hangWrites(3, "log")
		retainedCount := c.writeSegments(3 * laggingSegmentCount)
		thaw()
		require.LessOrEqual(t, retainedCount, laggingSegmentCount+1)
		c.waitUntilSettled()
	})
}

func TestLogForARestoringFollowerTakesAThirdOfLowSpace(t *testing.T) {
	const writtenCount = 3 * laggingSegmentCount // 3 MiB
	for availableBytes, isRetained := range map[int64]bool{2 << 20: false, 8 << 20: true} {
		runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
			synctest.Wait()
			c.getReplica(1).config.GetSpace = func() reserve.Space {
				return reserve.Space{Level: reserve.LevelLow, AvailableBytes: availableBytes}
			}
			c.crashUntilSnapshotIsNeeded(3)
			thaw := c.hangWrites(3, "state")
			c.start(3)
			time.Sleep(3 * time.Second)
			retainedCount := c.writeSegments(writtenCount)
			thaw()
			require.Equal(t, isRetained, retainedCount >= writtenCount, "%d segments", retainedCount)
			c.waitUntilSettled()
		})
	}
}

func TestFullFollowerCatchesUpOnlyAfterItsCompactionsButDelaysNoCommit(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		var hasBacklog atomic.Bool
		hasBacklog.Store(true)
		c.getSpace = func() reserve.Space { return reserve.Space{Level: reserve.LevelFull, HasBacklog: hasBacklog.Load()} }
		c.crash(1, 2, 3)
		c.start(1, 2, 3)
		c.commitCommands(1)
		time.Sleep(time.Second)
		follower := c.findLeader()%3 + 1
		c.crash(follower)
		require.Less(t, c.commitCommands(3), time.Second)
		c.start(follower)
		time.Sleep(time.Minute)
		require.Less(t, c.getReplica(follower).GetStatus().AppliedIndex, c.getReplica(c.findLeader()).GetStatus().AppliedIndex)
		hasBacklog.Store(false)
		c.waitUntilSettled()
	})
}

func TestBacklogOfAFullLeaderSlowsWritesAlthoughItsFollowersHaveAmpleSpace(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.waitUntilSettled()
		synctest.Wait()
		leader := c.getReplica(c.findLeader())
		leader.config.GetSpace = func() reserve.Space { return reserve.Space{Level: reserve.LevelFull, HasBacklog: true} }
		time.Sleep(2 * heartbeatInterval)
		require.Equal(t, reserve.Space{HasBacklog: true}, leader.GetVoterSpace())
	})
}
