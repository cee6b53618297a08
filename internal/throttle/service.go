// Package throttle applies the operator's throttle setting, and divides a fixed rate and each target's
// batches among the sources of a run. With the default setting, package admission limits the rate. This package
// then tells each set's log how urgent its part of the run is, and stops the run while the cluster is overloaded.
//
// Each source asks one node, the coordinator, for its shares. None of this is durable or needed for
// safety: if the coordinator fails, the sources keep their last shares and ask the next node.
package throttle

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

// The two numbers below these are those of removed methods.
const (
	methodGetTotal = rpc.MethodBaseMigration + 0x82 + iota
	methodGetShares
	methodGetPriority
	methodCheckOverload // from format version 6
)

const (
	// floorSampleInterval makes the counts of samples below durations in seconds.
	floorSampleInterval = time.Second
	// The floor is reported once it has led by floorReportSamples, so that a short overload is not.
	floorReportSamples = 15
)

// Config configures a Service.
type Config struct {
	Transport  *rpc.Transport
	View       settings.View
	Faults     *fault.Registry       // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Service is one node's part of the throttle.
type Service struct {
	config      Config
	monitor     monitor
	coordinator coordinator
	waitSeconds prometheus.Counter

	detector                     overloadDetector
	verdict                      verdictCache
	moveBudget, compactionBudget yieldBudget

	cancel context.CancelFunc
	loops  sync.WaitGroup
}

// New registers the package's handlers and starts to follow the setting.
func New(config Config) *Service {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{config: config, cancel: cancel}
	s.coordinator.sources = map[clustermap.SetID]sourceState{}
	s.waitSeconds = promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "poolstore_migration_throttled_seconds_total",
		Help: "Time for which a fixed throttle rate held the walks that this node leads.",
	})
	promauto.With(config.Registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "poolstore_migration_yielded_seconds_total",
		Help: "Time for which the clients' backlog held the walks that this node leads.",
	}, func() float64 { return s.GetMoveYieldTime().Seconds() })
	s.startOverloadControl(ctx)
	rpc.HandleJSON(config.Transport, methodCheckOverload, s.detector.handleCheckOverload)
	rpc.HandleJSON(config.Transport, methodGetShares, s.coordinator.handleGetShares)
	rpc.HandleJSON(config.Transport, methodGetPriority, s.coordinator.handleGetPriority)
	rpc.HandleJSON(config.Transport, methodGetTotal, s.monitor.handleGetTotal)
	s.loops.Go(func() { s.followSetting(ctx) })
	s.loops.Go(func() { s.reportFloor(ctx) })
	return s
}

// Close stops the service's goroutines.
func (s *Service) Close() {
	s.cancel()
	s.loops.Wait()
}

func (s *Service) followSetting(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.config.View.Changed()
		s.config.Transport.GetLink().SetMoveUnlimited(s.config.View.GetSettings().GetMigration().Throttle.Unlimited)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// reportFloor tells the operator when clients may notice background work.
func (s *Service) reportFloor(ctx context.Context) {
	for count := 0; wait.Sleep(ctx, floorSampleInterval) == nil; {
		resource := s.config.Transport.GetLink().GetResourceAtFloor()
		if resource == "" {
			if count = max(count-1, 0); count == 0 {
				s.config.Faults.ClearReport(fault.BackgroundAtFloor, "")
			}
		} else if count = min(count+1, floorReportSamples); count == floorReportSamples {
			s.config.Faults.SetReport(fault.Report{
				Kind: fault.BackgroundAtFloor, IsAdvice: true,
				Cause: fmt.Sprintf("its %s is congested although background work runs at its minimum rate, "+
					"so clients may notice that work", resource),
				Remedy: "Send the node fewer requests, or run `poolstore migration pause` if a move is active.",
			})
		}
	}
}
