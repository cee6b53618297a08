package catalogclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// A request that has been retried for stallDelay waits for its set, whatever the cause.
	stallDelay = 100 * time.Millisecond
	// Each retry for an unavailable source costs its owner a dry run, and perhaps the append of a body.
	minSourceRetryDelay = 20 * time.Millisecond
	maxSourceRetryDelay = time.Second
)

var errReplicasSilent = fmt.Errorf("%w: no replica answers", catalog.ErrNoReplica)

// markStalled wakes the pending calls, so that they charge the set.
func (r *route) markStalled() {
	if !r.isStalled.Swap(true) {
		r.wakeCalls(0)
	}
}

// wakeCalls replaces the hint by one with the same node.
func (r *route) wakeCalls(elapsedPeriods int64) {
	for {
		hint := r.leader.Load()
		if r.leader.CompareAndSwap(hint, &leaderHint{hint.node, hint.period + elapsedPeriods, make(chan struct{})}) {
			close(hint.replaced)
			return
		}
	}
}

// chargeIfStalled is for a request that has been sent, and so cannot be refused.
func (r *route) chargeIfStalled(ctx context.Context) {
	if waiter := catalog.GetSetWaiter(ctx); waiter != nil && r.isStalled.Load() {
		waiter.ChargeSet(r.set)
	}
}

// IsSetStalled reports whether the set has no leader that answers, as far as this node knows.
// While that is so, each call starts a search for the leader.
func (c *ObjectClient) IsSetStalled(set clustermap.SetID) bool {
	route := c.getRoute(set)
	isStalled := route.isStalled.Load()
	if isStalled {
		route.startProbe()
	}
	return isStalled
}

// ProbeSet updates the result of IsSetStalled in the background, unless the set has just answered.
func (c *ObjectClient) ProbeSet(set clustermap.SetID) {
	if route := c.getRoute(set); route.getPositionAge() > probeHedgeDelay {
		route.startProbe()
	}
}

// admitAttempt precedes each attempt of a request. If the request waits for set or for one of its sources,
// it moves to that set's budget, or fails.
func (c *router) admitAttempt(ctx context.Context, b *retryState, route *route) error {
	isRetriedLong := !b.deadline.IsZero() && time.Until(b.deadline) <= retryDuration-stallDelay
	if b.source == 0 && !isRetriedLong && !route.isStalled.Load() {
		return nil
	}
	set := route.set
	if b.source != 0 {
		set = b.source
	}
	switch waiter := catalog.GetSetWaiter(ctx); {
	case waiter == nil:
	case b.mustFinish:
		waiter.ChargeSet(set)
	case !waiter.AdmitToSet(set):
		return fmt.Errorf("%w: too many requests wait for set %d", catalog.ErrUnavailable, set)
	}
	return nil
}

// findUnavailableSource returns the source that an owner's error names, or zero.
func (c *router) findUnavailableSource(err error) clustermap.SetID {
	if errors.Is(err, catalog.ErrSourceUnavailable) {
		for _, set := range c.view.GetMap().ListLiveSets() {
			if errors.Is(err, catalog.NewSourceCode(set)) {
				return set
			}
		}
	}
	return 0
}

// hasAnswered reports whether a call that has ended with err has reached its node.
func hasAnswered(err error) bool {
	return !matchesAny(err, rpc.ErrNotSent, rpc.ErrConnectionLost) || errors.Is(err, rpc.ErrOverloaded)
}

// finishProbe takes the pendingCount late results of a probe that began at startTime and has found no leader. That probe may
// have ended early, so each of candidates is silent only after the whole probeTimeout. A leader's answer counts at any time,
// because a node whose round trips exceed probeTimeout would otherwise never learn of a new leader.
func (r *route) finishProbe(startTime time.Time, candidates []clustermap.NodeID, results <-chan callResult, pendingCount int) {
	hasLeaderAnswered := func() bool { return r.getPositionAge() < time.Since(startTime) }
	takeResults := func(timeout <-chan time.Time) {
		for ; pendingCount > 0; pendingCount-- {
			select {
			case result := <-results:
				candidates = slices.DeleteFunc(slices.Clone(candidates), func(node clustermap.NodeID) bool {
					return node == result.node && hasAnswered(result.err)
				})
				if isLeader, _, position := r.readProbeReply(result.reply); isLeader && !hasLeaderAnswered() {
					r.setLeader(r.leader.Load(), result.node, position)
				}
			case <-timeout:
				return
			}
		}
	}
	takeResults(time.After(time.Until(startTime.Add(probeTimeout))))
	if !hasLeaderAnswered() {
		r.silentNodes.Store(new(candidates))
	}
	takeResults(nil) // The transport ends every call.
}

// areAllSilent reports whether the last probe has found no leader, and has had an answer from none of nodes.
func (r *route) areAllSilent(nodes []clustermap.NodeID) bool {
	silent := r.silentNodes.Load()
	return silent != nil && !slices.ContainsFunc(nodes, func(node clustermap.NodeID) bool { return !slices.Contains(*silent, node) })
}
