package throttle

import (
	"math"
	"slices"
	"time"
)

const (
	// The delay is that of the slowest tenth of the nodes. A burst on a few workers stays above it.
	delayQuantile = 0.9
	// A request takes about four hops, and its p99 may rise by a quarter, so a hop may add a sixteenth of it.
	allowedDelayShare = 1.0 / 16
	// minAllowedDelay is above the jitter of an idle network and scheduler.
	minAllowedDelay = 2 * time.Millisecond
	// The rate halves in two seconds of queueing, and doubles in four without.
	streamDecrease = 0.84
	streamIncrease = 1.09
)

// streamController computes the rate of the bodies that go from hard disk to hard disk. It performs no I/O.
//
// Such bytes share only CPUs and network with the clients, and a queue in either delays any message. So it
// watches the round trips to the nodes. Client latency would also blame the bytes for the delays of
// the sets' leaders and of reading the sources, which a lower rate only prolongs.
type streamController struct {
	rate      float64 // +Inf until the first queueing
	spentRate float64 // smoothed
	// minDelay is the lowest round trip that the quantile has had.
	minDelay time.Duration
	// recentDelays holds the last steps' quantiles. Their least counts, so that one slow step does not.
	recentDelays []time.Duration
}

func newStreamController() *streamController {
	return &streamController{rate: math.Inf(1), minDelay: math.MaxInt64, recentDelays: make([]time.Duration, 2)}
}

// step takes the round trips to the nodes that answered, and the bytes per second of the last interval.
func (c *streamController) step(roundTrips []time.Duration, spentRate float64, clientP99 time.Duration) {
	if len(roundTrips) == 0 {
		return
	}
	slices.Sort(roundTrips)
	delay := roundTrips[int(delayQuantile*float64(len(roundTrips)-1))]
	c.minDelay, c.recentDelays = min(c.minDelay, delay), append(c.recentDelays[1:], delay)
	c.spentRate = (3*c.spentRate + spentRate) / 4
	allowedDelay := max(time.Duration(allowedDelayShare*float64(clientP99)), minAllowedDelay)
	switch {
	case slices.Min(c.recentDelays)-c.minDelay > allowedDelay && c.spentRate > 0:
		c.rate = max(streamDecrease*min(c.rate, max(c.spentRate, spentRate)), floorRate)
	case c.rate < maxHeadroom*c.spentRate:
		c.rate *= streamIncrease
	default:
		c.rate = math.Inf(1)
	}
}
