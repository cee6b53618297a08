package replica

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func (c *testCluster) requireSuperseded(node nodeID) {
	c.waitUntil("a stopped replica", func() bool { return c.getReplica(node).Err() != nil })
	require.ErrorIs(c.test, c.getReplica(node).Err(), ErrSuperseded)
}

func TestSuccessorOfASupersededReplicaRejoinsNoEarlierGeneration(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.keepsSuperseded = true
		c.crash(2)
		c.start(2)
		c.waitUntilSettled()
		c.commitCommands(5)
		superseded := c.getReplica(2)
		c.getReplica(1).host.pollNodes(t.Context(), 7, []nodeID{2}, pollRequest{Generation: 50})
		c.requireSuperseded(2)
		require.NoError(t, superseded.Close())
		c.isolate(2) // It has no log from which to learn the generation, and no peer.

		config := superseded.config
		config.Directory, config.StateMachine = "successor", &chainMachine{cluster: c, fs: c.disks[2]}
		successor, err := superseded.host.StartGroup(config)
		require.NoError(t, err)
		require.EqualValues(t, 50, successor.GetStatus().Generation)
		require.NoError(t, successor.Close())
	})
}

// A fenced voter that has not restarted can meet a new generation in its leader's heartbeat, before any poll.
func TestReplicaWhoseCommittedEntriesContradictTheLeaderIsSuperseded(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.keepsSuperseded = true
		c.crash(3)
		c.start(3)
		c.waitUntilSettled()
		c.commitCommands(5)
		time.Sleep(time.Second)
		follower := c.getReplica(3)
		_, err := queryLoop(t.Context(), follower.Group, func(l *raftLoop, reply func(bool)) {
			reply(l.checkAcknowledgedEntry(&raftpb.Message{Index: new(l.state.Commit), LogTerm: new(l.state.Term + 1)}))
		})
		if err != nil { // The reply races with the stop.
			require.ErrorIs(t, err, ErrSuperseded)
		}
		c.requireSuperseded(3)
	})
}

func TestDeletionKeepsAReplicaThatHasNotRunSinceAnOverride(t *testing.T) {
	for _, hasLostEntries := range []bool{false, true} {
		runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
			c.commitCommands(5)
			time.Sleep(time.Second)
			if hasLostEntries {
				c.isolate(1)
				c.commitCommands(5)
			}
			c.crash(2, 3)
			c.network.Heal()
			time.Sleep(5 * time.Second)
			c.mayDiverge.Store(true)
			c.setVoters(1)
			require.NoError(t, c.getReplica(1).host.ForceRecovery(t.Context(), 7, c.getNodes(), 2, 3))
			c.commitCommands(1)

			require.NoError(t, c.disks[3].MkdirAll("replica"))
			require.NoError(t, c.disks[3].Rename("log", "replica/log"))
			storage := Storage{Host: c.getReplica(1).host, Group: 7, Node: 3, FS: c.disks[3], Directory: "replica",
				Voters: []nodeID{1}, CopyCount: 1, IsOnOtherDrive: true}
			c.disks[3].SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationRead {
					return syscall.ENOMEM
				}
				return nil
			})
			require.ErrorIs(t, storage.Delete(t.Context()), syscall.ENOMEM)
			c.disks[3].SetFaultHook(nil)
			require.NoError(t, storage.Delete(t.Context()))
			kept, err := storage.ListRetainedReplicas()
			require.NoError(t, err)
			require.Equal(t, hasLostEntries, len(kept) == 1)
			require.NoError(t, storage.DeleteRetainedReplicas())
			names, err := c.disks[3].List(".")
			require.NoError(t, err)
			require.Subset(t, []string{"state"}, names)
		})
	}
}
