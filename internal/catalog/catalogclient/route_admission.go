package catalogclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// A route is overloaded if its pending calls have exceeded maxQueuePeriods times
	// the replies of one period for minOverloadedPeriods in a row.
	maxQueuePeriods      = 2
	minOverloadedPeriods = 3
	// minCallLimit lets a route whose replies have stalled fill a batch again.
	minCallLimit = 32
	// refusalDelay bounds the request rate of clients that retry without backoff.
	refusalDelay = time.Second
)

// callLimit bounds the queueing time at a leader by Little's law. The gateway enforces
// it, so a refusal costs the leader nothing, and time in socket buffers counts too.
// A leader that sends no reply is not overloaded: its calls wait for the failover.
type callLimit struct {
	maxPendingCalls atomic.Int64 // zero unless the route is overloaded
	hasRefused      atomic.Bool  // in the current period

	// hasTimedOut is set while the last key call that has ended has waited in vain for all of its retries.
	hasTimedOut atomic.Bool
	// admittedCalls counts key calls, also between their attempts.
	admittedCalls atomic.Int64

	overloadedPeriods int
	meanReplyCount    float64
}

// finishPeriod updates the limit. Calls must not overlap.
func (l *callLimit) finishPeriod(pendingCalls, replyCount int64) {
	if replyCount == 0 {
		l.overloadedPeriods = 0
		return
	}
	l.meanReplyCount = max(float64(replyCount), (l.meanReplyCount+float64(replyCount))/2)
	limit := max(minCallLimit, int64(maxQueuePeriods*l.meanReplyCount))
	l.overloadedPeriods++
	if pendingCalls <= limit {
		l.overloadedPeriods = 0
	}
	if !l.hasRefused.Swap(false) && l.overloadedPeriods < minOverloadedPeriods {
		limit = 0
	}
	l.maxPendingCalls.Store(limit)
}

func (r *route) isOverloaded() bool {
	limit := r.limit.maxPendingCalls.Load()
	return limit > 0 && r.pendingCalls.Load() >= limit
}

// isUnavailable keeps few calls waiting for a set that has been down for longer than any failover.
// A call also times out if only its source is down, but its leader then keeps answering others.
func (r *route) isUnavailable() bool {
	return r.limit.hasTimedOut.Load() && r.limit.admittedCalls.Load() >= minCallLimit && r.getPositionAge() > retryDuration
}

// admitCall returns an error if the route is at a limit now and after refusalDelay.
func (r *route) admitCall(ctx context.Context) error {
	if r.isUnavailable() {
		r.startProbe()
		if err := wait.Sleep(ctx, refusalDelay); err != nil {
			return err
		}
		if r.isUnavailable() {
			return fmt.Errorf("%w: set %d has not answered earlier requests", catalog.ErrUnavailable, r.set)
		}
	}
	if !r.isOverloaded() {
		return nil
	}
	r.limit.hasRefused.Store(true)
	if err := wait.Sleep(ctx, refusalDelay); err != nil || !r.isOverloaded() {
		return err
	}
	r.limit.hasRefused.Store(true)
	r.client.refusedCalls.Inc()
	return fmt.Errorf("%w: set %d has a queue of more than %v", catalog.ErrOverloaded, r.set,
		maxQueuePeriods*ticksPerPeriod*watchdogInterval)
}

// finishCall takes the result of a call that admittedCalls has counted since startTime.
func (l *callLimit) finishCall(ctx context.Context, startTime time.Time, err error) {
	l.admittedCalls.Add(-1)
	isUnanswered := matchesAny(err, catalog.ErrUnavailable, catalog.ErrOutcomeUnknown)
	if isUnanswered != l.hasTimedOut.Load() && ctx.Err() == nil && (!isUnanswered || time.Since(startTime) >= retryDuration) {
		l.hasTimedOut.Store(isUnanswered)
	}
}

// retryRefusedPage is queryListPage with a second attempt after a refusal. The listings that have waited for a failover
// all reach the new leader at once, which is no overload.
func (c *router) retryRefusedPage(ctx context.Context, set clustermap.SetID, op catalog.Opcode, query []byte) ([]byte, error) {
	reply, err := c.queryListPage(ctx, set, op, query)
	if errors.Is(err, catalog.ErrOverloaded) && wait.Sleep(ctx, refusalDelay/2+rand.N(refusalDelay)) == nil {
		return c.queryListPage(ctx, set, op, query)
	}
	return reply, err
}
