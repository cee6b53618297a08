package replica

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/replica/snapshot"
)

// restartWithEmptyDisk makes node join under a new ID.
func (c *testCluster) restartWithEmptyDisk(node nodeID) {
	c.crash(node)
	c.disks[node] = drivetest.NewFS()
	c.start(node)
}

func blockBeforeData(stream, blocker io.Reader) io.Reader { return io.MultiReader(blocker, stream) }
func blockAfterData(stream, blocker io.Reader) io.Reader  { return io.MultiReader(stream, blocker) }

// startBlockedRestore calls startNode, and returns once Restore blocks. It continues after resumeRestore.
func (c *testCluster) startBlockedRestore(block func(stream, blocker io.Reader) io.Reader, startNode func()) (resumeRestore func()) {
	blocker, writer := io.Pipe()
	c.wrapNextSnapshot.Store(new(func(stream io.Reader) io.Reader { return block(stream, blocker) }))
	startNode()
	c.waitUntil("the start of a restore", func() bool { return c.wrapNextSnapshot.Load() == nil })
	time.Sleep(time.Second)
	return func() { _ = writer.Close() } // closing a pipe never fails
}

func (c *testCluster) queryReport(node nodeID) report {
	result, err := queryLoop(c.test.Context(), c.getReplica(node).Group, func(l *raftLoop, reply func(report)) { reply(l.getReport()) })
	require.NoError(c.test, err)
	return result
}

func TestInterruptedRestoreLeavesNoVotersInTheNextGeneration(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestarted=%t", isRestarted), func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
				c.commitCommands(600) // truncates the log
				for range 2 {         // raises Version above any that the next generation reaches
					c.restartWithEmptyDisk(3)
					c.waitUntilSettled()
				}
				resumeRestore := c.startBlockedRestore(blockBeforeData, func() { c.restartWithEmptyDisk(3) })
				c.crash(1)
				resumeRestore()
				time.Sleep(5 * time.Second)
				if isRestarted {
					c.crash(3)
					c.start(3)
					time.Sleep(time.Second) // An override is refused until node 3 answers.
				}
				interrupted := c.queryReport(3)
				require.Zero(t, interrupted.Last)
				require.NotEmpty(t, interrupted.Membership.Voters)

				expected := c.overrideAndCommit(2, 7, 1)
				time.Sleep(10 * time.Second)
				c.start(1)
				c.requireCommands(expected)
				c.crash(2)
				c.start(2)
				c.requireCommands(expected)
			})
		})
	}
}

func TestRestoreOfAnEarlierGenerationIsNotInstalled(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRestarted=%t", isRestarted), func(t *testing.T) {
			runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
				c.commitCommands(600) // truncates the log
				c.crash(2)
				c.commitCommands(20) // the snapshot has these, and the override loses them
				resumeRestore := c.startBlockedRestore(blockAfterData, func() { c.restartWithEmptyDisk(3) })
				defer resumeRestore()
				c.crash(1, 4, 5)
				c.start(2)
				time.Sleep(5 * time.Second)
				expected := c.overrideAndCommit(2, 30, 1, 4, 5)
				c.waitUntil("the new generation on node 3", func() bool { return c.getReplica(3).GetStatus().Generation > 1 })

				c.isolate(3) // so that it cannot fetch a snapshot of the new generation yet
				resumeRestore()
				time.Sleep(time.Second)
				if isRestarted {
					c.crash(3)
					c.start(3)
				}
				require.EqualValues(t, 620, c.getReplica(3).machine.getState().CommandCount)
				require.Zero(t, c.queryReport(3).Last, "the log of the new generation continues a snapshot of generation 1")

				c.network.Heal()
				c.start(1, 4, 5)
				c.requireCommands(expected)
			})
		})
	}
}

func TestStateOfAnEarlierGenerationAtTheSnapshotIndexIsNotTakenForTheSnapshot(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.crash(2)
		c.commitCommands(20) // the override loses these
		time.Sleep(time.Second)
		staleIndex, err := c.getReplica(3).machine.Flush()
		require.NoError(t, err)
		c.crash(1, 3)
		c.start(2)
		c.overrideAndCommit(2, 1, 1, 3)
		c.commitCommands(int(staleIndex - c.queryReport(2).Last.Index - 1)) // the next entry adds node 3 as a learner
		expected := c.getReplica(2).machine.getState()

		resumeRestore := c.startBlockedRestore(blockBeforeData, func() { c.start(3) })
		time.AfterFunc(time.Second, resumeRestore) // crash waits for Restore to return
		require.Equal(t, staleIndex, c.getReplica(2).machine.GetAppliedIndex(), "the index of the snapshot")
		c.crash(3)
		c.start(1, 3)
		c.requireCommands(expected)
	})
}

func TestSnapshotOfALaterGenerationDiscardsTheLog(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(20)
		c.isolate(3)
		before := c.queryReport(3)
		header := snapshot.Header{Position: position{Term: before.Term + 1, Index: before.Last.Index + 1000}, Membership: before.Membership}
		header.Membership.Generation++
		_, err := queryLoop(t.Context(), c.getReplica(3).Group, func(l *raftLoop, reply func(bool)) { reply(l.prepareRestore(header)) })
		require.NoError(t, err)
		after := c.queryReport(3)
		require.Equal(t, header.Membership.Generation, after.Membership.Generation)
		require.Zero(t, after.Last, "the log of generation 1 counts as one of generation 2")
		require.NotEqual(t, before.ID, after.ID)
	})
}

func TestFollowerThatCatchesUpFromALogForgetsItsFailedSnapshot(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.crash(2)
		c.logBytes = 64 << 20 // node 2 keeps the entries that node 1 truncates
		c.start(2)
		c.commitCommands(5)
		c.waitUntilSettled()
		c.crash(3)
		c.commitCommands(600)
		time.Sleep(laggingFollowerTimeout + idleLogTimeout)
		require.EqualValues(t, 1, c.findLeader())

		resumeRestore := c.startBlockedRestore(blockBeforeData, func() { c.start(3) })
		c.isolate(3)
		resumeRestore()
		time.Sleep(2 * snapshot.ChunkTimeout)
		require.True(t, c.queryReport(3).IsRestoring, "node 3 has the snapshot's membership without its entries")

		c.setVoters(2, 1, 3)
		c.waitUntil("node 2 as the leader", func() bool { return c.findLeader() == 2 })
		c.network.Heal()
		c.commitCommands(1)
		c.waitUntilSettled()
		require.Zero(t, c.restoreCount.Load())
		require.False(t, c.queryReport(3).IsRestoring)
		mayConfirm, err := queryLoop(t.Context(), c.getReplica(3).Group, func(l *raftLoop, reply func(bool)) { reply(l.mayConfirmReads()) })
		require.NoError(t, err)
		require.True(t, mayConfirm)
	})
}
