package throttle

import (
	"context"
	"math"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// A run ends with its slowest set, and the logs of equal sets admit rates that differ by a factor of two. So a set with
// more work left than the others gets a part of their share of the clients' latency. See journal/steady-moves.md.
const (
	// maxPriority and its inverse bound the factor on a log's background work.
	maxPriority = 2
	// priorityExponent reaches those bounds when a set has a fifth more work, or a sixth less, than the mean.
	priorityExponent = 4
	// priorityInterval costs the coordinator of 125 sets 250 calls a second.
	priorityInterval = 500 * time.Millisecond
)

// FollowPriority passes the priority of set to apply, until ctx ends. It is 1 outside a run, and without a coordinator.
func (s *Service) FollowPriority(ctx context.Context, set clustermap.SetID, apply func(priority float64)) {
	defer apply(1)
	client := coordinatorClient{config: &s.config}
	for ctx.Err() == nil {
		changed := s.config.View.Changed()
		if m := s.config.View.GetMap(); m == nil || m.Run == nil {
			apply(1)
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		priority, err := callCoordinator[float64](ctx, &client, methodGetPriority, set)
		if err != nil {
			priority = 1
		}
		apply(priority)
		_ = wait.Sleep(ctx, priorityInterval) // The loop's condition sees the end of ctx.
	}
}

// handleGetPriority compares a source with the other sources, and a target with the other targets.
func (c *coordinator) handleGetPriority(_ context.Context, _ clustermap.NodeID, set clustermap.SetID) (float64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removeInactiveSources()
	sources, targets := Demand{}, Demand{}
	for source, state := range c.sources {
		for target, weight := range state.demand {
			sources[source] += weight
			targets[target] += weight
		}
	}
	ratio := max(sources.compareWithMean(set), targets.compareWithMean(set))
	if ratio == 0 {
		return 1, nil
	}
	return min(max(math.Pow(ratio, priorityExponent), 1.0/maxPriority), maxPriority), nil
}

// compareWithMean divides the weight of set by the mean. Each set counts by
// its weight in that, so that those with hardly any work do not make all others urgent.
func (d Demand) compareWithMean(set clustermap.SetID) float64 {
	if d[set] == 0 {
		return 0
	}
	var squareSum float64
	for _, weight := range d {
		squareSum += weight * weight
	}
	return d[set] * d.sumWeights() / squareSum
}
