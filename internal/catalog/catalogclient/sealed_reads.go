package catalogclient

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// One read in readsPerHedge goes to a second replica. That removes one replica's delays from the 99th percentile.
	readsPerHedge = 20
	// hedgeGrowth doubles the delay within four slow reads, so that a burst of them sends few hedges.
	hedgeGrowth = 0.2
	// Timers are not precise below minHedgeDelay, and above maxHedgeDelay a few dead replicas would delay a read
	// as much as an election. The delay starts at the maximum, because the first reads also open their connections.
	minHedgeDelay = time.Millisecond
	maxHedgeDelay = 30 * time.Millisecond
	// A source's page is hedged after no less than minPageHedgeDelay, because a second scan costs more than a point read.
	minPageHedgeDelay = 5 * time.Millisecond
	// ownerCallWeight lets the owners of two listings on a few sets replace most of the initial delay.
	ownerCallWeight = 0.25
	// replicaOrderLifetime is how long a replica that lost against its hedge is not asked first.
	replicaOrderLifetime = time.Second
	// A node that reads a set less often than every rareReadInterval, as each of a large cluster's gateways does,
	// asks a replica to which it is connected. Its reads cost a leader less than a dial would cost them.
	rareReadInterval = 10 * time.Second
	// maxAskedFollowers covers one slow follower. After two refusals, the others probably see the same conflict.
	maxAskedFollowers = 2
)

// hedgeEstimator follows the latency that one call in readsPerHedge exceeds. The zero value is ready.
type hedgeEstimator struct{ delay atomic.Int64 }

func (e *hedgeEstimator) getDelay() time.Duration {
	if delay := e.delay.Load(); delay != 0 {
		return time.Duration(delay)
	}
	return maxHedgeDelay
}

// recordCall may lose a concurrent update, which only slows the estimate down.
func (e *hedgeEstimator) recordCall(hasExceededDelay bool) {
	factor := 1 - hedgeGrowth/readsPerHedge
	if hasExceededDelay {
		factor = 1 + hedgeGrowth
	}
	e.delay.Store(int64(min(max(time.Duration(float64(e.getDelay())*factor), minHedgeDelay), maxHedgeDelay)))
}

// recordOwnerCall moves the delay of sealed pages towards the duration of an owner's page. With its barrier, that takes about
// twice as long. A gateway of a large cluster reads too few sealed pages in one run for recordCall alone to leave the maximum.
func (e *hedgeEstimator) recordOwnerCall(duration time.Duration) {
	delay := e.getDelay()
	e.delay.Store(int64(delay + time.Duration(ownerCallWeight*float64(min(max(duration, minPageHedgeDelay), maxHedgeDelay)-delay))))
}

// replicaOrder is the order in which a node asks a set's replicas for sealed records.
type replicaOrder struct {
	nodes      []clustermap.NodeID
	clusterMap *clustermap.Map
	expiry     time.Time
}

// getReplicaOrder puts the nodes that lead no set first, and the set's own leader last. Each caller starts
// at another follower, which spreads the load, and keeps to it, so that its concurrent reads share packets.
func (r *route) getReplicaOrder() *replicaOrder {
	clusterMap := r.client.view.GetMap()
	previous := r.replicaOrder.Load()
	if previous != nil && previous.clusterMap == clusterMap && time.Now().Before(previous.expiry) {
		return previous
	}
	var followers, leaders []clustermap.NodeID
	for _, node := range slices.Backward(catalog.GetVoters(clusterMap, r.set)) {
		if r.client.leaders.IsLeaderNode(clusterMap, node) {
			leaders = append(leaders, node)
		} else {
			followers = append(followers, node)
		}
	}
	first := (int(r.client.transport.GetNodeID()) + int(r.set)) % max(1, len(followers))
	nodes := slices.Concat(followers[first:], followers[:first], leaders)
	isConnected := r.client.transport.IsConnected
	if previous == nil || time.Since(previous.expiry) > rareReadInterval {
		nodes = moveToFront(nodes, isConnected)
	} else if len(nodes) > 0 && !isConnected(nodes[0]) { // A slow dial must not cause a dial to each further replica.
		nodes = slices.Concat(nodes[:1], moveToFront(nodes[1:], isConnected))
	}
	order := &replicaOrder{nodes, clusterMap, time.Now().Add(replicaOrderLifetime)}
	r.replicaOrder.Store(order)
	return order
}

// preferReplica replaces order by one that starts at node.
func (r *route) preferReplica(order *replicaOrder, node clustermap.NodeID) {
	if order.nodes[0] != node {
		nodes := moveToFront(order.nodes, func(other clustermap.NodeID) bool { return other == node })
		r.replicaOrder.CompareAndSwap(order, &replicaOrder{nodes, order.clusterMap, order.expiry})
	}
}

// moveToFront returns nodes with the first match, if any, at index 0. It does not modify nodes.
func moveToFront(nodes []clustermap.NodeID, matches func(clustermap.NodeID) bool) []clustermap.NodeID {
	if index := slices.IndexFunc(nodes, matches); index > 0 {
		return slices.Concat(nodes[index:index+1], nodes[:index], nodes[index+1:])
	}
	return nodes
}

// readSealed runs a query of sealed records on any replica that does not return ErrReplicaBehind.
func (c *router) readSealed(
	ctx context.Context, set clustermap.SetID, estimator *hedgeEstimator, op catalog.Opcode, payload []byte,
) ([]byte, error) {
	return c.retryTransient(ctx, set, retryState{}, func() ([]byte, error) {
		route := c.getRoute(set)
		return route.callAnyReplica(ctx, route.getReplicaOrder(), estimator, waitForSilent, catalog.AppendRequestHeader(nil, op, set), payload)
	})
}

// readForKeyOperation makes one attempt, and returns a catalog.SourceError instead of retrying.
// The gateway then retries in that source's budget, and has no call pending at the owner meanwhile.
func (c *router) readForKeyOperation(ctx context.Context, source clustermap.SetID, op catalog.Opcode, payload []byte) ([]byte, error) {
	route := c.getRoute(source)
	reply, err := route.callAnyReplica(ctx, route.getReplicaOrder(), &c.keyHedge, failIfSilent, catalog.AppendRequestHeader(nil, op, source), payload)
	if err != nil && isTransient(err) {
		return nil, &catalog.SourceError{Source: source, Cause: err}
	}
	return reply, err
}

// callAnyFollower is callAnyReplica without the probable leader.
func (r *route) callAnyFollower(ctx context.Context, estimator *hedgeEstimator, parts ...[]byte) ([]byte, error) {
	leader := r.leader.Load().node
	nodes := slices.DeleteFunc(slices.Clone(r.getReplicaOrder().nodes), func(node clustermap.NodeID) bool { return node == leader })
	return r.callAnyReplica(ctx, &replicaOrder{nodes: nodes[:min(len(nodes), maxAskedFollowers)]}, estimator, waitForSilent, parts...)
}

// silencePolicy says what a read does about replicas that answer no probe.
type silencePolicy bool

const (
	// waitForSilent suits a listing's page: on a slow link, the probe's reply queues behind it.
	waitForSilent silencePolicy = false
	failIfSilent  silencePolicy = true
)

// callAnyReplica asks one more replica after each failure or hedge delay, and returns the first success.
func (r *route) callAnyReplica(
	ctx context.Context, order *replicaOrder, estimator *hedgeEstimator, policy silencePolicy, parts ...[]byte,
) ([]byte, error) {
	delay := estimator.getDelay()
	if len(order.nodes) == 0 {
		r.client.view.RequestRefresh()
		return nil, catalog.ErrNoReplica
	}
	if policy == failIfSilent && r.areAllSilent(order.nodes) {
		r.startProbe()
		return nil, errReplicasSilent
	}
	var failed []clustermap.NodeID
	results, hedge := make(chan callResult, len(order.nodes)), time.NewTimer(delay)
	defer hedge.Stop()
	for sentCount, isHedged := 0, false; ; {
		wereAllAsked := sentCount == len(order.nodes)
		if !wereAllAsked {
			r.send(results, order.nodes[sentCount], rpc.ClassInteractive, catalog.MethodSetOperation, parts...)
			hedge.Reset(delay)
			sentCount, delay = sentCount+1, min(2*delay, maxHedgeDelay)
		} else {
			hedge.Reset(watchdogInterval)
		}
		select {
		case result := <-results:
			if result.err == nil {
				estimator.recordCall(isHedged)
				r.preferReplica(order, result.node)
				return result.reply, nil
			}
			failed = append(failed, result.node)
			if len(failed) == len(order.nodes) || !isTransient(result.err) && !errors.Is(result.err, catalog.ErrOverloaded) {
				return nil, result.err
			}
		case <-hedge.C:
			if !wereAllAsked {
				isHedged = true
				r.client.hedgedReads.Inc()
				continue
			}
			r.startProbe()
			r.chargeIfStalled(ctx)
			pending := slices.DeleteFunc(slices.Clone(order.nodes), func(node clustermap.NodeID) bool { return slices.Contains(failed, node) })
			if policy == failIfSilent && r.areAllSilent(pending) {
				return nil, errReplicasSilent
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
