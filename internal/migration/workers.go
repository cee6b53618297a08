package migration

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// workerPenalty is how long a worker is avoided after a failure: a restart takes about that long.
	workerPenalty = 10 * time.Second
	// A worker counts as slow at minSlowness times the median's time per byte. Batches differ by less than that.
	minSlowness = 1.5
	// speedSampleLifetime gives a slow worker another batch, and so a new sample, once a minute.
	speedSampleLifetime = time.Minute
)

// workerPool chooses the node for each attempt of one walk.
type workerPool struct {
	mutex   sync.Mutex
	workers map[clustermap.NodeID]*workerState
}

type workerState struct {
	activeCount int
	totalCount  int
	penaltyEnd  time.Time
	// secondsPerByte is a moving average over the worker's streams, valid until sampleEnd.
	secondsPerByte float64
	sampleEnd      time.Time
}

func newWorkerPool() *workerPool {
	return &workerPool{workers: map[clustermap.NodeID]*workerState{}}
}

// callWorker runs call for the best node of the side that should do the work of a. A worker
// receives each body once and sends it with parity, so large bodies go to the side
// that has more nodes: the sources of a rebalance, or the targets of a decommission.
func (w *walk) callWorker(a *attempt, call func(clustermap.NodeID) error) error {
	if a.isRetry { // An empty import fails as the batch's would, without the cost of its copies.
		if _, err := w.config.Catalog.Import(a.ctx, a.task.Fence, nil); err != nil {
			return fmt.Errorf("import records: %w", err)
		}
	}
	clusterMap, size := w.config.View.GetMap(), a.task.size
	set := clusterMap.GetSet(w.set.ID())
	if clusterMap.GetPool(set.Pool).State == clustermap.PoolDraining &&
		size.work.Bytes >= largeBodyBytes*size.work.Records {
		set = clusterMap.GetSet(a.task.Target)
	}
	// A set's leader is the busiest node that clients wait for. That of a target is usually its first voter.
	var spared clustermap.NodeID
	if voters := clusterMap.GetVoters(set.ID); w.isThrottled() && set.ID != w.set.ID() && len(voters) > 0 {
		spared = voters[0].Node
	} else if w.isThrottled() {
		spared = w.config.Transport.GetNodeID()
	}
	node, startTime := w.workers.acquireWorker(w.config.Extents.ListResponsiveMembers(set), spared), time.Now()
	pauseCount := w.pauseCount.Load()
	err := call(node)
	var secondsPerByte float64
	if a.task.isStream && w.pauseCount.Load() == pauseCount &&
		size.work.Bytes >= minBatchBytes/2 && math.IsInf(w.limiter.GetRate(), 1) {
		secondsPerByte = time.Since(startTime).Seconds() / float64(size.work.Bytes)
	}
	w.workers.releaseWorker(node, secondsPerByte, err)
	if err != nil {
		w.config.Extents.ProbeMembers(set.ID)
		name := cmp.Or(clusterMap.GetNode(node), &clustermap.Node{Name: "a removed node"}).Name
		return fmt.Errorf("worker on %s: %w", name, err)
	}
	return nil
}

// acquireWorker picks, among the members that have not failed recently, the one that would finish first.
func (p *workerPool) acquireWorker(members []clustermap.Member, spared clustermap.NodeID) clustermap.NodeID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	var samples []float64
	for _, member := range members {
		state := p.workers[member.Node]
		if state == nil {
			p.workers[member.Node] = &workerState{}
		} else if now.Before(state.sampleEnd) {
			samples = append(samples, state.secondsPerByte)
		}
	}
	slices.Sort(samples)
	getLoad := func(node clustermap.NodeID) float64 {
		state := p.workers[node]
		load := float64(state.activeCount + 1)
		if node == spared {
			return math.Inf(1)
		}
		if now.Before(state.sampleEnd) && state.secondsPerByte >= minSlowness*samples[(len(samples)-1)/2] {
			load *= state.secondsPerByte / samples[(len(samples)-1)/2]
		}
		return load
	}
	node := slices.MinFunc(members, func(left, right clustermap.Member) int {
		l, r := p.workers[left.Node], p.workers[right.Node]
		return cmp.Or(cmp.Compare(max(0, l.penaltyEnd.Sub(now)), max(0, r.penaltyEnd.Sub(now))),
			cmp.Compare(getLoad(left.Node), getLoad(right.Node)), cmp.Compare(l.totalCount, r.totalCount))
	}).Node
	p.workers[node].activeCount++
	p.workers[node].totalCount++
	return node
}

// releaseWorker takes zero for secondsPerByte if the attempt's duration says nothing about the node.
func (p *workerPool) releaseWorker(node clustermap.NodeID, secondsPerByte float64, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state, now := p.workers[node], time.Now()
	state.activeCount--
	switch {
	case err != nil:
		state.penaltyEnd = now.Add(workerPenalty)
	case secondsPerByte > 0:
		if now.Before(state.sampleEnd) {
			secondsPerByte = (secondsPerByte + state.secondsPerByte) / 2
		}
		state.secondsPerByte, state.sampleEnd = secondsPerByte, now.Add(speedSampleLifetime)
	}
}
