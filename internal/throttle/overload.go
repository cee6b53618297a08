package throttle

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// The floors of the gates would keep a cluster overloaded whose clients need nearly all of it. So each gateway reports
// its clients' backlog to the coordinator, and moves and compaction stop while the sum shows that the cluster is
// overloaded. See journal/bugs/bug-move-overload.md.
const (
	// A gateway's pressure is the median of pressureSampleCount samples, so a flush or a collection does not count.
	pressureSampleInterval = 100 * time.Millisecond
	pressureSampleCount    = 5
	// idleSampleInterval applies to a gateway without clients.
	idleSampleInterval = time.Second
	// minReportedPressure keeps the gateways of a healthy cluster silent.
	minReportedPressure = 0.5
	// maxGatewayPressure keeps a starved or abused gateway from deciding for more than so many nodes.
	maxGatewayPressure = 16
	// The gateways together report at most once in reportSpacing, and each at most once in overloadPollInterval.
	reportSpacing        = time.Millisecond
	overloadPollInterval = 200 * time.Millisecond
	// A report or a verdict is valid for verdictLifetime beyond the time at which the next one is due.
	verdictLifetime = 2 * renewTimeout

	// maxYieldDuration lets the clients recover from a burst. It is below every timeout of a walk.
	maxYieldDuration = 15 * time.Second
	// minRunDuration is how long work runs after it has yielded as long as it may.
	minRunDuration = time.Second
	// minCompactionRunShare is higher than a move's, because the clients that overload a cluster also create its garbage.
	minCompactionRunShare = 0.5
	// yieldCheckInterval bounds the time in which yielding work notices a new verdict.
	yieldCheckInterval = 50 * time.Millisecond
)

type overloadRequest struct {
	// Pressure is nil if the caller only asks for the verdict.
	Pressure *float64 `json:"Pressure,omitempty"`
}

type pressureReport struct {
	pressure float64
	time     time.Time
}

// overloadDetector is the coordinator's view of the gateways.
type overloadDetector struct {
	countMembers func() int

	mutex   sync.Mutex
	reports map[clustermap.NodeID]pressureReport
	// The verdict is computed once in yieldCheckInterval, since it reads all reports.
	verdictTime  time.Time
	isOverloaded bool
}

func getReportInterval(memberCount int) time.Duration {
	return max(overloadPollInterval, time.Duration(memberCount)*reportSpacing)
}

// handleCheckOverload reports whether the gateways' backlog keeps all nodes of the cluster busy.
func (d *overloadDetector) handleCheckOverload(_ context.Context, node clustermap.NodeID, request overloadRequest) (bool, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if request.Pressure != nil {
		d.reports[node] = pressureReport{min(max(*request.Pressure, 0), maxGatewayPressure), now}
	}
	if now.Sub(d.verdictTime) >= yieldCheckInterval {
		memberCount, pressureSum := d.countMembers(), 0.0
		maps.DeleteFunc(d.reports, func(_ clustermap.NodeID, report pressureReport) bool {
			return now.Sub(report.time) > getReportInterval(memberCount)+verdictLifetime
		})
		for _, report := range d.reports {
			pressureSum += report.pressure
		}
		d.verdictTime, d.isOverloaded = now, pressureSum >= float64(max(memberCount, 1))
	}
	return d.isOverloaded, nil
}

// checkOverload returns false without a coordinator, and while a node may lack the method.
func (s *Service) checkOverload(ctx context.Context, client *coordinatorClient, request overloadRequest) bool {
	if m := s.config.View.GetMap(); m == nil || m.GetFormatVersion() < clustermap.FormatVersion6 {
		return false
	}
	isOverloaded, err := callCoordinator[bool](ctx, client, methodCheckOverload, request)
	return err == nil && isOverloaded
}

func (s *Service) countMembers() int { return len(listMembers(s.config.View.GetMap())) }

// reportPressure tells the coordinator of this gateway's backlog, and of its end.
func (s *Service) reportPressure(ctx context.Context) {
	link, client := s.config.Transport.GetLink(), coordinatorClient{config: &s.config}
	samples, nextReportTime, isReported := make([]float64, pressureSampleCount), time.Time{}, false
	for interval := idleSampleInterval; wait.Sleep(ctx, interval) == nil; {
		samples = append(samples[1:], link.MeasurePressure())
		sorted := slices.Sorted(slices.Values(samples))
		if interval = idleSampleInterval; link.HasClients() || slices.Max(samples) > 0 {
			interval = pressureSampleInterval
		}
		pressure := sorted[pressureSampleCount/2]
		if pressure < minReportedPressure {
			pressure = 0
		}
		if pressure > 0 && !time.Now().Before(nextReportTime) || pressure == 0 && isReported {
			if isReported = pressure > 0; isReported {
				nextReportTime = time.Now().Add(getReportInterval(s.countMembers()))
			}
			s.checkOverload(ctx, &client, overloadRequest{&pressure})
		}
	}
}

// verdictCache holds the coordinator's last verdict. It asks only while work uses it.
type verdictCache struct {
	// fetchVerdict never runs twice at a time.
	fetchVerdict func() bool

	mutex        sync.Mutex
	isOverloaded bool
	replyTime    time.Time
	fetched      chan struct{} // nil unless fetchVerdict runs
}

// getVerdict waits for the coordinator only if the last verdict has expired.
func (c *verdictCache) getVerdict(ctx context.Context) (isOverloaded bool) {
	c.mutex.Lock()
	age := time.Since(c.replyTime)
	if age >= overloadPollInterval && c.fetched == nil {
		c.fetched = make(chan struct{})
		go c.refreshVerdict()
	}
	isOverloaded, fetched := c.isOverloaded, c.fetched
	c.mutex.Unlock()
	if age < overloadPollInterval+verdictLifetime {
		return isOverloaded
	}
	select {
	case <-fetched:
		return c.getVerdict(ctx)
	case <-ctx.Done():
		return false
	}
}

func (c *verdictCache) refreshVerdict() {
	isOverloaded := c.fetchVerdict()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.fetched)
	c.isOverloaded, c.replyTime, c.fetched = isOverloaded, time.Now(), nil
}

// yieldBudget bounds the time for which one kind of work yields: to maxYieldDuration
// at once, and so that the work runs for minRunShare of the time in the long term.
type yieldBudget struct {
	minRunShare float64

	mutex      sync.Mutex
	debt       time.Duration // the time yielded, less what running has earned
	totalTime  time.Duration // yielded
	updateTime time.Time
	runEndTime time.Time // of the last minRunDuration
	isYielding bool
}

// decideYield reports whether the work must wait for another yieldCheckInterval.
func (b *yieldBudget) decideYield(isOverloaded bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	runTime := min(now.Sub(b.updateTime), time.Hour)
	if b.isYielding {
		yieldTime := min(runTime, verdictLifetime) // After that, every waiter has been cancelled.
		b.debt, b.totalTime, runTime = b.debt+yieldTime, b.totalTime+yieldTime, runTime-yieldTime
	}
	b.debt = max(b.debt-time.Duration(float64(runTime)*(1/b.minRunShare-1)), 0)
	if b.debt >= maxYieldDuration && !now.Before(b.runEndTime) {
		b.runEndTime = now.Add(minRunDuration)
	}
	b.updateTime, b.isYielding = now, isOverloaded && !now.Before(b.runEndTime)
	return b.isYielding
}

func (b *yieldBudget) getTotalTime() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.totalTime
}

// yieldWhile returns when isOverloaded is false, or the budget is spent.
func (b *yieldBudget) yieldWhile(ctx context.Context, isOverloaded func() bool) error {
	for b.decideYield(isOverloaded()) {
		if err := wait.Sleep(ctx, yieldCheckInterval); err != nil {
			return err
		}
	}
	return nil
}

// YieldMove precedes each step of a move. It blocks while the cluster is overloaded, for at most maxYieldDuration.
func (s *Service) YieldMove(ctx context.Context) error {
	return s.moveBudget.yieldWhile(ctx, func() bool {
		return !s.config.View.GetSettings().GetMigration().Throttle.Unlimited && s.verdict.getVerdict(ctx)
	})
}

// YieldCompaction is YieldMove for a compaction that nothing waits for.
func (s *Service) YieldCompaction(ctx context.Context) error {
	return s.compactionBudget.yieldWhile(ctx, func() bool { return s.verdict.getVerdict(ctx) })
}

// GetMoveYieldTime returns the total time in which YieldMove has blocked.
func (s *Service) GetMoveYieldTime() time.Duration { return s.moveBudget.getTotalTime() }

// startOverloadControl runs until ctx ends.
func (s *Service) startOverloadControl(ctx context.Context) {
	s.detector.countMembers, s.detector.reports = s.countMembers, map[clustermap.NodeID]pressureReport{}
	client := coordinatorClient{config: &s.config}
	s.verdict.fetchVerdict = func() bool { return s.checkOverload(ctx, &client, overloadRequest{}) }
	s.moveBudget.minRunShare, s.compactionBudget.minRunShare = admission.ClassMove.GetShare(), minCompactionRunShare
	s.config.Transport.GetLink().AddUsageMeter(admission.ResourceBacklog, 0, s.GetMoveYieldTime)
	s.loops.Go(func() { s.reportPressure(ctx) })
}
