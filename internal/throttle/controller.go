package throttle

import "math"

const (
	// The controller holds the share of requests that exceed their operation's
	// baseline p99 by toleranceBuckets (14% to 19%) at tailFraction.
	tailFraction     = 0.01
	toleranceBuckets = 4

	// floorRate is the cost per second that each source set may always spend.
	floorRate = 16 << 20
	// The walk may also always spend floorCostPerRequest for each client request. Moving
	// a version takes about a seventh of the CPU time of a request, so this adds a tenth
	// to the clients' load, and a busy cluster's own noise cannot hold the walk back.
	floorCostPerRequest = 6 << 10
	// A step multiplies the rate by e^(gain*(1-pressure)), at least by minFactor. The
	// rate is therefore steady when the mean pressure is 1, however bursty the tail is.
	gain            = 0.12
	minFactor       = 0.7
	slowStartFactor = 1.6
	// maxHeadroom keeps the rate from growing while something else limits the walk.
	maxHeadroom = 2

	// idleSteps without a request mean that there are no clients.
	idleSteps = 2
	// minBaselineRequests is the least sample that gives an operation a baseline.
	minBaselineRequests = 50
	// An operation counts by itself if it has minOperationRequests in one step.
	minOperationRequests = 1000
	// A calibration measures a new baseline at floorRate. It recurs because the
	// clients' load changes, and comes early if the floor does not restore the latency.
	calibrationSteps         = 10
	calibrationIntervalSteps = 600
	maxStepsAtFloor          = 60
	// Near floorRate a calibration costs the walk almost nothing, so it comes sooner.
	maxStepsNearFloorRate = 8
)

// controller computes the rate of the whole walk from client latency. It performs no I/O.
type controller struct {
	baseline    latencies
	calibration latencies // non-nil during a calibration
	rate        float64
	spentRate   float64 // smoothed
	requestRate float64 // of clients, smoothed
	isSlowStart bool

	stepCount      int // since the baseline or the calibration began
	idleStepCount  int
	floorStepCount int
}

// newController starts from the latencies measured before the run, which may be empty.
func newController(baseline latencies) *controller {
	c := &controller{baseline: baseline, isSlowStart: true}
	if baseline.countRequests() == 0 {
		c.idleStepCount = idleSteps
	}
	return c
}

// getRate returns the cost per second that each of sourceCount sets may spend.
func (c *controller) getRate(sourceCount int) float64 {
	switch floor := c.getFloor(sourceCount); {
	case c.idleStepCount >= idleSteps:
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
	if recent.countRequests() == 0 {
		c.idleStepCount++
		return
	}
	c.idleStepCount = 0
	c.requestRate = (c.requestRate + float64(recent.countRequests())/stepInterval.Seconds()) / 2
	c.stepCount++
	pressure, hasBaseline := c.computePressure(recent)
	switch {
	case c.calibration != nil:
		c.continueCalibration(recent, sourceCount)
	case !hasBaseline && c.stepCount == 1 && c.isSlowStart, c.stepCount > calibrationIntervalSteps, c.isHeldAtFloor(sourceCount):
		c.calibration, c.stepCount, c.floorStepCount = latencies{}, 0, 0
	default:
		c.adjustRate(pressure, spentRate, sourceCount)
	}
}

func (c *controller) isHeldAtFloor(sourceCount int) bool {
	return c.floorStepCount > maxStepsAtFloor || c.floorStepCount > maxStepsNearFloorRate && c.getFloor(sourceCount) < 1.5*floorRate
}

func (c *controller) continueCalibration(recent latencies, sourceCount int) {
	if c.stepCount > 1 { // the first interval includes work admitted at the previous rate
		c.calibration.add(recent)
	}
	if c.stepCount >= calibrationSteps {
		c.baseline, c.calibration = c.calibration, nil
		c.isSlowStart = c.rate <= 1.2*c.getFloor(sourceCount)*float64(sourceCount)
	}
}

func (c *controller) adjustRate(pressure, spentRate float64, sourceCount int) {
	floor := c.getFloor(sourceCount) * float64(sourceCount)
	c.rate = c.getRate(sourceCount) * float64(sourceCount)
	c.spentRate = max(spentRate, (3*c.spentRate+spentRate)/4)
	factor := max(math.Exp(gain*(1-pressure)), minFactor)
	if c.isSlowStart = c.isSlowStart && pressure < 1; c.isSlowStart {
		factor = slowStartFactor
	}
	if factor < 1 || c.rate < maxHeadroom*c.spentRate {
		c.rate = max(c.rate*factor, floor)
	}
	if c.floorStepCount++; c.rate > 1.2*floor {
		c.floorStepCount = 0
	}
}

// computePressure returns the share of slow requests as a multiple of tailFraction,
// for all operations together or for a frequent one, whichever is highest.
func (c *controller) computePressure(recent latencies) (pressure float64, hasBaseline bool) {
	var slowTotal, requestTotal float64
	for operation, h := range recent {
		baseline := c.baseline[operation]
		if baseline == nil || baseline.countFrom(0) < minBaselineRequests {
			continue
		}
		slowCount, requestCount := float64(h.countFrom(baseline.findTailIndex(tailFraction)+toleranceBuckets)), float64(h.countFrom(0))
		slowTotal, requestTotal = slowTotal+slowCount, requestTotal+requestCount
		if requestCount >= minOperationRequests {
			pressure = max(pressure, slowCount/requestCount/tailFraction)
		}
	}
	if requestTotal == 0 {
		return 0, false
	}
	return max(pressure, slowTotal/requestTotal/tailFraction), true
}
