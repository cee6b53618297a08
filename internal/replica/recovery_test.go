package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func (c *testCluster) requireRecovering(nodes ...nodeID) {
	c.test.Helper()
	for _, node := range nodes {
		require.Equal(c.test, RoleRecovering, c.getReplica(node).GetStatus().Role, "node %d", node)
		require.ErrorIs(c.test, c.getReplica(node).ReadBarrier(c.test.Context()), ErrNotLeader)
	}
}

func TestPowerLossOfAllVotersLosesNothing(t *testing.T) {
	for _, voterCount := range []int{1, 2, 3, 4, 5, 9} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runCluster(t, voterCount, voterCount, func(t *testing.T, c *testCluster) {
				for range 12 {
					c.commitCommands(20)
					c.crash(c.getNodes()...)
					c.start(c.getNodes()...)
					require.Less(t, c.commitCommands(1), 2*time.Second)
				}
				c.waitUntilSettled()
			})
		})
	}
}

func TestDamagedVotersRejoin(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, current, old *drivetest.FS) *drivetest.FS{
		"empty":    func(*testing.T, *drivetest.FS, *drivetest.FS) *drivetest.FS { return drivetest.NewFS() },
		"rollback": func(_ *testing.T, _, old *drivetest.FS) *drivetest.FS { return old },
		"missing log": func(t *testing.T, current, _ *drivetest.FS) *drivetest.FS {
			require.NoError(t, current.RemoveAll("log"))
			return current
		},
		"missing state": func(t *testing.T, current, _ *drivetest.FS) *drivetest.FS {
			require.NoError(t, current.Remove("state"))
			return current
		},
		"bit flips": func(_ *testing.T, current, _ *drivetest.FS) *drivetest.FS {
			for _, name := range current.ListFiles("log") {
				current.FlipBit(name, 4096+20)
			}
			return current
		},
	} {
		for _, node := range []nodeID{1, 2} {
			t.Run(fmt.Sprint(name, " on node ", node), func(t *testing.T) {
				runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
					c.commitCommands(100)
					old := c.disks[node].CrashClone(nil)
					c.commitCommands(10)
					c.crash(node)
					c.disks[node] = damage(t, c.disks[node], old)
					c.start(node)
					c.waitUntilSettled()
					c.crash(3)
					c.commitCommands(1)
				})
			})
		}
	}
}

func TestRolledBackVotersDoNotFormAQuorumWithAStaleOne(t *testing.T) {
	runCluster(t, 5, 5, func(_ *testing.T, c *testCluster) {
		c.isolate(1, 2)
		old := c.disks[3].CrashClone(nil)
		c.commitCommands(5) // only nodes 3, 4 and 5 have these
		c.crash(3)
		c.network.Heal()
		c.isolate(4, 5)
		c.disks[3] = old
		c.start(3)
		time.Sleep(time.Minute)
		c.requireRecovering(3)
		c.network.Heal()
		c.waitUntilSettled()
	})
}

func TestEmptiedVotersDoNotBootstrapAgain(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.crash(1, 2, 3)
		c.disks[1], c.disks[2] = drivetest.NewFS(), drivetest.NewFS()
		c.start(1, 2)
		time.Sleep(time.Minute)
		require.Zero(t, c.findLeader())
		c.start(3)
		time.Sleep(time.Minute)
		require.Zero(t, c.findLeader())
		require.Contains(t, c.getReplica(3).GetStatus().WaitReason, "override")

		require.NoError(t, c.getReplica(1).host.ForceRecovery(t.Context(), 7, c.getNodes()))
		c.waitUntilSettled()
		c.commitCommands(1)
	})
}

func TestEmptyLearnersRecoverFromVotersThatTheyDoNotKnow(t *testing.T) {
	runCluster(t, 6, 3, func(t *testing.T, c *testCluster) {
		// They save their IDs.
		c.getReplica(1).host.pollNodes(t.Context(), 7, []nodeID{4, 5, 6}, pollRequest{Generation: 1})
		c.crash(4, 5, 6)
		c.setVoters(4, 5, 6)
		c.start(4, 5, 6)
		c.waitUntilSettled()
	})
}

func TestColdStartWithAbsentVoters(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.crash(c.getNodes()...)
		c.start(2, 3, 4, 5)
		time.Sleep(coldStartGracePeriod - time.Second)
		c.requireRecovering(2, 3, 4, 5)
		c.commitCommands(1)

		c.crash(2, 3, 4, 5)
		c.start(3, 4, 5)
		time.Sleep(time.Minute)
		c.requireRecovering(3, 4, 5)
		require.Equal(t, &AbsentVotersError{Unfenced: []nodeID{2}},
			c.getReplica(3).host.ForceRecovery(t.Context(), 7, c.getNodes(), 1))
		require.NoError(t, c.getReplica(3).host.ForceRecovery(t.Context(), 7, c.getNodes(), 1, 2))
		c.commitCommands(1)
		c.start(1, 2)
		c.waitUntilSettled()
	})
}

func TestColdStartDoesNotWaitForAFailedDrive(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.crash(1, 2, 3)
		NewHost(HostConfig{Transport: c.network.RestartNode(1), IsDriveLost: func(GroupID) bool { return true }})
		c.start(2, 3)
		require.Greater(t, c.commitCommands(1), coldStartGracePeriod)
	})
}

func TestColdStartWaitsIfTheBestLogIsBehindTheWitness(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		rolledBack, old := []nodeID{2, 3, 4, 5}, map[nodeID]*drivetest.FS{}
		for _, node := range rolledBack {
			old[node] = c.disks[node].CrashClone(nil)
		}
		c.commitCommands(5)
		c.witnessedCommit.Store(c.getReplica(1).GetStatus().CommitIndex)
		c.crash(c.getNodes()...)
		for _, node := range rolledBack {
			c.disks[node] = old[node]
		}
		c.start(rolledBack...)
		time.Sleep(time.Minute)
		c.requireRecovering(rolledBack...)
		require.Contains(t, c.getReplica(2).GetStatus().WaitReason, "was committed")
		c.start(1)
		c.waitUntilSettled()
	})
}

func TestDivergedMajorityDiscardsItsLogAfterAnOverride(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.crash(3)
		c.commitCommands(50)
		c.crash(1, 2)
		c.mayDiverge.Store(true) // the override gives these commands up, but nodes 1 and 2 replay them
		c.acknowledgedCount.Store(0)
		c.start(3)
		require.NoError(t, c.getReplica(3).host.ForceRecovery(t.Context(), 7, c.getNodes(), 1, 2))
		c.commitCommands(3)
		expectedHash := c.getReplica(3).machine.getState().Hash
		c.start(1, 2)
		c.waitUntilSettled()
		require.EqualValues(t, 3, c.getReplica(1).machine.getState().CommandCount)
		for _, node := range c.getNodes() {
			require.Equal(t, expectedHash, c.getReplica(node).machine.getState().Hash, "node %d", node)
		}

		c.hashes.Clear() // the old logs are gone, so every further command is compared again
		c.mayDiverge.Store(false)
		c.commitCommands(3)
		c.waitUntilSettled()
	})
}
