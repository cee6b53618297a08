package importer

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// rangeTask is an unfinished range of a pass.
type rangeTask struct {
	keys       source.Range
	node       clustermap.NodeID // that runs its step, or zero
	splitCount int               // of that step; zero if it reconciles keys
	// isIndivisible is set after a split that found no boundary, until a step has shortened the range.
	isIndivisible bool
	// deferredDeletions is the number that the previous step of this range was not granted.
	deferredDeletions int64
	grantedDeletions  int64  // to the running step
	stepID            uint64 // of that step
}

// rangeQueue holds the disjoint ranges that a pass has not finished. Ranges are split only while there are fewer than
// steps can run, and a cached tail only after its previous pages have started, so their number does not grow with the bucket.
type rangeQueue struct{ tasks []*rangeTask }

func newRangeQueue(ranges []clustermap.KeyRange) *rangeQueue {
	q := &rangeQueue{}
	for _, keys := range ranges {
		q.tasks = append(q.tasks, &rangeTask{keys: source.Range{KeyRange: keys}})
	}
	return q
}

// listRanges omits the cursors. A new control leader has the source issue new ones.
func (q *rangeQueue) listRanges() (ranges []clustermap.KeyRange) {
	for _, task := range q.tasks {
		ranges = append(ranges, task.keys.KeyRange)
	}
	return ranges
}

// countSteps returns the number of running steps of each node.
func (q *rangeQueue) countSteps() map[clustermap.NodeID]int {
	counts := map[clustermap.NodeID]int{}
	for _, task := range q.tasks {
		if task.node != 0 {
			counts[task.node]++
		}
	}
	return counts
}

// assignTask gives node an idle range, or returns nil. stepLimit is the number of steps that the cluster can run.
func (q *rangeQueue) assignTask(node clustermap.NodeID, stepLimit int) *rangeTask {
	index := slices.IndexFunc(q.tasks, func(task *rangeTask) bool { return task.node == 0 })
	if index < 0 {
		return nil
	}
	missingCount := stepLimit
	for _, task := range q.tasks {
		missingCount -= max(task.splitCount, 1)
	}
	task := q.tasks[index]
	switch task.node = node; {
	case task.isIndivisible || task.keys.IsSmall:
	case isCachedTail(task.keys):
		task.splitCount = tailSplitPages + 1
	case missingCount > 0:
		task.splitCount = min(missingCount+1, maxSplitRanges)
	}
	return task
}

// releaseTask makes the range of a failed step idle again.
func (q *rangeQueue) releaseTask(task *rangeTask) { task.node, task.splitCount, task.stepID = 0, 0, 0 }

// replaceTask ends a step, which has left the given ranges.
func (q *rangeQueue) replaceTask(task *rangeTask, remaining []source.Range) {
	q.tasks = slices.DeleteFunc(q.tasks, func(other *rangeTask) bool { return other == task })
	for _, keys := range remaining {
		q.tasks = append(q.tasks, &rangeTask{keys: keys, isIndivisible: task.splitCount > 0 && len(remaining) == 1})
	}
}
