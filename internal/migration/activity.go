package migration

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// blockage is what waits because of overdue tasks: all that is left for a target that has taken
// nothing within the deadline, and otherwise only the tasks' own records.
type blockage struct {
	isOverdue bool
	targets   map[*target]verdict
	batches   map[*batch]verdict
}

func (k *taskTracker) findBlockage() blockage {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	found := blockage{targets: map[*target]verdict{}, batches: map[*batch]verdict{}}
	for t := range k.tasks {
		if !t.isOverdue() {
			continue
		}
		found.isOverdue = true
		cause := newVerdict(clustermap.FailureWaiting,
			fmt.Errorf("no progress for %v, and retries continue: %w", clustermap.ProgressDeadline, t.lastError))
		if time.Since(k.progressTimes[t.Target]) >= clustermap.ProgressDeadline {
			found.targets[t.target] = cause
		} else if t.batch != nil {
			found.batches[t.batch] = cause
		}
	}
	return found
}

func (k *taskTracker) describeActivity() (activity clustermap.WalkActivity) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var oldest *task
	activity.CopiedBytes = k.segmentBytes
	for t := range k.tasks {
		if t.current != nil {
			activity.CopiedBytes += t.current.copiedBytes
		}
		isReported := t.isOverdue() || t.isStalled() && !k.isRecoveringLocked(t)
		if isReported && (oldest == nil || t.blockedTime.Before(oldest.blockedTime)) {
			oldest = t
		}
	}
	if oldest != nil {
		activity.StallReason = fmt.Sprintf("moving to set %d: %v", oldest.Target, oldest.lastError)
	}
	return activity
}

// GetActivity implements catalogserver.WalkObserver.
func (w *walk) GetActivity() clustermap.WalkActivity {
	activity, blocked := w.tasks.describeActivity(), w.tasks.findBlockage()
	activity.IsOverdue = blocked.isOverdue
	for _, span := range w.listBlockedSpans(blocked) {
		activity.WaitingVersions += int64(span.RecordCount)
	}
	return activity
}

// ListWaitingSpans implements catalogserver.WalkObserver.
func (w *walk) ListWaitingSpans() []catalog.FailedSpan {
	return w.listBlockedSpans(w.tasks.findBlockage())
}

func (w *walk) listBlockedSpans(blocked blockage) (spans []catalog.FailedSpan) {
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
