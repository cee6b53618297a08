package migration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

var errInactive = fmt.Errorf("attempt showed no activity for %v", attemptTimeout)

// task is a batch, a segment or the release of a range. It is attempted until it succeeds or the walk ends.
//
// It makes progress when an attempt copies more than any before it, or removes records. So a
// slow task is never reported, and one that repeats its copy and fails at a later step is.
type task struct {
	*slotRange
	size     batchSize // what it counts as in flight
	isStream bool
	// The flow's copyPacer counts the records of a batch in key order, and spaces the reads of a task that has a schedule.
	isInKeyOrder bool
	imports      importProgress
	schedule     *copySchedule
	stage        *stage // nil unless it copies bodies ahead of their records
	// readsDataOnly is set after a body did not match its CRC, which wrong parity may have caused.
	readsDataOnly atomic.Bool
	// hasFailed takes size.work out of target.inFlight. It is guarded by target.mutex.
	hasFailed bool
	// hasLeftQueue takes it out of taskQueue.taskCount. It is guarded by target.mutex.
	hasLeftQueue bool

	// The remaining fields are guarded by taskTracker.mutex.
	batch        *batch // the records that wait for the task, or nil
	current      *attempt
	maxCopied    int64
	failureCount int       // since the last progress
	blockedTime  time.Time // the last activity before the first of those failures
	// failingDuration is the time from blockedTime to the last failure.
	failingDuration time.Duration
	lastError       error
}

// attempt is one execution of a task. Its worker reports activity with each request for a permit.
type attempt struct {
	id      uint64
	walk    *walk
	task    *task
	batch   *batch
	isRetry bool
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// hasCopied is set when the worker of a stream has verified its copies, and asks to import its records.
	hasCopied atomic.Bool

	// The remaining fields are guarded by taskTracker.mutex.
	startTime    time.Time
	activityTime time.Time
	waiterCount  int // requests that the throttle holds
	copiedBytes  int64
}

// taskTracker holds the unfinished tasks of a walk. The zero value is empty.
type taskTracker struct {
	mutex         sync.Mutex
	tasks         map[*task]struct{}
	progressTimes map[clustermap.SetID]time.Time // of the last progress towards each target
	segmentBytes  map[clustermap.SetID]int64     // in the saved segments of unfinished bodies, by target
}

// runTask calls run until it succeeds, or the source no longer stores any record of the task's batch.
// It fails only if the walk has ended or the local catalog cannot be read.
func (w *walk) runTask(t *task, run func(*attempt) error) error {
	defer w.tasks.removeTask(t)
	backoff := wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for b, isRetry := t.batch, false; ; isRetry = true {
		if err := w.gate.waitUntilResumed(w.ctx); err != nil {
			return err
		}
		a := &attempt{id: rand.Uint64(), walk: w, task: t, batch: b, isRetry: isRetry}
		failure := w.runAttempt(a, run)
		if w.ctx.Err() != nil || failure == nil {
			return context.Cause(w.ctx)
		}
		w.metrics.retries.Inc()
		if !errors.Is(failure, catalog.ErrUnavailable) && !errors.Is(failure, catalog.ErrOutcomeUnknown) {
			t.target.excludeFailedTask(t) // Without a catalog, each further task would fail too, and all would resume at once.
		}
		if errors.Is(failure, catalog.ErrFenced) {
			w.config.View.RequestRefresh()
			if !w.isSealed(t.Fence) {
				return errOwnershipChanged
			}
		}
		if failureCount := w.tasks.recordFailure(a, failure); failureCount == 1 {
			w.config.Logger.Info("step of the walk failed and will be retried", "set", w.set.ID(), "error", failure)
			backoff.Reset()
		}
		err := backoff.Sleep(w.ctx)
		if err == nil && b != nil {
			b, err = b.readRemainder(w.set)
		}
		if err != nil || b == nil && a.batch != nil {
			return err
		}
	}
}

// isSealed reports whether the slots of fence are still sealed at its epoch. After an override they can be
// reset with no change of the map.
func (w *walk) isSealed(fence catalog.Fence) bool {
	return !slices.ContainsFunc(catalog.SlotTable(w.set.GetSlotStates()).GetStates(fence.Slots), func(state catalog.SlotState) bool {
		return state.Status != catalog.SlotSealed || state.Epoch != fence.Source.SealEpoch
	})
}

func (w *walk) runAttempt(a *attempt, run func(*attempt) error) error {
	a.ctx, a.cancel = context.WithCancelCause(w.ctx)
	defer a.cancel(nil)
	w.attempts.Store(a.id, a)
	defer w.attempts.Delete(a.id)
	w.tasks.beginAttempt(a)
	err := run(a)
	if err == nil {
		w.tasks.recordSuccess(a.task)
	} else if a.ctx.Err() != nil {
		err = context.Cause(a.ctx)
	}
	return err
}

func (k *taskTracker) beginAttempt(a *attempt) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.tasks == nil {
		k.tasks, k.progressTimes = map[*task]struct{}{}, map[clustermap.SetID]time.Time{}
		k.segmentBytes = map[clustermap.SetID]int64{}
	}
	t := a.task
	if a.batch != nil && a.batch.work.Records < t.batch.work.Records {
		t.maxCopied = 0
		k.recordProgressLocked(t)
	}
	k.tasks[t], t.current, t.batch, a.activityTime = struct{}{}, a, a.batch, time.Now()
	a.startTime = a.activityTime
}

func (k *taskTracker) removeTask(t *task) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delete(k.tasks, t)
}

func (k *taskTracker) recordProgressLocked(t *task) {
	t.failureCount, k.progressTimes[t.Target] = 0, time.Now()
}

func (k *taskTracker) recordSuccess(t *task) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.recordProgressLocked(t)
}

// recordFailure returns the number of failures since the task's last progress.
func (k *taskTracker) recordFailure(a *attempt, cause error) int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	t := a.task
	if t.failureCount == 0 {
		t.blockedTime = a.activityTime
	}
	t.current, t.lastError, t.failingDuration = nil, cause, time.Since(t.blockedTime)
	t.failureCount++
	return t.failureCount
}

// recordRequest notes a worker's report. The attempt counts as active until onAnswered is called.
func (k *taskTracker) recordRequest(a *attempt, copiedBytes int64) (onAnswered func()) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	a.waiterCount++
	if a.copiedBytes = copiedBytes; copiedBytes > a.task.maxCopied {
		a.task.maxCopied = copiedBytes
		k.recordProgressLocked(a.task)
	}
	return func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		a.waiterCount--
		a.activityTime = time.Now()
	}
}

func (k *taskTracker) subtractCopiedBytes(a *attempt, byteCount int64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	a.copiedBytes = max(a.copiedBytes-byteCount, 0)
}

func (k *taskTracker) addSegmentBytes(target clustermap.SetID, byteCount int64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if byteCount != 0 { // which follows an attempt, so the map exists
		k.segmentBytes[target] += byteCount
	}
}

// saveSegment moves the bytes of a finished attempt to segmentBytes.
func (k *taskTracker) saveSegment(a *attempt, byteCount int64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.segmentBytes[a.task.Target] += byteCount
	a.copiedBytes = 0
}

func (k *taskTracker) cancelInactiveAttempts() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for t := range k.tasks {
		if a := t.current; a != nil && a.waiterCount == 0 && time.Since(a.activityTime) >= attemptTimeout {
			a.cancel(errInactive)
		}
	}
}

// isStalledLocked reports whether t has kept failing for stallDelay, or its retry has hung for that long. It ignores
// a single failure, and a retry that is active: under a throttle, that may need minutes to get further than the others.
func (k *taskTracker) isStalledLocked(t *task) bool {
	if t.failureCount < 2 {
		return false
	}
	if a := t.current; a != nil && time.Since(a.startTime) >= stallDelay {
		return a.waiterCount == 0 && time.Since(a.activityTime) >= stallDelay && !k.progressTimes[t.Target].After(a.startTime)
	}
	return t.failingDuration >= stallDelay
}

func (k *taskTracker) isTargetStalled(target clustermap.SetID) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for t := range k.tasks {
		if t.Target == target && (t.isOverdue() || k.isStalledLocked(t)) {
			return true
		}
	}
	return false
}

func (t *task) isOverdue() bool {
	return t.failureCount >= overdueFailureCount && time.Since(t.blockedTime) >= clustermap.ProgressDeadline
}
