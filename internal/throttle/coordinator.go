package throttle

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// stepInterval is the controller's period. Shorter steps would mostly measure single flushes and collections.
	stepInterval = 500 * time.Millisecond
	stepSeconds  = float64(stepInterval) / float64(time.Second)
	// collectTimeout leaves out a node that is down or very slow, within the step.
	collectTimeout = 300 * time.Millisecond
	// sourceTimeout is how long a source counts as active after its last request.
	sourceTimeout = time.Second
	// maxSampledNodes bounds the coordinator's connections in a large cluster.
	maxSampledNodes = 256
	// Sets on the same nodes share their CPU. So the controller, whose floor is per source,
	// counts at most one source for nodesPerSource nodes, but always minCountedSources.
	nodesPerSource    = 8
	minCountedSources = 4
	// evenShare is divided without regard to demand, so that no source starves.
	evenShare = 0.1
)

// coordinator runs the controller while any source asks this node for a rate.
type coordinator struct {
	mu                          sync.Mutex
	run                         clustermap.RunID
	controller                  *controller // nil while no source is active
	sources                     map[clustermap.SetID]sourceState
	streams                     *streamController
	spentCost, spentStreamBytes float64
	nodeCount                   int
}

type sourceState struct {
	lastSeen time.Time
	demand   Demand
}

func (c *coordinator) countSources() int {
	return min(len(c.sources), max(minCountedSources, c.nodeCount/nodesPerSource))
}

type rateRequest struct {
	Run                         clustermap.RunID
	Source                      clustermap.SetID
	SpentCost, SpentStreamBytes float64 // since the previous request
	Demand                      Demand
}

type rateReply struct {
	RateShare                 float64 // of a fixed rate
	AutomaticRate, StreamRate float64 // zero means unlimited
	TargetShares              map[clustermap.SetID]float64
	HasClients                bool
	// IsProvisional is set until the controller has its baseline.
	IsProvisional bool
}

// computeShare returns the fraction that source gets among those to which getWeight gives a weight.
func (c *coordinator) computeShare(source clustermap.SetID, getWeight func(Demand) float64) float64 {
	var total, count float64
	for id, state := range c.sources {
		if weight := getWeight(state.demand); weight > 0 || id == source {
			total, count = total+weight, count+1
		}
	}
	if total == 0 {
		return 1 / count
	}
	return evenShare/count + (1-evenShare)*getWeight(c.sources[source].demand)/total
}

func (d Demand) sumWeights() (sum float64) {
	for _, weight := range d {
		sum += weight
	}
	return sum
}

func (s *Service) handleGetRate(_ context.Context, _ clustermap.NodeID, request rateRequest) (rateReply, error) {
	c := &s.coordinator
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sources[request.Source] = sourceState{time.Now(), request.Demand}
	c.spentCost += request.SpentCost
	c.spentStreamBytes += request.SpentStreamBytes
	if request.Run > c.run {
		c.run, c.controller, c.nodeCount = request.Run, nil, len(listMembers(s.config.View.GetMap()))
	}
	reply := rateReply{
		RateShare: c.computeShare(request.Source, Demand.sumWeights), AutomaticRate: floorRate,
		TargetShares: map[clustermap.SetID]float64{},
	}
	for target := range request.Demand {
		reply.TargetShares[target] = c.computeShare(request.Source,
			func(demand Demand) float64 { return demand[target] })
	}
	reply.IsProvisional = c.controller == nil
	reply.HasClients = reply.IsProvisional || c.controller.hasClients()
	if reply.IsProvisional {
		select {
		case s.sourceArrived <- struct{}{}:
		default:
		}
	} else if reply.AutomaticRate = c.controller.getRate(c.countSources()); math.IsInf(reply.AutomaticRate, 1) {
		reply.AutomaticRate = 0
	}
	reply.AutomaticRate *= float64(c.countSources()) * reply.RateShare
	if !reply.IsProvisional && reply.HasClients && !math.IsInf(c.streams.rate, 1) {
		reply.StreamRate = max(c.streams.rate, float64(c.countSources())*floorRate) * reply.RateShare
	}
	return reply, nil
}

func (s *Service) runCoordinator(ctx context.Context) {
	for {
		select {
		case <-s.sourceArrived:
		case <-ctx.Done():
			return
		}
		baseline := s.collectLatencies(ctx, true)
		s.coordinator.setController(newControllerAfterIdleTime(baseline.latencies, baseline.idleTime))
		for previous := time.Now(); wait.Sleep(ctx, stepInterval) == nil; previous = time.Now() {
			recent := s.collectLatencies(ctx, false)
			if !s.coordinator.step(recent, time.Since(previous)) {
				break
			}
		}
	}
}

func (c *coordinator) setController(created *controller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.controller, c.streams = created, newStreamController()
}

// step advances the controller. It returns false when the controller's run is over.
func (c *coordinator) step(recent collection, elapsed time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.sources, func(_ clustermap.SetID, state sourceState) bool {
		return time.Since(state.lastSeen) > sourceTimeout
	})
	if len(c.sources) == 0 || c.controller == nil {
		c.controller = nil
		return false
	}
	c.controller.step(recent.latencies, c.spentCost/elapsed.Seconds(), c.countSources())
	c.streams.step(recent.roundTrips, c.spentStreamBytes/elapsed.Seconds(), c.controller.getBaselineP99())
	c.spentCost, c.spentStreamBytes = 0, 0
	return true
}

// collection is what the sampled nodes that answer in time have reported.
type collection struct {
	latencies  latencies
	idleTime   time.Duration // since the last request to any of them
	roundTrips []time.Duration
}

func (s *Service) collectLatencies(ctx context.Context, isBaseline bool) collection {
	type reply struct {
		data      []byte
		roundTrip time.Duration
	}
	nodes := selectSampledNodes(s.config.View.GetMap(), maxSampledNodes)
	replies, request := make(chan reply, len(nodes)), codec.AppendBool([]byte{formatVersion}, isBaseline)
	for _, node := range nodes {
		startTime := time.Now()
		s.config.Transport.CallAsync(node, rpc.ClassInteractive, methodCollect,
			func(data []byte, _ error) { replies <- reply{data, time.Since(startTime)} }, request)
	}
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	sum := collection{latencies: latencies{}, idleTime: time.Hour}
	for range nodes {
		select {
		case received := <-replies:
			r := codec.NewReader(received.data)
			sum.latencies.addEncoded(r)
			if idleMilliseconds := r.Size(); r.Finish() == nil {
				sum.idleTime = min(sum.idleTime, time.Duration(idleMilliseconds)*time.Millisecond)
				sum.roundTrips = append(sum.roundTrips, received.roundTrip)
			}
		case <-ctx.Done():
			return sum
		}
	}
	return sum
}

// selectSampledNodes returns at most limit member nodes, evenly spaced.
func selectSampledNodes(clusterMap *clustermap.Map, limit int) []clustermap.NodeID {
	nodes := listMembers(clusterMap)
	sampled := make([]clustermap.NodeID, min(len(nodes), limit))
	for index := range sampled {
		sampled[index] = nodes[index*len(nodes)/len(sampled)]
	}
	return sampled
}

// listMembers returns the nodes that are neither evicted nor retired, in ID order.
func listMembers(clusterMap *clustermap.Map) (members []clustermap.NodeID) {
	if clusterMap == nil {
		return nil
	}
	for _, node := range clusterMap.ListMemberNodes() {
		members = append(members, node.ID)
	}
	return members
}
