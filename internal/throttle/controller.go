package throttle

import (
	"math"
	"time"
)

const (
	// The controller holds the share of requests that exceed their operation's
	// baseline p99 by toleranceBuckets (14% to 19%) at tailFraction.
	tailFraction     = 0.01
	toleranceBuckets = 4
	// baselineDeviations of the baseline's sampling error are allowed on top. It does not average out, and
	// at a few hundred requests a second it would hold the rate at its floor.
	baselineDeviations = 1.5
	// A small sample decides early if its slow requests exceed the allowed ones by sampleDeviations.
	sampleDeviations = 3

	// floorRate is the cost per second that each source set may always spend.
	floorRate = 16 << 20
	// The walk may also always spend floorCostPerRequest for each client request. Moving
	// a version takes about a seventh of the CPU time of a request, so this adds a tenth
	// to the clients' load, and a busy cluster's own noise cannot hold the walk back.
	floorCostPerRequest = 6 << 10
	// A decision multiplies the rate by e^(gain*(1-pressure)), at least by minFactor. The
	// rate is therefore steady when the mean pressure is 1, however bursty the tail is.
	gain            = 0.12
	minFactor       = 0.7
	maxGainSteps    = 3
	slowStartFactor = 1.6
	// maxHeadroom keeps the rate from growing while something else limits the walk.
	maxHeadroom = 2

	// There are no clients after idleGapFactor times their mean gap without a request, within these limits.
	idleSteps     = 2
	maxIdleSteps  = 20
	idleGapFactor = 5
	// minBaselineRequests is the least sample that gives an operation a baseline.
	minBaselineRequests = 50
	// minSampleRequests hold ten slow ones. A smaller sample grows over several steps, unless it
	// is clearly too slow. An operation that has as many counts by itself.
	minSampleRequests = 1000
	// A calibration measures a new baseline at floorRate. It recurs because the
	// clients' load changes, and comes early if the floor does not restore the latency.
	calibrationSteps         = 10
	calibrationIntervalSteps = 600
	maxStepsAtFloor          = 60
	// Near floorRate a calibration costs the walk almost nothing, so it comes sooner. So does the first:
	// the operations that read a slot's sources are slower in a run, at any rate.
	maxStepsNearFloorRate = 8
	// minCalibrationRate gives a calibration enough requests for a baseline of four operations.
	minCalibrationRate = 4 * minBaselineRequests / (calibrationSteps * stepSeconds)
	// minSlowStartRate fills a sample in each step. Fewer requests than that cannot guide a slow
	// start, and they leave the CPUs idle, so the walk begins without a limit.
	minSlowStartRate = minSampleRequests / stepSeconds
)

// controller computes the rate of the whole walk from client latency. It performs no I/O.
type controller struct {
	baseline    latencies
	calibration latencies // non-nil during a calibration
	sample      latencies // since the last decision
	rate        float64   // zero before the first decision of a slow start; may be +Inf
	spentRate   float64   // smoothed
	requestRate float64   // of clients, smoothed over the steps that had any
	isSlowStart bool
	// hasOwnBaseline is false while the baseline is the one from before the run.
	hasOwnBaseline bool

	stepCount       int // since the baseline or the calibration began
	sampleStepCount int
	idleStepCount   int
	floorStepCount  int
}

// newController starts from the latencies measured before the run, which may be empty.
func newController(baseline latencies) *controller {
	c := &controller{baseline: baseline, sample: latencies{}, isSlowStart: true}
	c.requestRate = float64(baseline.countRequests()) / (baselineWindowCount * baselineWindow).Seconds()
	if c.requestRate < minSlowStartRate {
		c.rate = math.Inf(1)
	}
	if !c.hasBaseline() {
		c.stepCount = calibrationIntervalSteps
	}
	return c
}

// newControllerAfterIdleTime discards the baseline of a load that ended before the run, which must not delay its start.
func newControllerAfterIdleTime(baseline latencies, idleTime time.Duration) *controller {
	c := newController(baseline)
	c.idleStepCount = int(idleTime / stepInterval)
	if !c.hasClients() {
		return newController(latencies{})
	}
	return c
}

func (c *controller) hasBaseline() bool {
	for _, h := range c.baseline {
		if h.countFrom(0) >= minBaselineRequests {
			return true
		}
	}
	return false
}

// getBaselineP99 returns the p99 of the baseline's operations that need no drive, taken together.
func (c *controller) getBaselineP99() time.Duration {
	sum := latencies{}
	for _, h := range c.baseline.withoutDriveOperations() {
		sum.add(latencies{"": h})
	}
	return sum.getHistogram("").getP99()
}

func (c *controller) hasClients() bool {
	gapSteps := 1 / (c.requestRate * stepSeconds)
	return c.requestRate > 0 && float64(c.idleStepCount) < min(max(idleGapFactor*gapSteps, idleSteps), maxIdleSteps)
}

// getRate returns the cost per second that each of sourceCount sets may spend.
func (c *controller) getRate(sourceCount int) float64 {
	switch floor := c.getFloor(sourceCount); {
	case !c.hasClients():
		return math.Inf(1)
	case c.calibration != nil:
		return floorRate
	case c.rate == 0:
		return max(4*floorRate, floor)
	default:
		return max(c.rate/float64(sourceCount), floor)
	}
}

func (c *controller) getFloor(sourceCount int) float64 {
	return max(floorRate, floorCostPerRequest*c.requestRate/float64(sourceCount))
}

// step takes the latencies and the cost per second of the last interval.
func (c *controller) step(recent latencies, spentRate float64, sourceCount int) {
	c.spentRate = max(spentRate, (3*c.spentRate+spentRate)/4)
	if recent.countRequests() == 0 {
		c.idleStepCount++
		return
	}
	requestRate := float64(recent.countRequests()) / stepSeconds
	if c.hasClients() {
		requestRate = (c.requestRate + requestRate/float64(c.idleStepCount+1)) / 2
	}
	c.requestRate, c.idleStepCount = requestRate, 0
	c.stepCount++
	if math.IsInf(c.rate, 1) && c.requestRate >= minSlowStartRate {
		c.rate, c.isSlowStart = 0, true
	}
	switch {
	case c.calibration != nil:
		c.continueCalibration(recent, sourceCount)
	case c.requestRate >= minCalibrationRate && (c.stepCount > calibrationIntervalSteps || c.isHeldAtFloor(sourceCount)):
		c.calibration, c.sample, c.stepCount, c.floorStepCount = latencies{}, latencies{}, 0, 0
	default:
		c.sample.add(recent)
		c.sampleStepCount++
		tail := c.countTail(c.sample.withoutDriveOperations())
		if tail.isClearlyTooSlow() || c.sample.countRequests() >= minSampleRequests {
			c.adjustRate(tail.getPressure(), sourceCount)
			c.sample, c.sampleStepCount = latencies{}, 0
		}
		c.floorStepCount++
		if c.getRate(sourceCount) > 1.2*c.getFloor(sourceCount) {
			c.floorStepCount = 0
		}
	}
}

func (c *controller) isHeldAtFloor(sourceCount int) bool {
	return c.floorStepCount > maxStepsAtFloor ||
		c.floorStepCount > maxStepsNearFloorRate && (!c.hasOwnBaseline || c.isNearFloorRate(sourceCount))
}

func (c *controller) isNearFloorRate(sourceCount int) bool {
	return c.getFloor(sourceCount) < 1.5*floorRate
}

func (c *controller) continueCalibration(recent latencies, sourceCount int) {
	if c.stepCount > 1 { // the first interval includes work admitted at the previous rate
		c.calibration.add(recent)
	}
	if c.stepCount < calibrationSteps {
		return
	}
	// A PUT needs no source, so the first calibration of a busy cluster must not excuse its latency.
	if put := c.baseline["PutObject"]; put != nil && !c.hasOwnBaseline && !c.isNearFloorRate(sourceCount) {
		c.calibration["PutObject"] = put
	}
	c.baseline, c.calibration, c.hasOwnBaseline = c.calibration, nil, true
	c.isSlowStart = c.rate <= 1.2*c.getFloor(sourceCount)*float64(sourceCount)
}

func (c *controller) adjustRate(pressure float64, sourceCount int) {
	// A sample of several steps makes up for their decisions.
	factor := max(math.Exp(gain*float64(min(c.sampleStepCount, maxGainSteps))*(1-pressure)), minFactor)
	c.isSlowStart = c.isSlowStart && pressure < 1
	if c.isSlowStart {
		factor = slowStartFactor
	}
	c.rate = c.getRate(sourceCount) * float64(sourceCount)
	if factor < 1 && math.IsInf(c.rate, 1) {
		c.rate = c.spentRate
	}
	if factor < 1 || c.rate < maxHeadroom*c.spentRate {
		c.rate = max(c.rate*factor, c.getFloor(sourceCount)*float64(sourceCount))
	}
}

// tailCount compares the slow requests of a sample with those that the baseline allows.
type tailCount struct{ slow, allowed float64 }

func (t tailCount) getPressure() float64 { return t.slow / max(t.allowed, tailFraction) }

// isClearlyTooSlow adds one, because the tail of a very small count is longer than a normal distribution's.
func (t tailCount) isClearlyTooSlow() bool {
	return t.slow > t.allowed+sampleDeviations*math.Sqrt(t.allowed)+1
}

// countTail returns the count of all operations together or of a frequent one, whichever has the highest pressure.
func (c *controller) countTail(sample latencies) tailCount {
	var total, highest tailCount
	for operation, h := range sample {
		baseline := c.baseline[operation]
		if baseline == nil || baseline.countFrom(0) < minBaselineRequests {
			continue
		}
		allowedFraction := tailFraction * (1 + baselineDeviations/math.Sqrt(tailFraction*float64(baseline.countFrom(0))))
		slowIndex := baseline.findTailIndex(tailFraction) + toleranceBuckets
		count := tailCount{float64(h.countFrom(slowIndex)), allowedFraction * float64(h.countFrom(0))}
		total = tailCount{total.slow + count.slow, total.allowed + count.allowed}
		if h.countFrom(0) >= minSampleRequests && count.getPressure() > highest.getPressure() {
			highest = count
		}
	}
	if highest.getPressure() > total.getPressure() {
		return highest
	}
	return total
}
