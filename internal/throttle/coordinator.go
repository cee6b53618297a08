package throttle

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// sourceTimeout is how long a source counts as active after its last request.
	sourceTimeout = 5 * renewInterval
	// evenShare is divided without regard to demand, so that no source starves.
	evenShare = 0.1
	// A caller returns to the first candidate for coordinator after failbackDelay.
	failbackDelay = 30 * time.Second
)

// coordinator holds the demand of the sources that ask this node for their shares.
type coordinator struct {
	mu      sync.Mutex
	sources map[clustermap.SetID]sourceState
}

type sourceState struct {
	lastSeen time.Time
	demand   Demand
}

type sharesRequest struct {
	Source clustermap.SetID `json:"Source"`
	Demand Demand           `json:"Demand"`
}

type shares struct {
	RateShare    float64                      `json:"RateShare"` // of a fixed rate
	TargetShares map[clustermap.SetID]float64 `json:"TargetShares"`
}

// computeShare returns the fraction that source gets among those to which getWeight gives a weight.
func (c *coordinator) computeShare(source clustermap.SetID, getWeight func(Demand) float64) float64 {
	var total, count float64
	for id, state := range c.sources {
		if weight := getWeight(state.demand); weight > 0 || id == source {
			total, count = total+weight, count+1
		}
	}
	return divideByWeight(getWeight(c.sources[source].demand), total, count)
}

// divideByWeight returns the share of one of count weights whose sum is total.
func divideByWeight(weight, total, count float64) float64 {
	if total == 0 {
		return 1 / max(count, 1)
	}
	return evenShare/count + (1-evenShare)*weight/total
}

// ComputeShare returns the fraction of the source's capacity that target gets.
func (d Demand) ComputeShare(target clustermap.SetID) float64 {
	return divideByWeight(d[target], d.sumWeights(), float64(len(d)))
}

func (d Demand) sumWeights() (sum float64) {
	for _, weight := range d {
		sum += weight
	}
	return sum
}

func (c *coordinator) removeInactiveSources() {
	maps.DeleteFunc(c.sources, func(_ clustermap.SetID, state sourceState) bool {
		return time.Since(state.lastSeen) > sourceTimeout
	})
}

func (c *coordinator) handleGetShares(_ context.Context, _ clustermap.NodeID, request sharesRequest) (shares, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeInactiveSources()
	c.sources[request.Source] = sourceState{time.Now(), request.Demand}
	reply := shares{c.computeShare(request.Source, Demand.sumWeights), map[clustermap.SetID]float64{}}
	for target := range request.Demand {
		reply.TargetShares[target] = c.computeShare(request.Source,
			func(demand Demand) float64 { return demand[target] })
	}
	return reply, nil
}

// coordinatorClient finds the coordinator: the newest member node that answers.
type coordinatorClient struct {
	config       *Config
	candidate    int
	failbackTime time.Time
}

func callCoordinator[Reply any](ctx context.Context, c *coordinatorClient, method rpc.Method, request any) (Reply, error) {
	if time.Now().After(c.failbackTime) {
		c.candidate = 0
	}
	nodes := listMembers(c.config.View.GetMap())
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	reply, err := rpc.CallJSON[Reply](ctx, c.config.Transport, nodes[len(nodes)-1-c.candidate%len(nodes)],
		rpc.ClassInteractive, method, request)
	if err != nil {
		c.candidate, c.failbackTime = c.candidate+1, time.Now().Add(failbackDelay)
	}
	return reply, err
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
