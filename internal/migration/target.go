package migration

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/throttle"
)

// admissionInterval is how soon a waiting dispatch notices a higher rate or share, or a shorter queue.
const admissionInterval = streamStartInterval

// target holds the ranges that go to one set, and counts their batches and segments in flight.
type target struct {
	id     clustermap.SetID
	ranges []*slotRange
	// Streams wait for the drives and other batches for the logs, so neither kind waits behind the other.
	streams, batches taskQueue
	pacer            *copyPacer
	// workerTurn is held by the stream that is first in line for a worker.
	workerTurn chan struct{}
	// dispatchedRangeCount counts the ranges whose dispatch has ended.
	dispatchedRangeCount atomic.Int64

	mutex           sync.Mutex
	encodedBytes    int64
	inFlight        throttle.Work
	undispatched    throttle.Work // counts only the bytes of bodies
	dispatchedBytes int64
	sourceShare     float64        // of the walk's remaining work
	stageCopyCounts map[*stage]int // of the stages that have copies in flight
}

// taskQueue admits the tasks of one kind.
type taskQueue struct {
	admission chan struct{} // held by the caller of startTask that is first in line
	released  chan struct{}
	// unfinishedCount also counts the tasks that have left the queue. Both are guarded by target.mutex.
	taskCount, unfinishedCount int
}

func newTarget(id clustermap.SetID) *target {
	newQueue := func() taskQueue {
		return taskQueue{admission: make(chan struct{}, 1), released: make(chan struct{}, 1)}
	}
	return &target{id: id, streams: newQueue(), batches: newQueue(), stageCopyCounts: map[*stage]int{}, workerTurn: make(chan struct{}, 1)}
}

func (t *task) getQueue() *taskQueue {
	if t.isStream {
		return &t.target.streams
	}
	return &t.target.batches
}

func (t *target) getSourceShare() float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.sourceShare
}

func (t *target) setSourceShare(share float64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sourceShare = share
}

func (t *target) getDispatchProgress() (dispatchedBytes, undispatchedBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.dispatchedBytes, t.undispatched.Bytes
}

// skipWork accounts for work that needs no batch or segment.
func (t *target) skipWork(work throttle.Work) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.undispatched.Subtract(work)
}

func (w *walk) countActiveTargets() int { return max(1, int(w.activeTargetCount.Load())) }

// measureRemainingWork returns what the source stores for t, without the records that have failed.
func (w *walk) measureRemainingWork(t *target) (work throttle.Work) {
	for _, r := range t.ranges {
		if !r.isFinished.Load() {
			work.Records += max(w.set.CountRecords(r.Slots)-r.failedCount.Load(), 0)
			work.Bytes += w.set.CountBytes(r.Slots)
		}
	}
	return work
}

// divideLimits returns the part of a limit on each source, and of one on each target, that the flow to t may use.
// Both are divided by the remaining work. So a flow that falls behind gets more, and a set's flows end together.
func (w *walk) divideLimits(t *target, sourceLimit, targetLimit float64) int {
	return int(math.Round(min(sourceLimit*t.getSourceShare(), targetLimit*w.limiter.GetTargetShare(t.id))))
}

// getTaskLimit returns the number of batches and segments that may be in flight to t.
func (w *walk) getTaskLimit(t *target, isStream bool) int {
	if isStream {
		return max(1, w.divideLimits(t, maxStreamsPerSource, w.chooseStreamsPerTarget(t)))
	}
	memberCount := len(w.plannedMap.GetSet(w.set.ID()).Members)
	return max(2, w.divideLimits(t, float64(keyOrderBatchesPerMember*memberCount), math.MaxInt32))
}

// isWindowFull reports whether the batches in flight to t have enough records left to outlast the copy of another.
// The window slides with each removal, so those batches do not all copy, and then all import, at the same time.
func (w *walk) isWindowFull(t *target) bool {
	windowRecords := max(w.divideLimits(t, pacedWindowRecords, pacedWindowRecords), minWindowRecords)
	remainingRecords := w.measureRemainingWork(t).Records
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return min(remainingRecords-t.undispatched.Records, t.inFlight.Records) >= int64(windowRecords)
}

// startTask waits until the target has room for next, and then calls run in the background.
func (w *walk) startTask(group *sync.WaitGroup, next *task, run func() error) error {
	t, queue := next.target, next.getQueue()
	queue.admission <- struct{}{}
	defer func() { <-queue.admission }()
	if next.isInKeyOrder {
		if err := t.pacer.waitToStartBatch(w.ctx); err != nil {
			return err
		}
	}
	for !w.tryAdmit(next) {
		select {
		case <-queue.released:
		case <-time.After(admissionInterval):
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		}
	}
	if next.isInKeyOrder {
		leadCount := t.pacer.addBatch(&next.imports, next.size.work.Records)
		schedule := t.pacer.addBatchSchedule(next.size.work.Records, next.size.getBodyBytes(), leadCount)
		if next.size.getBodyBytes() > 0 { // Otherwise it copies only the few bodies that were not copied ahead.
			next.schedule = schedule
		}
	}
	w.runInGroup(group, func() error {
		defer t.releaseTask(next)
		defer t.pacer.removeBatch(&next.imports)
		return run()
	})
	return w.gate.waitUntilResumed(w.ctx) // the caller reads the next batch
}

func (w *walk) tryAdmit(next *task) bool {
	t, queue, targetCount := next.target, next.getQueue(), w.countActiveTargets()
	if !next.isStream && w.hasClients() && w.isWindowFull(t) {
		return false
	}
	taskLimit := w.getTaskLimit(t, next.isStream)
	if next.isStream && w.hasClients() && !w.isPaced(next) {
		taskLimit = w.sourceQueue.limitFirstStreams(max(taskLimit-w.workers.countFormerStreams(t.id), 1), time.Since(w.startTime))
	} else if next.stage != nil && w.isPaced(next) && t.isCopyingOtherStage(next.stage) {
		taskLimit = min(taskLimit, copiesPerStage)
	}
	stepDuration := minBatchDuration // longer batches in key order wait only for the throttle, and need no overlap
	if next.isStream {
		stepDuration = w.getBatchDuration(true)
	}
	durationLimit := inFlightDurationFactor * stepDuration / time.Duration(targetCount)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if queue.taskCount >= taskLimit || queue.unfinishedCount >= unfinishedTaskFactor*taskLimit ||
		t.encodedBytes >= maxInFlightEncodedBytes/int64(targetCount) ||
		w.limiter.EstimateDuration(t.inFlight) >= durationLimit {
		return false
	}
	if next.isStream && !w.sourceQueue.tryStartStream(queue.taskCount == 0) {
		return false
	}
	queue.taskCount++
	queue.unfinishedCount++
	if next.stage != nil {
		t.stageCopyCounts[next.stage]++
	}
	t.encodedBytes += next.size.encodedBytes
	t.inFlight.Add(next.size.work)
	t.dispatchedBytes += next.size.getBodyBytes()
	t.undispatched.Subtract(throttle.Work{Bytes: next.size.getBodyBytes(), Records: next.size.work.Records})
	return true
}

// isCopyingOtherStage reports whether a stage other than s has copies in flight. A flow starts its stages in order.
func (t *target) isCopyingOtherStage(s *stage) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.stageCopyCounts) > min(t.stageCopyCounts[s], 1)
}

// excludeFailedTask lets other tasks start beside failed. Under a slow throttle, its work alone would fill the limit.
func (t *target) excludeFailedTask(failed *task) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !failed.hasFailed {
		failed.hasFailed = true
		t.inFlight.Subtract(failed.size.work)
	}
}

// leaveQueue lets the next task of its kind start. A stream leaves when it has verified its
// copies, because its removals may wait for seconds, until the target has archived the imports.
func (t *target) leaveQueue(leaving *task) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := leaving.getQueue()
	if !leaving.hasLeftQueue {
		leaving.hasLeftQueue = true
		queue.taskCount--
	}
	select {
	case queue.released <- struct{}{}:
	default:
	}
}

func (t *target) releaseTask(finished *task) {
	defer t.leaveQueue(finished)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	finished.getQueue().unfinishedCount--
	if t.stageCopyCounts[finished.stage]--; t.stageCopyCounts[finished.stage] <= 0 {
		delete(t.stageCopyCounts, finished.stage)
	}
	t.encodedBytes -= finished.size.encodedBytes
	if !finished.hasFailed {
		t.inFlight.Subtract(finished.size.work)
	}
}
