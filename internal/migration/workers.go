package migration

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/peer"
	"github.com/poolstore/poolstore/internal/wait"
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
	mutex        sync.Mutex
	workers      map[clustermap.NodeID]*workerState
	failures     peer.Tracker[clustermap.NodeID]
	sourceCredit float64 // see chooseSourceSide
	// streams has the worker of each attempt that was acquired as a workerRequest.stream.
	streams       map[*attempt]clustermap.NodeID
	formerStreams []streamReport // of earlier leaders
}

// workerRequest holds the arguments of acquireWorker.
type workerRequest struct {
	members   []clustermap.Member
	isAvoided func(clustermap.NodeID) bool // may be nil
	// costs, from Transport.ComputeWorkCosts, multiply the members' loads.
	costs map[clustermap.NodeID]float64
	// walkCount walks share the members and see the same costs, so each active task of this one stands for walkCount.
	walkCount int
	// If stream is set, its worker must be copying fewer than streamLimit others.
	stream      *attempt
	streamLimit int
}

type workerState struct {
	activeCount int
	totalCount  int
	// secondsPerByte is a moving average over the worker's streams, valid until sampleEnd.
	secondsPerByte float64
	sampleEnd      time.Time
}

func newWorkerPool() *workerPool {
	return &workerPool{workers: map[clustermap.NodeID]*workerState{}, streams: map[*attempt]clustermap.NodeID{}}
}

// callWorker runs call for the best node to do the work of a.
func (w *walk) callWorker(a *attempt, call func(clustermap.NodeID) error) error {
	if a.isRetry { // An empty import fails as the batch's would, without the cost of its copies.
		if _, err := w.config.Catalog.Import(a.ctx, a.task.Fence, nil); err != nil {
			return fmt.Errorf("import records: %w", err)
		}
	}
	clusterMap, size := w.config.View.GetMap(), a.task.size
	set := clusterMap.GetSet(w.set.ID())
	if set == nil || clusterMap.GetSet(a.task.Target) == nil { // It is abandoned, so watchState ends the walk.
		return errOwnershipChanged
	}
	if !w.workers.chooseSourceSide(computeSourceShare(clusterMap, set.ID, a.task.Target)) {
		set = clusterMap.GetSet(a.task.Target)
	}
	node, err := w.waitForWorker(a, clusterMap, set)
	if err != nil {
		return err
	}
	startTime := time.Now()
	pauseCount, yieldTime := w.pauseCount.Load(), w.config.Throttle.GetMoveYieldTime()
	err = call(node)
	var secondsPerByte float64
	if a.task.isStream && !w.isPaced(a.task) && w.pauseCount.Load() == pauseCount && w.config.Throttle.GetMoveYieldTime() == yieldTime &&
		size.work.Bytes >= minBatchBytes/2 && math.IsInf(w.limiter.GetRate(), 1) {
		secondsPerByte = time.Since(startTime).Seconds() / float64(size.work.Bytes)
	}
	w.workers.releaseWorker(a, node, secondsPerByte, err)
	if err != nil {
		w.config.Extents.ProbeMembers(set.ID)
		name := cmp.Or(clusterMap.GetNode(node), &clustermap.Node{Name: "a removed node"}).Name
		return fmt.Errorf("worker on %s: %w", name, err)
	}
	return nil
}

// waitForWorker acquires a member of set. With clients, a stream takes up to half a minute. It then waits here until
// the best member has a free slot, and not on that member, which would keep it while the others become idle.
func (w *walk) waitForWorker(a *attempt, clusterMap *clustermap.Map, set *clustermap.Set) (clustermap.NodeID, error) {
	request := workerRequest{walkCount: len(clusterMap.ListPoolSets(clusterMap.GetSetPool(set.ID).ID))}
	if w.isThrottled() { // Leaders are the busiest nodes that clients wait for.
		request.isAvoided = w.selectAvoidedNodes(clusterMap, set)
	}
	if a.task.isStream && w.hasClients() && !w.isPaced(a.task) {
		request.stream, request.streamLimit = a, countStreamsPerNode(w.config.DriveCount)
		defer w.tasks.recordRequest(a, 0)()
		a.task.target.workerTurn <- struct{}{} // Its holder returns when the walk ends.
		defer func() { <-a.task.target.workerTurn }()
	}
	w.config.Extents.ProbeMembers(set.ID) // The replies tell the next choice which nodes are slow.
	for {
		// The walks of sets on the same nodes would otherwise all choose the same workers.
		members := slices.Clone(w.config.Extents.ListResponsiveMembers(set))
		rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		request.members, request.costs = members, w.config.Transport.ComputeWorkCosts(members)
		if node, isAcquired := w.workers.acquireWorker(request); isAcquired {
			return node, nil
		}
		if err := wait.Sleep(a.ctx, admissionInterval); err != nil {
			return 0, err
		}
	}
}

// selectAvoidedNodes returns a test for the nodes that lead any set. If those are most of
// set, the others could not do all the work, and it returns a test for the leader of set.
func (s *Service) selectAvoidedNodes(clusterMap *clustermap.Map, set *clustermap.Set) func(clustermap.NodeID) bool {
	leaderCount := 0
	for _, member := range set.Members {
		if s.leaders.IsLeaderNode(clusterMap, member.Node) {
			leaderCount++
		}
	}
	if leader := clusterMap.GetPreferredLeader(set.ID).Node; 2*leaderCount > len(set.Members) {
		return func(node clustermap.NodeID) bool { return node == leader }
	}
	return func(node clustermap.NodeID) bool { return s.leaders.IsLeaderNode(clusterMap, node) }
}

// computeSourceShare returns the share of the tasks whose workers should be nodes of source.
//
// For each byte, the sources send 1, and the targets receive it with its parity. A worker adds the opposite:
// it receives 1 and sends the parity too. The share balances what a source sends with what a target receives.
// The worker of a batch in key order sends about as much for a small version, because every voter gets its record.
func computeSourceShare(clusterMap *clustermap.Map, source, target clustermap.SetID) float64 {
	sourcePool, targetPool := clusterMap.GetSetPool(source), clusterMap.GetSetPool(target)
	if sourcePool.State != clustermap.PoolDraining {
		return 1 // a rebalance is limited by its few targets
	}
	var sourceLinks, targetLinks float64
	for _, node := range clusterMap.ListMemberNodes() {
		if node.Pool == sourcePool.ID {
			sourceLinks++
		} else if clusterMap.GetPool(node.Pool).AcceptsSlots() {
			targetLinks++
		}
	}
	coded := 1 + float64(targetPool.ParityShards)/float64(targetPool.DataShards)
	// This solves (1 + share*coded) / sourceLinks = (coded + 1 - share) / targetLinks.
	return min(max(((coded+1)*sourceLinks-targetLinks)/(coded*targetLinks+sourceLinks), 0), 1)
}

// chooseSourceSide returns true for sourceShare of its calls, evenly spaced.
func (p *workerPool) chooseSourceSide(sourceShare float64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sourceCredit += sourceShare; p.sourceCredit < 0.5 {
		return false
	}
	p.sourceCredit--
	return true
}

// acquireWorker picks, among the members that have not failed recently, the one that would finish first.
// It acquires none if that member has reached request.streamLimit.
func (p *workerPool) acquireWorker(request workerRequest) (node clustermap.NodeID, isAcquired bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	var samples []float64
	for _, member := range request.members {
		state := p.workers[member.Node]
		if state == nil {
			p.workers[member.Node] = &workerState{}
		} else if now.Before(state.sampleEnd) {
			samples = append(samples, state.secondsPerByte)
		}
	}
	slices.Sort(samples)
	// A stream that has verified its copies only waits for the logs and the archive, and is no load.
	copyingCounts, loadChanges := map[clustermap.NodeID]int{}, map[clustermap.NodeID]int{}
	for a, node := range p.streams {
		if a.hasCopied.Load() {
			loadChanges[node]--
		} else {
			copyingCounts[node]++
		}
	}
	for _, stream := range p.formerStreams {
		if stream.IsCopying {
			copyingCounts[stream.Worker]++
			loadChanges[stream.Worker]++
		}
	}
	isFull := func(node clustermap.NodeID) bool {
		return request.stream != nil && copyingCounts[node] >= request.streamLimit
	}
	getPenalty := func(node clustermap.NodeID) time.Duration {
		penalty := p.failures.GetRemainingPenalty(node, now)
		if penalty > 0 && isFull(node) { // After a failure of all members, the first to fail does not hold up every stream.
			return penalty + workerPenalty
		}
		return penalty
	}
	getLoad := func(node clustermap.NodeID) float64 {
		state := p.workers[node]
		load := float64(request.walkCount*(state.activeCount+loadChanges[node])+1) * max(request.costs[node], 1)
		if request.isAvoided != nil && request.isAvoided(node) {
			return math.Inf(1)
		}
		if now.Before(state.sampleEnd) && state.secondsPerByte >= minSlowness*samples[(len(samples)-1)/2] {
			load *= state.secondsPerByte / samples[(len(samples)-1)/2]
		}
		return load
	}
	node = slices.MinFunc(request.members, func(left, right clustermap.Member) int {
		l, r := p.workers[left.Node], p.workers[right.Node]
		return cmp.Or(cmp.Compare(getPenalty(left.Node), getPenalty(right.Node)),
			cmp.Compare(getLoad(left.Node), getLoad(right.Node)), cmp.Compare(l.totalCount, r.totalCount))
	}).Node
	if isFull(node) {
		return 0, false
	} else if request.stream != nil {
		p.streams[request.stream] = node
	}
	p.workers[node].activeCount++
	p.workers[node].totalCount++
	return node, true
}

func (p *workerPool) setFormerStreams(streams []streamReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.formerStreams = streams
}

func (p *workerPool) getFormerStreams() []streamReport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.formerStreams
}

// countFormerStreams returns how many streams of earlier leaders still copy to target.
func (p *workerPool) countFormerStreams(target clustermap.SetID) (count int) {
	for _, stream := range p.getFormerStreams() {
		if stream.IsCopying && stream.Target == target {
			count++
		}
	}
	return count
}

// releaseWorker takes zero for secondsPerByte if the attempt's duration says nothing about the node.
func (p *workerPool) releaseWorker(a *attempt, node clustermap.NodeID, secondsPerByte float64, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state, now := p.workers[node], time.Now()
	state.activeCount--
	delete(p.streams, a)
	switch {
	case err != nil:
		p.failures.RecordFailure(node, workerPenalty)
	case secondsPerByte > 0:
		if now.Before(state.sampleEnd) {
			secondsPerByte = (secondsPerByte + state.secondsPerByte) / 2
		}
		state.secondsPerByte, state.sampleEnd = secondsPerByte, now.Add(speedSampleLifetime)
	}
}
