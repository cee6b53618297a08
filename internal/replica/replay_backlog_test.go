package replica

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/codec"
)

func TestReplicaAppliesNoEntryOfItsBacklogAfterASnapshot(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.crash(3)
		c.logBytes = DefaultLogBytes
		c.start(3)
		c.waitUntilSettled()
		commitMegabytes := func(count int) {
			for range count {
				c.commitCommand(strings.Repeat("c", 1<<20))
			}
		}
		commitMegabytes(24) // Node 3 flushes none of them, and Raft replays 16 MiB at a time.
		c.waitUntilSettled()
		c.crash(3)
		commitMegabytes(4)
		time.Sleep(2 * laggingFollowerTimeout) // The leader truncates its log.

		var isReplayDelayed atomic.Bool
		c.observeApply.Store(new(func([]Command) {
			if !isReplayDelayed.Swap(true) {
				time.Sleep(5 * time.Second)
			}
		}))
		c.start(3)
		time.Sleep(10 * time.Second)
		require.NoError(t, c.getReplica(3).Err())
		c.commitCommands(1)
		c.waitUntilSettled()
		require.Equal(t, c.getReplica(1).machine.getState().Hash, c.getReplica(3).machine.getState().Hash)
	})
}

// Raft dispatches no such entry in any known history, so the test hands it to the applier.
func TestReplicaStopsAtAnEntryThatDoesNotContinueItsStateMachine(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.waitUntilSettled()
		follower := c.getReplica(3)
		expected := follower.machine.getState()
		entry := &raftpb.Entry{
			Term: new(follower.GetStatus().Term), Index: new(expected.AppliedIndex + 2), Data: codec.AppendString(nil, "command"),
		}
		follower.applier.tasks.push(applyTask{entries: []*raftpb.Entry{entry}, onApplied: func() {}})
		time.Sleep(time.Second)
		require.ErrorContains(t, follower.Err(), "does not continue the state machine")
		require.Equal(t, expected, follower.machine.getState())

		c.crash(3)
		c.start(3)
		c.commitCommands(5)
		c.waitUntilSettled()
		require.Equal(t, c.getReplica(1).machine.getState().Hash, c.getReplica(3).machine.getState().Hash)
	})
}
