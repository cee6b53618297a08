package migration

import (
	"fmt"
	"maps"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// blockedWork is what waits because of overdue tasks: all that is left for a target that has taken
// nothing within the deadline, and otherwise only the tasks' own records.
type blockedWork struct {
	isOverdue bool
	targets   map[*target]moveFailure
	batches   map[*batch]moveFailure
}

func (k *taskTracker) findBlockedWork() blockedWork {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	found := blockedWork{targets: map[*target]moveFailure{}, batches: map[*batch]moveFailure{}}
	for t := range k.tasks {
		if !t.isOverdue() {
			continue
		}
		found.isOverdue = true
		cause := newMoveFailure(clustermap.FailureWaiting,
			fmt.Errorf("no progress for %v, and retries continue: %w", clustermap.ProgressDeadline, t.lastError))
		if time.Since(k.progressTimes[t.Target]) >= clustermap.ProgressDeadline {
			found.targets[t.target] = cause
		} else if t.batch != nil {
			found.batches[t.batch] = cause
		}
	}
	return found
}

// describeStall returns what the walk has waited for longest, or "".
func (k *taskTracker) describeStall() string {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var oldest *task
	for t := range k.tasks {
		isReported := t.isOverdue() || k.isStalledLocked(t)
		if isReported && (oldest == nil || t.blockedTime.Before(oldest.blockedTime)) {
			oldest = t
		}
	}
	if oldest == nil {
		return ""
	}
	return fmt.Sprintf("moving to set %d: %v", oldest.Target, oldest.lastError)
}

// sumCopiedBytes returns the work that is done, for each target, on bodies whose records the source still stores.
func (k *taskTracker) sumCopiedBytes() map[clustermap.SetID]int64 {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	copiedBytes := maps.Collect(maps.All(k.segmentBytes))
	for t := range k.tasks {
		if t.current != nil {
			copiedBytes[t.Target] += t.current.copiedBytes
		}
	}
	return copiedBytes
}

// GetActivity implements catalogserver.WalkObserver.
func (w *walk) GetActivity() clustermap.WalkActivity {
	blocked, copiedBytes := w.tasks.findBlockedWork(), w.tasks.sumCopiedBytes()
	activity := clustermap.WalkActivity{StallReason: w.tasks.describeStall(), IsOverdue: blocked.isOverdue}
	for _, t := range w.targets {
		activity.CopiedBytes += copiedBytes[t.id]
		remaining := w.measureRemainingWork(t)
		activity.Flows = append(activity.Flows,
			clustermap.WalkFlow{Target: t.id, Records: remaining.Records, Bytes: max(remaining.Bytes-copiedBytes[t.id], 0)})
	}
	for _, span := range w.listBlockedSpans(blocked) {
		activity.WaitingVersions += int64(span.RecordCount)
	}
	return activity
}

// ListWaitingSpans implements catalogserver.WalkObserver.
func (w *walk) ListWaitingSpans() []catalog.FailedSpan {
	return w.listBlockedSpans(w.tasks.findBlockedWork())
}

func (w *walk) listBlockedSpans(blocked blockedWork) (spans []catalog.FailedSpan) {
	for t, cause := range blocked.targets {
		for _, r := range t.ranges {
			if count := w.set.CountRecords(r.Slots) - r.failedCount.Load(); count > 0 && !r.isFinished.Load() {
				partition := byte(record.GetPartition(r.Slots.First))
				spans = append(spans,
					cause.newSpan(r.Fence, record.Key{partition}, record.Key{partition, 0xff}, int(count)))
			}
		}
	}
	// The segments of one body wait for the same record.
	isListed := map[string]bool{}
	for b, cause := range blocked.batches {
		if !isListed[string(b.first)] {
			isListed[string(b.first)] = true
			spans = append(spans, b.listSpans(cause)...)
		}
	}
	return spans
}
