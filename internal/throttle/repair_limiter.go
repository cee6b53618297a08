package throttle

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// repairBurstBytes lets a few small repairs pass without a delay.
	repairBurstBytes = 4 << 20
	// maxRepairSampledNodes is small because every set may be repairing at once.
	maxRepairSampledNodes = 24
	// maxRepairIdleSteps without repair work end the sampling.
	maxRepairIdleSteps = 20
)

// RepairLimiter paces the rebuilds of one set, in bytes per drive. It has a controller
// of its own, so neither a run nor the operator's throttle setting slows a repair down.
type RepairLimiter struct {
	config     Config
	limiter    *rate.Limiter
	spentBytes atomic.Int64
	hasWaited  chan struct{}
}

// NewRepairLimiter returns a RepairLimiter that allows floorRate until Run adjusts it.
func NewRepairLimiter(config Config) *RepairLimiter {
	return &RepairLimiter{config: config, limiter: rate.NewLimiter(floorRate, repairBurstBytes), hasWaited: make(chan struct{}, 1)}
}

// Wait returns when the rate allows for shardBytes.
func (l *RepairLimiter) Wait(ctx context.Context, shardBytes int64) error {
	if l.spentBytes.Add(shardBytes); l.limiter.Tokens() < float64(shardBytes) {
		select {
		case l.hasWaited <- struct{}{}:
		default:
		}
	}
	return l.limiter.WaitN(ctx, int(min(shardBytes, repairBurstBytes)))
}

// Run adjusts the rate until ctx ends. It samples the clients' latency only while repairs need more than the floor.
func (l *RepairLimiter) Run(ctx context.Context) {
	for {
		select {
		case <-l.hasWaited:
			l.followLatency(ctx)
			l.limiter.SetLimit(floorRate)
		case <-ctx.Done():
			return
		}
	}
}

func (l *RepairLimiter) followLatency(ctx context.Context) {
	sampler, control := NewSampler(l.config), newController(latencies{})
	sampler.collectIncrease(ctx, selectSampledNodes(l.config.View.GetMap(), maxRepairSampledNodes), collectTimeout)
	l.spentBytes.Store(0)
	for idleStepCount, previous := 0, time.Now(); idleStepCount < maxRepairIdleSteps && wait.Sleep(ctx, stepInterval) == nil; previous = time.Now() {
		clusterMap := l.config.View.GetMap()
		nodes := selectSampledNodes(clusterMap, maxRepairSampledNodes)
		recent := latencies{"all": sampler.collectIncrease(ctx, nodes, collectTimeout)}
		spentBytes := l.spentBytes.Swap(0)
		if idleStepCount++; spentBytes > 0 {
			idleStepCount = 0
		}
		// The floor grows with the request rate, of which this set has only its share.
		shareCount := max(1, len(clusterMap.ListLiveSets())*len(nodes)/max(1, len(listMembers(clusterMap))))
		control.step(recent, float64(spentBytes)*float64(shareCount)/time.Since(previous).Seconds(), shareCount)
		l.limiter.SetLimit(rate.Limit(min(control.getRate(shareCount), math.MaxFloat64)))
	}
}
