package throttle

import (
	"context"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// A node's baseline is its last baselineWindowCount windows without a run.
const (
	baselineWindow      = 5 * time.Second
	baselineWindowCount = 3
)

// monitor records the latency of one node's S3 requests.
type monitor struct {
	mu              sync.Mutex
	recent          latencies
	baseline        []latencies
	total           histogram // of all operations, since the start
	lastRequestTime time.Time
}

// ObserveLatency records one S3 request.
func (s *Service) ObserveLatency(operation string, latency time.Duration) {
	index, now := getBucketIndex(latency), time.Now()
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	s.monitor.recent.getHistogram(operation)[index]++
	s.monitor.total[index]++
	s.monitor.lastRequestTime = now
}

// maintainBaseline turns the requests that arrive outside runs into the baseline.
func (s *Service) maintainBaseline(ctx context.Context) {
	ticker := time.NewTicker(baselineWindow)
	defer ticker.Stop()
	for hadRun, isWindowOver := false, false; ctx.Err() == nil; {
		changed := s.config.View.Changed()
		clusterMap := s.config.View.GetMap()
		if hasRun := clusterMap != nil && clusterMap.Run != nil; hasRun != hadRun || isWindowOver && !hasRun {
			s.monitor.endWindow(!hadRun)
			hadRun = hasRun
		}
		select {
		case <-ticker.C:
			isWindowOver = true
		case <-changed:
			isWindowOver = false
		case <-ctx.Done():
		}
	}
}

func (m *monitor) endWindow(isBaseline bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if isBaseline {
		m.baseline = append(m.baseline[max(0, len(m.baseline)+1-baselineWindowCount):], m.recent)
	}
	m.recent = latencies{}
}

// handleCollect returns the baseline, or returns and resets the recent latencies.
// The time since the last request follows.
func (m *monitor) handleCollect(_ context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	r.ExpectVersion("latency request", formatVersion)
	isBaseline := r.Bool()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	collected := latencies{}
	if isBaseline {
		for _, window := range m.baseline {
			collected.add(window)
		}
	} else {
		collected, m.recent = m.recent, collected
	}
	idleMilliseconds := min(time.Since(m.lastRequestTime), time.Hour).Milliseconds()
	return codec.AppendUvarint(collected.appendTo(nil), idleMilliseconds), nil
}
