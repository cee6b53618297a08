package members

import (
	"sync/atomic"
	"time"
)

// LatencyEstimate is a moving average that rises quickly and falls slowly.
// Concurrent samples may overwrite each other.
type LatencyEstimate struct{ nanoseconds atomic.Int64 }

// AddSample moves the estimate towards sample.
func (e *LatencyEstimate) AddSample(sample time.Duration) {
	estimate, weight := e.nanoseconds.Load(), int64(32)
	if int64(sample) > estimate {
		weight = 8
	}
	e.nanoseconds.Store(estimate + (int64(sample)-estimate)/weight)
}

// GetEstimate returns the average, or 0 before the first sample.
func (e *LatencyEstimate) GetEstimate() time.Duration { return time.Duration(e.nanoseconds.Load()) }

// GetHedgeDelay returns how long to wait for one drive before involving others.
func (e *LatencyEstimate) GetHedgeDelay(minimum time.Duration) time.Duration {
	return min(max(minimum, 3*e.GetEstimate()), OperationTimeout)
}
