package bench

import (
	"context"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/wait"
)

// schedule hands numbered operations to workers when they are due.
//
// Like an HTTP client's pool, it prefers the connection that was used last. So
// spare connections cost nothing until a stall needs them, and a slow server
// gets fewer requests, as behind a least-connections load balancer. If every
// worker is busy, operations start late, and that delay is part of their latency.
type schedule struct {
	start time.Time
	rate  float64 // 0 means that every operation is due at once

	mutex        sync.Mutex
	lastSequence uint64
	idleWorkers  []chan<- uint64
	stopped      bool
}

func (s *schedule) getDueTime(sequence uint64) time.Time {
	if s.rate == 0 {
		return time.Now()
	}
	return s.start.Add(time.Duration(float64(sequence) / s.rate * float64(time.Second)))
}

// claimOperation waits for an operation, and returns 0 after the schedule has
// stopped. inbox belongs to the calling worker and has capacity 1.
func (s *schedule) claimOperation(inbox chan uint64) uint64 {
	s.mutex.Lock()
	s.idleWorkers = append(s.idleWorkers, inbox)
	s.dispatchOperations()
	s.mutex.Unlock()
	return <-inbox
}

// dispatchOperations needs the mutex. It returns the time until the next operation is due.
func (s *schedule) dispatchOperations() time.Duration {
	for {
		delay, last := time.Until(s.getDueTime(s.lastSequence+1)), len(s.idleWorkers)-1
		switch {
		case last < 0 || delay > 0 && !s.stopped:
			return delay
		case s.stopped:
			s.idleWorkers[last] <- 0
		default:
			s.lastSequence++
			s.idleWorkers[last] <- s.lastSequence
		}
		s.idleWorkers = s.idleWorkers[:last]
	}
}

// runDispatcher wakes idle workers until ctx ends.
func (s *schedule) runDispatcher(ctx context.Context) {
	const minInterval = 200 * time.Microsecond
	for delay, stopped := time.Duration(0), false; !stopped; {
		stopped = wait.Sleep(ctx, delay) != nil
		s.mutex.Lock()
		s.stopped = stopped
		if delay = max(s.dispatchOperations(), minInterval); s.rate == 0 {
			delay = time.Hour
		}
		s.mutex.Unlock()
	}
}
