package catalogclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/socket"
)

const (
	// A route looks for another leader after maxUnansweredIntervals without a reply, which
	// is just less than an election takes. Probing sooner finds no successor, and in a
	// large cluster, where a route has one call at a time, it multiplies every slow call.
	watchdogInterval       = 100 * time.Millisecond
	maxUnansweredIntervals = 7
	// A busy set elects sooner, and one probe is cheap next to minBusyCalls calls.
	maxBusyUnansweredIntervals = 3
	minBusyCalls               = 8
	// The watchdog updates the call limit and wakes the pending calls once per period.
	ticksPerPeriod = 10
	// A read is sent a second time after repeatReadPeriods, because the first may wait behind
	// a blocked one in its barrier's batch. maxReadPeriods exceeds the leader's retries of a source.
	repeatReadPeriods = 4
	maxReadPeriods    = 13
	// probeHedgeDelay is how long the probable leader may take before all voters are asked.
	probeHedgeDelay = 250 * time.Millisecond
	// hedgeDelay is how long a node may take to answer before others are asked too.
	hedgeDelay = 30 * time.Millisecond
	// probeTimeout exceeds an election timeout, after which a new probe knows more.
	probeTimeout = time.Second
	// maxPositionAge is about a quarter of the time for which a set at its highest rate can resolve a request.
	maxPositionAge = 2 * time.Second
)

var (
	errLeaderReplaced = errors.New("another node became the leader before the reply")
	errReadTimeout    = errors.New("leader is reachable but has not answered the read")
)

// route tracks the leader of one set. Calls have no timers of their own: one
// watchdog per route notices a silent leader, and finding its successor ends them all.
type route struct {
	client   *router
	set      clustermap.SetID
	leader   atomic.Pointer[leaderHint]
	position atomic.Uint64 // a position that the set has reached
	// positionTime is when position was stored, as a time.Duration since creationTime.
	positionTime atomic.Int64
	creationTime time.Time
	// peerRestartCount is Transport.CountPeerRestarts at the last successful probe.
	peerRestartCount atomic.Uint64
	isPositionStale  atomic.Bool // the set may be too far past position to resolve a write

	pendingCalls        atomic.Int64
	unansweredIntervals atomic.Int64 // since the last reply or successful probe
	replyCount          atomic.Int64 // since the last tick
	isWatched           atomic.Bool
	isUnresponsive      atomic.Bool // the hinted leader did not answer the last probe
	mayDialVoters       atomic.Bool // until a leader answers; see listAskableVoters
	// isStalled is set when a probe finds no leader or the pending calls get no reply, and stays set until one is answered.
	isStalled   atomic.Bool
	silentNodes atomic.Pointer[[]clustermap.NodeID] // see areAllSilent

	limit         callLimit
	forwarder     *rpc.Forwarder
	settingsOffer settingsOffer
	replicaOrder  atomic.Pointer[replicaOrder]

	tickCount, periodReplyCount int64 // these belong to the watchdog

	mu        sync.Mutex
	probeDone chan struct{} // non-nil during a probe
}

type leaderHint struct {
	node     clustermap.NodeID // zero if unknown
	period   int64
	replaced chan struct{} // also closed once per period and on a stall, when a hint with the same node follows
}

// leaderCall describes a call to a set's leader.
type leaderCall struct {
	class  rpc.Class
	method rpc.Method
	isRead bool // the call is short and has no effect, so it is repeated and has a timeout
}

type callResult struct {
	node  clustermap.NodeID
	reply []byte
	err   error
}

func (c *router) getRoute(set clustermap.SetID) *route {
	if existing, found := c.routes.Load(set); found {
		return existing.(*route)
	}
	hint := &leaderHint{replaced: make(chan struct{})}
	if voters := catalog.GetVoters(c.view.GetMap(), set); len(voters) > 0 {
		hint.node = voters[0]
	}
	created := &route{client: c, set: set, creationTime: time.Now()}
	created.forwarder = c.transport.NewForwarder(rpc.ForwarderConfig{
		Method: catalog.MethodKeyOperation, GetMap: c.view.GetMap, ListCandidates: created.listRelayCandidates, Group: int(set),
	})
	created.leader.Store(hint)
	existing, _ := c.routes.LoadOrStore(set, created)
	return existing.(*route)
}

// listRelayCandidates returns the members of the set that lead no set.
func (r *route) listRelayCandidates(clusterMap *clustermap.Map, leader clustermap.NodeID) (nodes []clustermap.NodeID) {
	if set := clusterMap.GetSet(r.set); set != nil {
		for _, member := range set.Members {
			if member.Node != leader && !r.client.leaders.IsLeaderNode(clusterMap, member.Node) {
				nodes = append(nodes, member.Node)
			}
		}
	}
	return nodes
}

// callLeader makes one call to the probable leader. If that node does not lead or
// does not answer, it looks for the leader before it returns the error.
func (r *route) callLeader(ctx context.Context, call leaderCall, parts ...[]byte) ([]byte, error) {
	if call.method == catalog.MethodKeyOperation && !call.isRead {
		if err := socket.CheckClient(ctx); err != nil {
			return nil, err
		}
	}
	leader := r.leader.Load()
	r.pendingCalls.Add(1)
	r.startWatchdog()
	result := r.awaitReply(ctx, leader, call, parts)
	r.pendingCalls.Add(-1)
	if result.err != nil && r.leader.Load().node == leader.node &&
		matchesAny(result.err, replica.ErrNotLeader, replica.ErrOutcomeUnknown, catalog.ErrNoReplica,
			catalog.ErrRequestExpired, rpc.ErrNotSent, rpc.ErrConnectionLost) {
		r.waitForProbe(ctx)
	}
	return result.reply, result.err
}

func (r *route) awaitReply(ctx context.Context, hint *leaderHint, call leaderCall, parts [][]byte) callResult {
	node, results := hint.node, make(chan callResult, 2)
	r.forwarder.CallAsync(node, call.class, call.method, func(reply []byte, err error) { results <- callResult{node, reply, err} }, parts...)
	for periodCount := 0; ; {
		select {
		case result := <-results:
			if !errors.Is(result.err, rpc.ErrRelayFailed) {
				r.replyCount.Add(1)
			}
			if r.isStalled.Load() && call.method != catalog.MethodGetLeader && !isTransient(result.err) {
				r.isStalled.Store(false)
			}
			return result
		case <-ctx.Done():
			return callResult{err: ctx.Err()}
		case <-hint.replaced:
		}
		previous := hint
		if hint = r.leader.Load(); hint.node != node {
			return callResult{err: errLeaderReplaced}
		}
		r.chargeIfStalled(ctx)
		if hint.period == previous.period {
			continue
		}
		switch periodCount++; {
		case call.isRead && periodCount == repeatReadPeriods:
			r.client.repeatedReads.Inc()
			r.send(results, node, call.class, call.method, parts...)
		case call.isRead && periodCount == maxReadPeriods:
			return callResult{err: fmt.Errorf("%w: set %d: %w", catalog.ErrUnavailable, r.set, errReadTimeout)}
		}
	}
}

// send starts a call without a relay. results must have room for its result.
func (r *route) send(results chan<- callResult, node clustermap.NodeID, class rpc.Class, method rpc.Method, parts ...[]byte) {
	r.client.transport.CallAsync(node, class, method, func(reply []byte, err error) { results <- callResult{node, reply, err} }, parts...)
}

func (r *route) startWatchdog() {
	if !r.isWatched.Load() && r.isWatched.CompareAndSwap(false, true) {
		time.AfterFunc(watchdogInterval, r.checkReplies)
	}
}

func (r *route) getUnansweredLimit() int64 {
	if r.pendingCalls.Load() >= minBusyCalls {
		return maxBusyUnansweredIntervals
	}
	return maxUnansweredIntervals
}

func (r *route) checkReplies() {
	replyCount := r.replyCount.Swap(0)
	if replyCount > 0 || r.pendingCalls.Load() == 0 {
		r.unansweredIntervals.Store(0)
	} else if r.unansweredIntervals.Add(1) >= r.getUnansweredLimit() {
		r.markStalled()
		r.startProbe()
	} else if r.isUnresponsive.Load() {
		r.startProbe()
	}
	r.periodReplyCount += replyCount
	r.tickCount++
	if r.tickCount%ticksPerPeriod == 0 {
		r.limit.finishPeriod(r.pendingCalls.Load(), r.periodReplyCount)
		r.periodReplyCount = 0
		r.wakeCalls(1)
	}
	r.isWatched.Store(false)
	if r.pendingCalls.Load() > 0 {
		r.startWatchdog()
	}
}

// startProbe starts a search for the leader, or joins the current one. The returned
// channel is closed when it ends.
func (r *route) startProbe() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.probeDone == nil {
		r.probeDone = make(chan struct{})
		go func() {
			r.findLeader()
			r.mu.Lock()
			defer r.mu.Unlock()
			close(r.probeDone)
			r.probeDone = nil
		}()
	}
	return r.probeDone
}

// findLeader follows hints from the last known leader, and asks all voters only if
// that fails, so that a gateway normally holds connections to leaders only.
func (r *route) findLeader() {
	voters, previous := catalog.GetVoters(r.client.view.GetMap(), r.set), r.leader.Load()
	results := make(chan callResult, len(voters)+3)
	var asked, answered, reached []clustermap.NodeID
	ask := func(nodes ...clustermap.NodeID) {
		for _, node := range nodes {
			if node != 0 && len(asked) < cap(results) && !slices.Contains(asked, node) {
				asked = append(asked, node)
				r.send(results, node, rpc.ClassInteractive, catalog.MethodGetLeader,
					catalog.AppendRequestHeader(nil, 0, r.set))
			}
		}
	}
	ask(previous.node)
	if len(asked) == 0 {
		r.client.view.RequestRefresh()
		ask(voters...)
	}
	startTime, hedge, timeout := time.Now(), time.After(probeHedgeDelay), time.After(probeTimeout)
	if r.isUnresponsive.Load() || r.pendingCalls.Load() >= minBusyCalls {
		hedge = time.After(hedgeDelay)
	}
	successor, fullTimeout := clustermap.NodeID(0), timeout
	for answerCount, hasTimedOut := 0, false; answerCount < len(asked) && !hasTimedOut; {
		select {
		case result := <-results:
			isLeader, hint, position := r.readProbeReply(result.reply)
			if isLeader {
				r.setLeader(previous, result.node, position)
				return
			}
			ask(hint)
			answerCount++
			if answerCount == len(asked) {
				ask(r.listAskableVoters(previous.node, voters)...)
			}
			if answered = append(answered, result.node); hasAnswered(result.err) {
				reached = append(reached, result.node)
			}
			if hint != 0 && hint != previous.node {
				successor = hint
			}
			// A successor that has answered does not serve yet, and only the next probe asks it again.
			if successor != 0 && !slices.Contains(answered, successor) {
				timeout = fullTimeout // a busy new leader answers long after its followers
			} else if answerCount >= len(voters)/2+1 {
				timeout = time.After(hedgeDelay) // an election is probably in progress
			}
		case <-hedge:
			r.isUnresponsive.Store(true)
			ask(r.listAskableVoters(previous.node, voters)...)
		case <-timeout:
			hasTimedOut = true
		}
	}
	r.markStalled()
	go r.finishProbe(startTime, slices.DeleteFunc(asked, func(node clustermap.NodeID) bool { return slices.Contains(reached, node) }),
		results, len(asked)-len(answered))
}

func (r *route) waitForProbe(ctx context.Context) {
	select {
	case <-r.startProbe():
	case <-ctx.Done():
	}
}

// readProbeReply returns zero values for an empty reply.
func (r *route) readProbeReply(reply []byte) (isLeader bool, hint clustermap.NodeID, position uint64) {
	fields := codec.NewReader(reply)
	isLeader, hint, position = fields.Bool(), clustermap.NodeID(fields.Uvarint()), fields.Uvarint()
	if fields.Len() > 0 { // for the writes that are resolved after this probe
		r.client.recordSettingsRevision(fields.Uvarint())
	}
	return isLeader, hint, position
}

func (r *route) storePosition(position uint64) {
	r.position.Store(position)
	r.positionTime.Store(int64(time.Since(r.creationTime)))
}

// refreshPosition asks the leader for the position if that is unknown or old, because a write with it could not be resolved
// after a lost reply. It also does if the leader may have restarted, because a cold start skips
// positions. No write may be sent after an error.
func (r *route) refreshPosition(ctx context.Context) error {
	hint, transport := r.leader.Load(), r.client.transport
	if r.position.Load() == 0 || r.getPositionAge() > maxPositionAge ||
		r.peerRestartCount.Load() != transport.CountPeerRestarts() || transport.NeedsDial(hint.node) {
		r.isPositionStale.Store(true)
	} else if !r.isPositionStale.Load() {
		return nil
	}
	// Unlike findLeader, this call waits for a slow leader as long as the write would.
	reply, err := r.callLeader(ctx, leaderCall{rpc.ClassInteractive, catalog.MethodGetLeader, true},
		catalog.AppendRequestHeader(nil, 0, r.set))
	if isLeader, _, position := r.readProbeReply(reply); isLeader {
		r.setLeader(hint, hint.node, position)
		return nil
	}
	if err == nil {
		err = replica.ErrNotLeader
		r.waitForProbe(ctx)
	}
	switch {
	case ctx.Err() != nil:
		return fmt.Errorf("%w: set %d: %w", catalog.ErrUnavailable, r.set, ctx.Err())
	case r.isPositionStale.Load():
		return err
	}
	return nil
}

func (r *route) setLeader(previous *leaderHint, node clustermap.NodeID, position uint64) {
	r.storePosition(position)
	r.peerRestartCount.Store(r.client.transport.CountPeerRestarts())
	r.isPositionStale.Store(false)
	r.isUnresponsive.Store(false)
	r.mayDialVoters.Store(false)
	r.unansweredIntervals.Store(0)
	r.silentNodes.Store(nil)
	if node != previous.node || r.pendingCalls.Load() == 0 { // a leader can answer probes and nothing else
		r.isStalled.Store(false)
	}
	if node != previous.node {
		close(r.leader.Swap(&leaderHint{node, r.leader.Load().period, make(chan struct{})}).replaced)
	}
}

// getPositionAge returns the time since a leader last answered a key operation or a probe.
func (r *route) getPositionAge() time.Duration {
	return time.Since(r.creationTime) - time.Duration(r.positionTime.Load())
}
