package replica

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func TestOverrideWaitsForAVoterThatNoSurvivingLogNames(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(1)
		c.crash(3)
		c.setVoters(1, 2, 4)
		c.waitUntilSettled()
		c.commitCommands(50)
		c.crash(1, 2, 4)
		c.disks[1], c.disks[2] = drivetest.NewFS(), drivetest.NewFS()
		c.start(1, 2, 3)
		time.Sleep(time.Minute)
		host := c.getReplica(3).host
		require.Equal(t, &AbsentVotersError{Unfenced: []nodeID{4}}, host.ForceRecovery(t.Context(), 7, c.getNodes()))
		require.False(t, c.getReplica(3).GetStatus().NeedsOverride())

		c.start(4)
		c.waitUntil("a demand for an override", func() bool { return c.getReplica(3).GetStatus().NeedsOverride() })
		require.NoError(t, host.ForceRecovery(t.Context(), 7, c.getNodes()))
		c.waitUntilSettled()
	})
}

func TestOverrideDoesNotTakeLaterCommitsForARollback(t *testing.T) {
	for pausedNode := nodeID(1); pausedNode <= 4; pausedNode++ { // Any of the equal logs may count as the best.
		runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
			c.commitCommands(1)
			c.crash(c.getNodes()...)
			c.onWitnessQuery.Store(new(func(node nodeID) {
				if node == pausedNode {
					time.Sleep(5 * time.Second)
				}
			}))
			c.start(1, 2, 3, 4)
			time.Sleep(time.Second)
			require.NoError(t, c.getReplica(1).host.ForceRecovery(t.Context(), 7, c.getNodes(), 5))
			c.commitCommands(20)
			c.witnessedCommit.Store(c.getReplica(c.findLeader()).GetStatus().CommitIndex)
			time.Sleep(time.Minute)
			c.start(5)
			c.waitUntilSettled()
		})
	}
}

func TestRunningVotersDemandAnOverrideWhenAMajorityIsEmptied(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.crash(1, 2, 3)
		time.Sleep(time.Minute)
		require.False(t, c.getReplica(4).GetStatus().NeedsOverride(), "the absent voters may return")
		original := c.cloneDisks()
		c.disks[1], c.disks[2], c.disks[3] = drivetest.NewFS(), drivetest.NewFS(), drivetest.NewFS()
		c.start(1, 2, 3)
		c.waitUntil("a demand for an override", func() bool { return c.getReplica(4).GetStatus().NeedsOverride() })

		c.crash(1, 2, 3)
		c.waitUntil("the end of the demand", func() bool { return !c.getReplica(4).GetStatus().NeedsOverride() })
		c.disks[1], c.disks[2], c.disks[3] = original[1], original[2], original[3]
		c.start(1, 2, 3)
		c.waitUntilSettled()
		require.Empty(t, c.getReplica(4).GetStatus().WaitReason)
	})
}

func TestColdStartDoesNotWaitForAnEvictedNode(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.crash(1, 2, 3)
		c.network.EvictNode(3)
		c.setVoters(1, 2)
		c.start(1, 2)
		c.waitUntilSettled()
	})
}

// leaveBestLogOnLearner restarts only the voter on node 3, which lacks 20 commands, and the learner on node 4.
func (c *testCluster) leaveBestLogOnLearner() {
	c.addLearner(4)
	c.commitCommands(5)
	time.Sleep(time.Second)
	c.crash(3)
	c.commitCommands(20)
	time.Sleep(time.Second)
	c.crash(1, 2, 4)
	c.setVoters(1, 2, 3)
	c.start(3, 4)
	time.Sleep(time.Second)
}

func TestOverrideReachesALearnerThatIsNoDesiredVoter(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
		c.leaveBestLogOnLearner()
		require.NoError(t, c.getReplica(3).host.ForceRecovery(t.Context(), 7, []nodeID{1, 2, 3}, 1, 2))
		c.commitCommands(1)
		require.EqualValues(t, 26, c.acknowledgedCount.Load())
		c.start(1, 2)
		c.waitUntilSettled()
	})
}

func TestOverrideIsRefusedWhileAReplicaRunsThePreviousRelease(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
		c.leaveBestLogOnLearner()
		registerHandler(c.getReplica(4).host, methodPoll, func(g *Group, ctx context.Context, request pollRequest) ([]byte, error) {
			reply, err := g.servePoll(ctx, request)
			return bytes.ReplaceAll(reply, []byte(`,"ServesOverride":true`), nil), err
		})
		require.Equal(t, &OutdatedReplicasError{Nodes: []nodeID{4}}, c.getReplica(3).host.ForceRecovery(t.Context(), 7, c.getNodes(), 1, 2))

		c.crash(4)
		c.start(4)
		time.Sleep(time.Second)
		c.overrideAndCommit(3, 1, 1, 2)
		require.EqualValues(t, 26, c.acknowledgedCount.Load())
	})
}

func TestFencedReplicaThatStillReplaysItsLogAppliesNoCommandTwice(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(3) // too few for a flush or a truncation
		c.waitUntilSettled()
		c.crash(2, 3)
		time.Sleep(5 * time.Second)
		require.NoError(t, c.getReplica(1).host.ForceRecovery(t.Context(), 7, c.getNodes(), 2, 3))
		c.commitCommands(1)

		var isReplayDelayed atomic.Bool
		c.observeApply.Store(new(func(commands []Command) {
			if len(commands) > 0 && !isReplayDelayed.Swap(true) {
				time.Sleep(5 * time.Second)
			}
		}))
		c.start(3)
		time.Sleep(10 * time.Second)
		require.True(t, isReplayDelayed.Load())
		require.NoError(t, c.getReplica(3).Err())
		c.start(2)
		c.waitUntilSettled()
		require.Equal(t, c.getReplica(1).machine.getState().Hash, c.getReplica(3).machine.getState().Hash)
	})
}

func TestReplicaRefusesAnOverrideFromThePreviousRelease(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(3)
		c.crash(2, 3)
		time.Sleep(5 * time.Second)
		survivor := c.getReplica(1)
		var isRecorded atomic.Bool
		synctest.Wait()
		survivor.config.RecordOverride = func(bool) error { isRecorded.Store(true); return nil }

		require.Empty(t, survivor.host.pollNodes(t.Context(), 7, c.getNodes(), pollRequest{Override: true, AreReleasesChecked: true}).Reports)
		survivor.host.pollNodes(t.Context(), 7, c.getNodes(), pollRequest{Fenced: []nodeID{2, 3}})
		time.Sleep(time.Minute)
		require.False(t, isRecorded.Load())
		require.EqualValues(t, 1, survivor.GetStatus().Generation)

		c.overrideAndCommit(1, 1, 2, 3)
		require.True(t, isRecorded.Load())
	})
}
