package migration

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// flowEndInterval is well below the time for which a call expedites an archive.
	flowEndInterval = 200 * time.Millisecond
	// maxFlowEndCalls bounds the further blocks that a flow causes if it is stuck at its end.
	maxFlowEndCalls = 50
)

// runFlow moves the ranges of t. The archives space their blocks to spare the hard disks for the copies.
// After the last copy that only delays the last removals and the release, by 3 s each, so the flow then expedites both archives.
func (w *walk) runFlow(t *target) {
	if w.hasFormat5 {
		ctx, cancel := context.WithCancel(w.ctx)
		defer cancel()
		w.goroutines.Go(func() { w.expediteFlowEnd(ctx, t) })
	}
	w.moveToTarget(t)
}

func (w *walk) expediteFlowEnd(ctx context.Context, t *target) {
	for callCount := 0; callCount < maxFlowEndCalls && wait.Sleep(ctx, flowEndInterval) == nil; {
		if t.hasStartedLastCommits() {
			callCount++
			w.set.ExpediteArchive()
			_ = w.config.Catalog.ExpediteArchive(ctx, t.id) // The removals report a target that does not answer.
		}
	}
}

// hasStartedLastCommits reports whether every range of t is dispatched, and no stream still copies.
// The records of divided bodies may not be in flight yet: they follow the removals of their last read ranges.
func (t *target) hasStartedLastCommits() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return int(t.dispatchedRangeCount.Load()) == len(t.ranges) && t.streams.taskCount == 0
}
