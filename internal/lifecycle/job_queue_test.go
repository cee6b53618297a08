package lifecycle

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeClassBoundaries(t *testing.T) {
	for class, limit := range []int64{1 << 20, 16 << 20, 256 << 20, 4 << 30} {
		require.EqualValues(t, class, classifySize(limit-1))
		require.EqualValues(t, class+1, classifySize(limit))
	}
	require.Equal(t, classTimedOut-1, classifySize(math.MaxInt64))
}

func pushJobs(queue *jobQueue, count int, bodyBytes int64) {
	for range count {
		queue.pushJob(&submittedJob{weight: computeWeight(bodyBytes), class: classifySize(bodyBytes)})
	}
}

func popAllJobs(queue *jobQueue, maxWeight int64) (started []*submittedJob) {
	for j := queue.popJob(maxWeight); j != nil; j = queue.popJob(maxWeight) {
		started = append(started, j)
	}
	return started
}

func TestEachSizeClassStartsBesideLargerJobs(t *testing.T) {
	var queue jobQueue
	for _, step := range []struct {
		bodyBytes  int64
		startCount int
	}{{100 << 30, 4}, {1 << 30, 1}, {100 << 20, 1}, {3 << 20, 4}, {1000, 16}} {
		pushJobs(&queue, 100, step.bodyBytes)
		require.Len(t, popAllJobs(&queue, maxTotalWeight), step.startCount, "bodies of %d bytes", step.bodyBytes)
	}
	require.EqualValues(t, 2*maxTotalWeight, queue.totalWeight)
}

func TestLowestWeightLimitRunsOneJobAtATimeInOrder(t *testing.T) {
	var queue jobQueue
	queue.pushJob(&submittedJob{weight: 1, class: classTimedOut})
	for _, bodyBytes := range []int64{1 << 30, 1000, 1 << 30, 3 << 20} {
		pushJobs(&queue, 1, bodyBytes)
	}
	for _, expectedIndex := range []uint64{1, 2, 3, 4, 0} {
		started := popAllJobs(&queue, 1)
		require.Len(t, started, 1)
		require.Equal(t, expectedIndex, started[0].index)
		queue.releaseWeight(started[0])
	}
}

func TestLargeJobStartsInItsTurnUnderALowWeightLimit(t *testing.T) {
	const maxWeight = maxActionWeight
	var queue jobQueue
	pushJobs(&queue, 2, 1<<30)
	pushJobs(&queue, 100, 1000)
	started := popAllJobs(&queue, maxWeight)
	require.Len(t, started, maxWeight/classWeightDivisor+1)
	require.Equal(t, classifySize(1<<30), started[len(started)-1].class)
}
