package replica

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func (c *testCluster) cloneDisks() map[nodeID]*drivetest.FS {
	clones := map[nodeID]*drivetest.FS{}
	for _, node := range c.getNodes() {
		clones[node] = c.disks[node].CrashClone(nil)
	}
	return clones
}

// swapDisks restarts every node on disks, and returns those that they had.
func (c *testCluster) swapDisks(disks map[nodeID]*drivetest.FS) map[nodeID]*drivetest.FS {
	c.crash(c.getNodes()...)
	previous := c.cloneDisks()
	for node, disk := range disks {
		c.disks[node] = disk
	}
	c.start(c.getNodes()...)
	time.Sleep(time.Minute)
	return previous
}

func (c *testCluster) storeCommitMark(node nodeID) (generation uint64) {
	c.waitUntilSettled()
	mark, err := c.getReplica(node).GetCommitMark(c.test.Context())
	require.NoError(c.test, err)
	c.storedCommits.Store(node, mark)
	return mark.Generation
}

func TestVotersThatAgreeWaitBehindAWitness(t *testing.T) {
	for name, recordCommit := range map[string]func(*testCluster){
		"one drive":     func(c *testCluster) { c.storeCommitMark(3) },
		"control group": func(c *testCluster) { c.witnessedCommit.Store(c.getReplica(1).GetStatus().CommitIndex) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
				old := c.cloneDisks()
				c.commitCommands(5)
				recordCommit(c)
				original := c.swapDisks(old)
				c.requireRecovering(c.getNodes()...)
				require.True(t, c.getReplica(1).GetStatus().NeedsOverride())
				c.swapDisks(original)
				c.waitUntilSettled()
			})
		})
	}
}

func TestOverrideStartsAGenerationAboveEveryMark(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(1)
		disks := c.cloneDisks()
		c.commitCommands(50)
		c.mayDiverge.Store(true)
		// The second round returns to the longer log of the first generation.
		for range 2 {
			// The mark is ahead of the clock, as after an override on a node with a wrong one.
			markedGeneration := max(c.storeCommitMark(2), uint64(time.Now().Add(time.Hour).UnixMilli()))
			c.storedCommits.Store(nodeID(3), clustermap.CommitMark{Generation: markedGeneration})
			disks = c.swapDisks(disks)
			c.requireRecovering(c.getNodes()...)
			c.acknowledgedCount.Store(0)
			require.NoError(t, c.getReplica(1).host.ForceRecovery(t.Context(), 7, c.getNodes()))
			c.commitCommands(1)
			c.waitUntilSettled()

			c.swapDisks(nil) // The old mark does not stop the new generation.
			c.commitCommands(1)
			require.Equal(t, (markedGeneration/clockGenerationStep+1)*clockGenerationStep, c.storeCommitMark(2))
		}
	})
}

func TestNoLeaderServesBeforeItHasAppliedAMarkOfSomeOtherHistory(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(5) // No voter has stored that the last one is committed.
		c.witnessedCommit.Store(c.getReplica(1).GetStatus().CommitIndex)
		c.witnessedHistoryID.Store(99)
		c.crash(c.getNodes()...)
		c.start(c.getNodes()...)
		for range 10_000 {
			require.Zero(t, c.findLeader())
			time.Sleep(time.Millisecond)
		}
		require.True(t, slices.ContainsFunc(c.getNodes(), func(node nodeID) bool { return c.getReplica(node).GetStatus().NeedsOverride() }))
	})
}

func TestOnlyAColdStartWaitsForTheWitness(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.isWitnessDown.Store(true)
		for _, node := range c.getNodes() {
			c.crash(node)
			c.start(node)
			c.waitUntilSettled()
		}
		c.swapDisks(nil)
		c.requireRecovering(c.getNodes()...)
		require.True(t, c.getReplica(1).GetStatus().AwaitsWitnesses())
		c.isWitnessDown.Store(false)
		require.Less(t, c.commitCommands(1), 2*time.Second)
	})
}

func TestIntactVoterThatReturnsLateStopsARolledBackGroup(t *testing.T) {
	for name, commandCount := range map[string]int{"shorter log": 1, "longer log": 50} {
		for _, isOverridden := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, overridden: %t", name, isOverridden), func(t *testing.T) {
				runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
					disks := c.cloneDisks()
					c.commitCommands(20)
					c.waitUntilSettled()
					c.crash(c.getNodes()...)
					originals := c.cloneDisks()
					delete(disks, 5)
					maps.Copy(c.disks, disks)
					c.mayDiverge.Store(true)
					c.start(1, 2, 3, 4)
					c.commitCommands(commandCount)
					c.start(5)
					time.Sleep(time.Minute)
					c.requireRecovering(c.getNodes()...)
					require.True(t, c.getReplica(1).GetStatus().NeedsOverride())
					expectedCount := 20
					if delete(originals, 5); isOverridden {
						expectedCount = commandCount
						require.NoError(t, c.getReplica(1).host.ForceRecovery(t.Context(), 7, c.getNodes()))
					} else {
						c.swapDisks(originals)
					}
					c.acknowledgedCount.Store(uint64(expectedCount))
					c.waitUntilSettled()
					require.EqualValues(t, expectedCount, c.getReplica(5).machine.getState().CommandCount)
				})
			})
		}
	}
}

func TestOriginalsRunAgainOnceTheLastDiskOfAnotherHistoryIsEmptied(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		copies := c.cloneDisks()
		c.commitCommands(20)
		c.mayDiverge.Store(true)
		originals := c.swapDisks(copies)
		c.commitCommands(30)
		delete(originals, 3)
		c.swapDisks(originals)
		c.requireRecovering(c.getNodes()...)
		c.swapDisks(map[nodeID]*drivetest.FS{3: drivetest.NewFS()})
		c.acknowledgedCount.Store(20)
		c.waitUntilSettled()
		require.EqualValues(t, 20, c.getReplica(3).machine.getState().CommandCount)
	})
}
