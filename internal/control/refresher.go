package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/rpc"
)

// syncRequest asks the leader for whatever is newer than Held. It also carries the
// node's location if that differs from the one in the node's map.
type syncRequest struct {
	Node     clustermap.NodeID          `json:"Node"`
	Location clusterhealth.NodeLocation `json:"Location"`
	Held     controlstate.StateVersion  `json:"Held"`
	// Incarnation is that of the sender's NodeReport.
	Incarnation string `json:"Incarnation,omitempty"`
}

// refresher coalesces requests for a fetch. A request is served by a fetch that begins after it.
type refresher struct {
	agentPart
	isContacted atomic.Bool // the leader has published since the loop last looked
	wakeup      chan struct{}
	mutex       sync.Mutex
	next        *fetchResult
	hasFailed   atomic.Bool // the last fetch failed, and the leader has not published since

	wasContacted atomic.Bool // a leader has published to this process, or answered its fetch
}

type fetchResult struct {
	done chan struct{}
	err  error
}

func (r *refresher) scheduleFetch() *fetchResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.next == nil {
		r.next = &fetchResult{done: make(chan struct{})}
		select {
		case r.wakeup <- struct{}{}:
		default:
		}
	}
	return r.next
}

func (r *refresher) takeScheduled() *fetchResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	scheduled := r.next
	r.next = nil
	return scheduled
}

// RequestRefresh implements settings.View.
func (a *Agent) RequestRefresh() { a.refresher.scheduleFetch() }

// Sync returns once the node's view includes every change that was committed
// before the call. Concurrent calls share one request to the leader.
func (a *Agent) Sync(ctx context.Context) error {
	if !a.hasJoined() {
		return ErrNotJoined
	}
	result := a.refresher.scheduleFetch()
	select {
	case <-result.done:
		return result.err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	case <-a.ctx.Done():
		return fmt.Errorf("%w: the node is stopping", ErrUnavailable)
	}
}

// SyncWithLeaderOrPeers is Sync, and also adopts the newest view of any node that answers before ctx ends.
func (a *Agent) SyncWithLeaderOrPeers(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fetch sync.WaitGroup
	defer fetch.Wait()
	fetch.Go(func() { a.recoverer.fetchNewestView(ctx) })
	err := a.Sync(ctx)
	if err == nil {
		cancel()
	}
	return err
}

// runRefreshLoop fetches on request. The leader pushes every change, so the loop
// asks by itself only at start-up, while a map is undecided, and after a long silence.
func (r *refresher) runRefreshLoop() {
	r.agent.RequestRefresh()
	for {
		timeout := getNodePollInterval(r.agent.GetMap()) + leaderPollTimeout
		isUrgent := r.agent.undecided.Load() != nil || !r.isLocationCurrent(r.agent.GetMap())
		if isUrgent {
			timeout = minNodePollInterval
		} else if !r.wasContacted.Load() {
			timeout = firstFetchRetryInterval
		}
		if !waitForSignal(r.ctx, r.wakeup, timeout) {
			return
		}
		if !r.isContacted.Swap(false) || isUrgent {
			r.agent.RequestRefresh()
		}
		select {
		case <-r.wakeup:
		default:
		}
		if scheduled := r.takeScheduled(); scheduled != nil {
			// A refused process fetches too: with the current map, its next start fails at once.
			startTime := time.Now()
			if scheduled.err = r.fetchView(); scheduled.err == nil {
				r.agent.plaintextLease.extend(startTime)
				if current := r.agent.GetSettings(); current != nil && current.HasActivatingKey() {
					r.agent.recordActivation(activationSighting{startTime, current})
				}
			}
			scheduled.err = cmp.Or(r.config.Transport.GetDuplicateError(), scheduled.err)
			r.hasFailed.Store(scheduled.err != nil)
			close(scheduled.done)
			if isIdentityError(scheduled.err) {
				r.config.OnDuplicate(scheduled.err)
				r.agent.cancel()
				return
			}
			if scheduled.err != nil && !r.wasContacted.Load() {
				r.fetchViewFromJoinAddress()
			}
			waitForSignal(r.ctx, nil, refreshSpacing)
		}
	}
}

func (r *refresher) isLocationCurrent(m *clustermap.Map) bool {
	node := m.GetNode(r.agent.GetNodeID())
	return node == nil || node.Evicted || policy.GetNodeLocation(node) == r.getLocation()
}

func (r *refresher) getLocation() clusterhealth.NodeLocation {
	return clusterhealth.NodeLocation{Address: r.config.Address, Endpoint: r.config.Endpoint, Rack: r.config.Rack}
}

func (r *refresher) fetchView() error {
	view := r.agent.view.Load()
	request := syncRequest{Node: r.agent.GetNodeID(), Incarnation: r.agent.reporter.incarnation}
	if err := r.agent.addressChange.checkAddress(view.active.value, request.Node); err != nil {
		return err
	}
	// A location that an outdated map confirms must not replace that of a process which has succeeded this one.
	if !r.isLocationCurrent(view.active.value) {
		request.Location = r.getLocation()
	}
	p, err := r.agent.pullView(r.ctx, func(held controlstate.StateVersion) (*publication, error) {
		ctx, cancel := context.WithTimeout(r.ctx, refreshTimeout)
		defer cancel()
		// The location was judged by the map of view.
		held.MapEpoch, held.PendingEpoch = view.stateVersion.MapEpoch, view.stateVersion.PendingEpoch
		request.Held = held
		return queryLeader[*publication](ctx, r.agent, methodSync, request)
	})
	if errors.Is(err, errDocumentMissing) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	} else if err != nil {
		return err
	}
	if err = r.agent.adoptPublication(p); err != nil && !errors.Is(err, errNotPersisted) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if p.IsDuplicate {
		return fmt.Errorf("%w: the control leader reaches another process as node %s; run only one of them", ErrDuplicateNode, r.config.Name)
	}
	if err == nil { // otherwise the drives still have the former address
		r.agent.addressChange.finishChange(r.agent.GetMap())
	}
	return nil
}

// fetchViewFromJoinAddress adopts a newer map from one address of --join, because every voter of the present one may have moved.
// That node is never taken for the leader. It may be evicted, so its map must have every eviction that this node knows.
func (r *refresher) fetchViewFromJoinAddress() {
	if len(r.config.Join) == 0 {
		return
	}
	id, address := r.agent.GetNodeID(), r.config.Join[rand.IntN(len(r.config.Join))]
	p, err := r.agent.pullView(r.ctx, func(held controlstate.StateVersion) (*publication, error) {
		ctx, cancel := context.WithTimeout(r.ctx, probeTimeout)
		defer cancel()
		return callNode[*publication](ctx, r.config.Transport, address, methodGetView, syncRequest{Node: id, Held: held})
	})
	held := r.agent.view.Load()
	if err != nil || p == nil || p.StateVersion.MapEpoch <= held.stateVersion.MapEpoch {
		return
	}
	offered, err := held.decideAdoption(id, r.config.Name, p)
	if err != nil || slices.ContainsFunc(offered.active.value.Nodes, func(node clustermap.Node) bool {
		return !node.Evicted && rpc.IsFenced(held.active.value, node.ID)
	}) {
		return
	}
	if err := r.agent.adoptPublication(p); err != nil {
		r.config.Logger.Warn("cannot adopt the cluster map of a --join address", "error", err)
	}
}
