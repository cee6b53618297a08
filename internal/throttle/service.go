// Package throttle paces the walk so that it takes the CPU time and the network capacity that
// clients leave. The time of each drive is divided by its own drive.Scheduler.
//
// Every node records the latency of its S3 requests. While a run is active, one
// node, the coordinator, sums these histograms, compares them with those from before
// the run, and raises or lowers one rate. Each source set asks it for its share.
// None of this is durable or needed for safety: if the coordinator fails, the sources
// keep their last rate and ask the next node.
package throttle

import (
	"context"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

const formatVersion = 1

const (
	methodCollect = rpc.MethodBaseMigration + 0x80 + iota
	methodGetRate
	methodGetTotal
)

// Config configures a Service.
type Config struct {
	Transport  *rpc.Transport
	View       clustermap.View
	Registerer prometheus.Registerer // may be nil
}

// Service is one node's part of the throttle.
type Service struct {
	config        Config
	monitor       monitor
	coordinator   coordinator
	sourceArrived chan struct{}
	waitSeconds   prometheus.Counter

	cancel context.CancelFunc
	loops  sync.WaitGroup
}

// New registers the package's handlers and starts recording.
func New(config Config) *Service {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{config: config, sourceArrived: make(chan struct{}, 1), cancel: cancel}
	s.monitor.recent = latencies{}
	s.coordinator.sources = map[clustermap.SetID]sourceState{}
	s.waitSeconds = promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "poolstore_migration_throttled_seconds_total",
		Help: "Time for which the throttle held the walks that this node leads.",
	})
	config.Transport.Handle(methodCollect, s.monitor.handleCollect)
	rpc.HandleJSON(config.Transport, methodGetRate, s.handleGetRate)
	rpc.HandleJSON(config.Transport, methodGetTotal, s.monitor.handleGetTotal)
	s.loops.Go(func() { s.maintainBaseline(ctx) })
	s.loops.Go(func() { s.runCoordinator(ctx) })
	return s
}

// Close stops the service's goroutines.
func (s *Service) Close() {
	s.cancel()
	s.loops.Wait()
}
