package extent

import (
	"sync/atomic"
	"time"
)

// latencyEstimate is a moving average that rises quickly and falls slowly.
// Concurrent samples may overwrite each other.
type latencyEstimate struct{ nanoseconds atomic.Int64 }

// addSample moves the estimate towards sample.
func (e *latencyEstimate) addSample(sample time.Duration) {
	estimate, weight := e.nanoseconds.Load(), int64(32)
	if int64(sample) > estimate {
		weight = 8
	}
	e.nanoseconds.Store(estimate + (int64(sample)-estimate)/weight)
}

// getEstimate returns the average, or 0 before the first sample.
func (e *latencyEstimate) getEstimate() time.Duration { return time.Duration(e.nanoseconds.Load()) }

// getHedgeDelay returns how long to wait for one drive before involving others.
func (e *latencyEstimate) getHedgeDelay(minimum time.Duration) time.Duration {
	return min(max(minimum, 3*e.getEstimate()), operationTimeout)
}
