package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

const testVersionCount = 3000

// newTestCoordinator continues checkpoint, which has one range.
func newTestCoordinator(checkpoint clustermap.ImportProgress) (*coordinator, *rangeTask) {
	c := &coordinator{
		bucket: &clustermap.Bucket{Import: &clustermap.Import{Pass: 2}}, checkpoint: checkpoint,
	}
	c.loadCheckpoint()
	return c, c.queue.tasks[0]
}

func startSecondPass() (*coordinator, *rangeTask) {
	return newTestCoordinator(clustermap.ImportProgress{Pass: 1, Counts: clustermap.ImportCounts{Versions: testVersionCount}})
}

// grantAfterDeferral returns the grant of a step whose predecessor has deferred count deletions.
func (c *coordinator) grantAfterDeferral(task *rangeTask, count int64) int64 {
	c.recordResult(stepResult{task: task, reply: stepReply{DeferredDeletions: count}})
	task.node = 1
	task.grantedDeletions, _ = c.grantDeletions(task, stepsPerNode)
	return task.grantedDeletions
}

func TestStepsWithoutAReplyStayWithinTheDeletionLimit(t *testing.T) {
	c, task := startSecondPass()
	var grantedCount int64
	for range 10 {
		grantedCount += c.grantAfterDeferral(task, 300)
		c.recordResult(stepResult{task: task, err: rpc.ErrConnectionLost})
	}
	require.Equal(t, getDeletionLimit(testVersionCount), grantedCount)
}

func TestStepThatWasNotSentReturnsItsDeletions(t *testing.T) {
	c, task := startSecondPass()
	c.grantAfterDeferral(task, testVersionCount)
	c.recordResult(stepResult{task: task, err: rpc.ErrNotSent})
	require.Equal(t, getDeletionLimit(testVersionCount), c.grantAfterDeferral(task, testVersionCount))
}

func TestChangeOfAReplacedStepIsCountedOnce(t *testing.T) {
	c, task := startSecondPass()
	changes := []clustermap.ImportChange{{Key: "reel", Epoch: 1, Position: 1}}
	task.stepID = 1
	require.NotNil(t, c.recordChanges(changeReport{StepID: 1, Begun: changes}))
	c.recordResult(stepResult{task: task, err: rpc.ErrConnectionLost})
	require.Equal(t, changes, c.listPendingChanges(task.keys.KeyRange))
	task.stepID = 2
	require.Nil(t, c.recordChanges(changeReport{StepID: 1, Made: changes}))
	require.NotNil(t, c.recordChanges(changeReport{StepID: 2, Begun: changes}))
	for range 2 { // as the step's own change, and as a pending one of its request
		require.NotNil(t, c.recordChanges(changeReport{StepID: 2, Made: changes}))
	}
	c.recordResult(stepResult{task: task, reply: stepReply{outcome: outcome{Counts: clustermap.ImportCounts{DeletedVersions: 1}}}})
	require.EqualValues(t, 1, c.checkpoint.Counts.DeletedVersions)
	require.Empty(t, c.pendingChanges)
}
