package migration

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/throttle"
)

// The batches that a source has in flight stay within all of these limits.
const (
	segmentsPerMember          = 2
	scatteredSegmentsPerMember = 4 // a stream of large bodies mostly waits for the network
	maxInFlightEncodedBytes    = 48 << 20
	maxInFlightDuration        = 3 * maxBatchDuration
)

// Each stream has a transfer queued at every drive of both sets. These limits keep
// the queue of a hard disk below two seconds, far from the timeouts of its requests.
const (
	maxStreamsPerSource = 32
	maxStreamsPerTarget = 48
	// Streams below minStreamRate bytes per second share a saturated drive. Fewer of them then
	// move as much, in larger batches with fewer syncs, and a change of leader repeats less.
	minStreamRate       = 20e6
	minStreamsPerSource = 6
)

const (
	// largeBodyBytes is the mean body size from which the network limits a batch.
	largeBodyBytes = 64 << 10
	// workerPenalty is how long a worker is avoided after a failure.
	workerPenalty = 10 * time.Second
	// unreachablePenalty ranks an unreachable worker behind those whose batch failed.
	unreachablePenalty = 3 * workerPenalty
)

// workerPool limits the batches in flight of one source and picks their workers.
type workerPool struct {
	view           clustermap.View
	source         clustermap.SetID
	memberCount    int
	targetSetCount int // in the pools that receive this source's slots
	limiter        *throttle.Limiter
	turn           chan struct{} // held by the caller of admit that is first in line
	released       chan struct{}

	withheldStreams atomic.Int64 // changes under mu

	mu           sync.Mutex
	segmentCount int
	encodedBytes int
	work         throttle.Work
	workers      map[clustermap.NodeID]workerState
}

type workerState struct {
	activeCount int
	totalCount  int
	penaltyEnd  time.Time
}

func newWorkerPool(view clustermap.View, source clustermap.SetID, units []catalog.Fence, limiter *throttle.Limiter) *workerPool {
	return &workerPool{
		view: view, source: source, memberCount: len(view.GetMap().GetSet(source).Members), limiter: limiter,
		targetSetCount: countTargetPoolSets(view.GetMap(), units),
		turn:           make(chan struct{}, 1), released: make(chan struct{}, 1), workers: map[clustermap.NodeID]workerState{},
	}
}

// getCapacity returns the number of segments that may be in flight.
func (w *workerPool) getCapacity(isScattered bool) int {
	if isScattered {
		limit := computeStreamLimit(w.memberCount, w.limiter.GetSourceCount(), w.targetSetCount)
		return max(limit-int(w.withheldStreams.Load()), min(limit, minStreamsPerSource))
	}
	return segmentsPerMember * w.memberCount
}

// adaptStreams takes away a stream after a slow batch of large bodies, and returns one after a fast batch.
func (w *workerPool) adaptStreams(b *batch, elapsed time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch isSlow := float64(b.work.Bytes) < minStreamRate*elapsed.Seconds(); {
	case !b.isScattered || b.work.Bytes < minBatchBytes/2:
	case isSlow && w.getCapacity(true) > minStreamsPerSource:
		w.withheldStreams.Add(1)
	case !isSlow && w.withheldStreams.Load() > 0:
		w.withheldStreams.Add(-1)
	}
}

// computeStreamLimit returns one source's share of the streams of large bodies.
func computeStreamLimit(memberCount, sourceSetCount, targetSetCount int) int {
	return min(scatteredSegmentsPerMember*memberCount, maxStreamsPerSource, max(maxStreamsPerTarget*targetSetCount/sourceSetCount, 1))
}

// admit waits until b may be in flight. Callers proceed in order, and share ctx.
func (w *workerPool) admit(ctx context.Context, b *batch) error {
	w.turn <- struct{}{}
	defer func() { <-w.turn }()
	for ctx.Err() == nil && !w.tryAdmit(b) {
		select {
		case <-w.released:
		case <-time.After(maxBatchDuration / 4): // the rate may have risen
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (w *workerPool) tryAdmit(b *batch) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.segmentCount >= w.getCapacity(b.isScattered) ||
		w.encodedBytes >= maxInFlightEncodedBytes || w.limiter.EstimateDuration(w.work) >= maxInFlightDuration {
		return false
	}
	w.countLocked(b, 1)
	return true
}

func (w *workerPool) release(b *batch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.countLocked(b, -1)
	select {
	case w.released <- struct{}{}:
	default:
	}
}

func (w *workerPool) countLocked(b *batch, sign int) {
	w.segmentCount += sign * min(b.countSegments(b.work.Bytes), streamsPerNode*w.memberCount)
	w.encodedBytes += sign * len(b.encoded)
	w.work.Bytes += int64(sign) * b.work.Bytes
	w.work.Records += int64(sign) * b.work.Records
}

// acquireWorker picks the least busy node that has not failed recently. A worker
// receives each body once and sends it with parity, so large bodies go to the side
// that has more nodes: the sources of a rebalance, or the targets of a decommission.
// A throttled walk spares the leader, which is the busiest node that clients wait for.
func (w *workerPool) acquireWorker(b *batch, leader clustermap.NodeID) clustermap.NodeID {
	clusterMap := w.view.GetMap()
	set := clusterMap.GetSet(w.source)
	if clusterMap.GetPool(set.Pool).State == clustermap.PoolDraining && b.work.Bytes >= largeBodyBytes*b.work.Records {
		set = clusterMap.GetSet(b.fence.Target)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	isThrottled := w.limiter.IsLimited()
	getState := func(node clustermap.NodeID) workerState {
		state := w.workers[node]
		if isThrottled && node == leader {
			state.activeCount++
		}
		return state
	}
	node := slices.MinFunc(set.Members, func(left, right clustermap.Member) int {
		l, r := getState(left.Node), getState(right.Node)
		return cmp.Or(cmp.Compare(max(0, l.penaltyEnd.Sub(now)), max(0, r.penaltyEnd.Sub(now))),
			cmp.Compare(l.activeCount, r.activeCount), cmp.Compare(l.totalCount, r.totalCount))
	}).Node
	state := w.workers[node]
	state.activeCount++
	state.totalCount++
	w.workers[node] = state
	return node
}

func (w *workerPool) releaseWorker(node clustermap.NodeID, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	state := w.workers[node]
	if state.activeCount--; errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrConnectionLost) {
		state.penaltyEnd = time.Now().Add(unreachablePenalty)
	} else if err != nil {
		state.penaltyEnd = time.Now().Add(workerPenalty)
	}
	w.workers[node] = state
}

// callWorker makes one attempt at a batch. If it succeeds, every record is either
// removed or in one of the returned spans.
func (p *pass) callWorker(b *batch) (failures []catalog.FailedSpan, err error) {
	node := p.workers.acquireWorker(b, p.config.Transport.GetNodeID())
	header := b.appendHeader(codec.AppendUint64([]byte{formatVersion}, p.id))
	reply, err := p.config.Transport.Call(p.ctx, node, rpc.ClassBulk, methodMoveBatch, header, b.encoded)
	p.workers.releaseWorker(node, err)
	if err != nil {
		return nil, fmt.Errorf("worker on %s: %w", cmp.Or(p.config.View.GetMap().GetNode(node), &clustermap.Node{Name: "a removed node"}).Name, err)
	}
	err = json.Unmarshal(reply, &failures)
	return failures, err
}
