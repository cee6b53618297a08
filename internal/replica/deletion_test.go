package replica

import (
	"bytes"
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// stopReplica leaves the node running, and returns its replica's storage.
func (c *testCluster) stopReplica(node nodeID, copyCount int) Storage {
	stopped := c.getReplica(node)
	require.NoError(c.test, stopped.Close())
	stopped.host.MarkStopped(7, c.disks[node], "log")
	return Storage{
		Host: stopped.host, Group: 7, Node: node, FS: c.disks[node], Directory: "log",
		Voters: c.getNodes(), CopyCount: copyCount,
	}
}

func TestStoppedReplicaKeepsItsVoteAndFilesUntilItsSuccessorVotes(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.crash(4)
		storage := c.stopReplica(3, 2)
		c.setVoters(1, 2, 4)
		time.Sleep(time.Minute)
		require.ErrorIs(t, storage.Delete(t.Context()), ErrStillNeeded)

		c.start(4)
		c.waitUntilSettled()
		c.isolate(1, 4)
		require.ErrorIs(t, storage.Delete(t.Context()), ErrStillNeeded, "one voter's membership may be outdated")
		require.NotEmpty(t, c.disks[3].ListFiles("log"))
		c.network.Heal()
		time.Sleep(10 * time.Second)
		require.NoError(t, storage.Delete(t.Context()))
		require.Empty(t, c.disks[3].ListFiles("."))
	})
}

func TestCorruptReplicaIsDeletedOnceEnoughVotersStoreItsRemoval(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		release := make(chan struct{})
		c.disks[2].SetFaultHook(func(drivetest.Operation, string) error {
			select {
			case <-release:
				return nil
			case <-c.getReplica(2).Done():
				return syscall.EIO
			}
		})
		storage := c.stopReplica(5, 4)
		storage.Host.MarkCorrupt(7)
		time.Sleep(10 * time.Second)
		require.NoError(t, storage.Delete(t.Context()))
		require.ErrorIs(t, storage.DeleteRemoved(t.Context()), ErrStillNeeded, "node 2 answers, but stores nothing")
		require.NotEmpty(t, c.disks[5].ListFiles("."))

		close(release)
		time.Sleep(10 * time.Second)
		require.NoError(t, storage.DeleteRemoved(t.Context()))
		require.Empty(t, c.disks[5].ListFiles("."))
	})
}

func TestStoppedReplicaIsNeitherOutvotedNorOverridden(t *testing.T) {
	for _, isLogReadable := range []bool{true, false} {
		runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
			c.crash(3)
			old := c.disks[2].CrashClone(nil)
			c.commitCommands(1) // The log of node 1 does not say yet that it is committed.
			c.crash(2)
			host := c.stopReplica(1, 2).Host
			expected := &AbsentVotersError{Stopped: []nodeID{1}}
			if !isLogReadable {
				host.MarkStopped(7, c.disks[1], "missing")
				expected = &AbsentVotersError{Unfenced: []nodeID{1}}
			}
			c.disks[1].SetFaultHook(func(drivetest.Operation, string) error { return syscall.EMFILE }) // The others cannot copy its tail.
			c.disks[2] = old
			c.start(2, 3)
			time.Sleep(time.Minute)
			c.requireRecovering(2, 3)
			require.False(t, c.getReplica(2).GetStatus().NeedsOverride())
			require.Equal(t, expected, host.ForceRecovery(t.Context(), 7, c.getNodes()))
			// An override that was accepted just before the replica stopped has no effect either.
			for _, node := range []nodeID{2, 3} {
				_, err := c.getReplica(node).serveOverride(t.Context(), overrideRequest{})
				require.NoError(t, err)
			}
			time.Sleep(time.Minute)
			c.requireRecovering(2, 3)

			c.crash(1)
			c.start(1)
			c.waitUntilSettled()
		})
	}
}

func TestCorruptReplicaKeepsItsLogFilesUntilItHasASnapshot(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(100)
		c.crash(1, 2, 3)
		require.NoError(t, c.disks[1].Remove("state"))
		segments := c.disks[1].ListFiles("log")
		c.start(1)
		time.Sleep(2 * idleLogTimeout)
		require.Subset(t, c.disks[1].ListFiles("log"), segments)
		c.start(2, 3)
		c.waitUntilSettled()
	})
}

func TestColdStartWaitsForAStoppedReplicaThatRestartsDuringThePoll(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
		c.commitCommands(1)
		c.waitUntilSettled()
		c.crash(2, 3)
		host := c.stopReplica(1, 2).Host
		// Node 1 is opening its replica right after each reply to a poll that raises the terms.
		var isOpening [4]atomic.Bool // by caller
		c.network.RestartNode(1).Handle(methodPoll, func(_ context.Context, caller nodeID, request []byte) ([]byte, error) {
			if isOpening[caller].Swap(false) {
				return nil, errNotRunning
			}
			isOpening[caller].Store(!bytes.Contains(request, []byte(`"MinimumTerm":0`)))
			return host.servePollWithoutReplica(7)
		})
		c.start(2, 3)
		time.Sleep(time.Minute)
		c.requireRecovering(2, 3)
		c.start(1)
		c.waitUntilSettled()
	})
}
