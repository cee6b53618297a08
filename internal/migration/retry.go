package migration

import (
	"fmt"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// stallDelay is how long a step fails before the walk is reported as stalled.
	stallDelay = 3 * time.Second
	// retryDeadline is how long a batch fails before its records join the failure list.
	// It outlasts the reboot of a set.
	retryDeadline = 5 * time.Minute
)

// retryTracker tracks the failing steps of a pass.
type retryTracker struct {
	mu          sync.Mutex
	failing     map[*retry]struct{}
	lastSuccess map[clustermap.SetID]time.Time
	// unreachable holds the targets that took no batch for a whole retryDeadline. Their
	// later batches fail without a deadline of their own.
	unreachable map[clustermap.SetID]error
	failedUnits map[catalog.Fence]bool
}

// retry is the state of the attempts at one batch or release.
type retry struct {
	tracker      *retryTracker
	target       clustermap.SetID
	delay        time.Duration
	firstFailure time.Time
	lastFailure  time.Time
	lastError    error
}

func newRetryTracker() *retryTracker {
	return &retryTracker{
		failing:     map[*retry]struct{}{},
		lastSuccess: map[clustermap.SetID]time.Time{},
		unreachable: map[clustermap.SetID]error{},
		failedUnits: map[catalog.Fence]bool{},
	}
}

func (t *retryTracker) newRetry(target clustermap.SetID) *retry {
	return &retry{tracker: t, target: target}
}

// describeStall returns the error of the step that has failed for the longest time,
// if that is more than stallDelay. A step that failed only briefly does not count: its
// next attempt, on another worker, may just be waiting for the throttle.
func (t *retryTracker) describeStall() (reason string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	oldest := time.Now().Add(-stallDelay)
	for r := range t.failing {
		if r.firstFailure.Before(oldest) && r.lastFailure.Sub(r.firstFailure) >= maxRetryDelay {
			oldest, reason = r.firstFailure, fmt.Sprintf("moving to set %d: %v", r.target, r.lastError)
		}
	}
	return reason
}

func (t *retryTracker) isUnreachable(target clustermap.SetID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.unreachable[target] != nil
}

func (t *retryTracker) markFailed(unit catalog.Fence) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failedUnits[unit] = true
}

func (t *retryTracker) hasFailed(unit catalog.Fence) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failedUnits[unit]
}

// recordFailure returns the time to wait before the next attempt.
func (r *retry) recordFailure(cause error) time.Duration {
	r.tracker.mu.Lock()
	defer r.tracker.mu.Unlock()
	if r.lastError == nil {
		r.firstFailure = time.Now()
		r.tracker.failing[r] = struct{}{}
	}
	r.lastFailure = time.Now()
	r.lastError, r.delay = cause, min(max(2*r.delay, minRetryDelay), maxRetryDelay)
	return r.delay
}

func (r *retry) recordSuccess() {
	r.tracker.mu.Lock()
	defer r.tracker.mu.Unlock()
	r.tracker.lastSuccess[r.target] = time.Now()
	delete(r.tracker.unreachable, r.target)
}

// getFinalError returns nil while another attempt should be made.
func (r *retry) getFinalError() error {
	t := r.tracker
	t.mu.Lock()
	defer t.mu.Unlock()
	if r.lastError == nil || time.Since(r.firstFailure) < retryDeadline {
		return t.unreachable[r.target]
	}
	err := fmt.Errorf("outcome is unknown after retrying for %v: %w", retryDeadline, r.lastError)
	if time.Since(t.lastSuccess[r.target]) >= retryDeadline {
		t.unreachable[r.target] = err
	}
	return err
}

func (r *retry) close() {
	r.tracker.mu.Lock()
	defer r.tracker.mu.Unlock()
	delete(r.tracker.failing, r)
}
