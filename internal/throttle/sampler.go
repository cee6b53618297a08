package throttle

import (
	"context"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// Sampler measures the latency of the whole cluster's S3 requests, for display. It
// does not affect the throttle, and it is not safe for concurrent use.
type Sampler struct {
	config   Config
	previous map[clustermap.NodeID]*histogram
}

// NewSampler returns a Sampler whose first sample is empty.
func NewSampler(config Config) *Sampler { return &Sampler{config: config} }

// monitor records the latency of one node's S3 requests.
type monitor struct {
	mu              sync.Mutex
	total           histogram // since the start
	lastRequestTime time.Time
}

// ObserveLatency records one S3 request.
func (s *Service) ObserveLatency(latency time.Duration) {
	s.config.Transport.GetLink().RecordClient()
	index, now := getBucketIndex(latency), time.Now()
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	s.monitor.total[index]++
	s.monitor.lastRequestTime = now
}

func (m *monitor) getIdleTime() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.lastRequestTime)
}

// handleGetTotal returns the latencies of all requests since the node started.
func (m *monitor) handleGetTotal(context.Context, clustermap.NodeID, struct{}) (histogram, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.total, nil
}

// TakeSample returns the number and the 99th percentile latency of the requests
// since the previous call, on the nodes that answered both times.
func (s *Sampler) TakeSample(ctx context.Context) (requestCount int64, p99 time.Duration) {
	nodes := listMembers(s.config.View.GetMap())
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	totals := make([]*histogram, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			totals[index], _ = rpc.CallJSON[*histogram](ctx, s.config.Transport, node, rpc.ClassInteractive,
				methodGetTotal, struct{}{})
		})
	}
	calls.Wait()
	var sum histogram
	current := map[clustermap.NodeID]*histogram{}
	for index, node := range nodes {
		total, previous := totals[index], s.previous[node]
		if current[node] = total; total == nil || previous == nil {
			continue
		}
		for bucket := range sum {
			sum[bucket] += max(0, total[bucket]-previous[bucket]) // negative after a restart
		}
	}
	s.previous = current
	return sum.countFrom(0), sum.getP99()
}
