package bench

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/wait"
)

// A bursty second has burstFactor times the rate, then pauseFactor times. The mean is the rate
// if the burst lasts a fifth of the second.
const burstFactor, pauseFactor = 3, 0.5

// schedule hands numbered operations to workers when they are due.
//
// Like an HTTP client's pool, it prefers the connection that was used last, so spare
// connections cost nothing until a stall needs them. If workers are in several groups,
// the group with the fewest operations in flight comes first. If every worker is busy,
// operations start late, and that delay is part of their latency.
type schedule struct {
	start    time.Time
	rate     float64 // 0 means that every operation is due at once
	isBursty bool

	mutex        sync.Mutex
	lastSequence uint64
	groups       []workerGroup
	claimCount   uint64
	stopped      bool
}

type workerGroup struct {
	idleWorkers []*scheduledWorker
	busyCount   int
}

// scheduledWorker is the schedule's state for one worker.
type scheduledWorker struct {
	inbox      chan uint64 // has capacity 1
	groupIndex int
	lastClaim  uint64 // the schedule's claimCount at its last claim; zero before the first
}

func (s *schedule) getDueTime(sequence uint64) time.Time {
	if s.rate == 0 {
		return time.Now()
	}
	seconds := float64(sequence) / s.rate
	if s.isBursty {
		whole, share := math.Modf(seconds)
		seconds = whole + max(share/burstFactor, 1-(1-share)/pauseFactor)
	}
	return s.start.Add(time.Duration(seconds * float64(time.Second)))
}

// claimOperation waits for an operation, and returns 0 after the schedule has
// stopped. The worker belongs to the group at groupIndex until its next call.
func (s *schedule) claimOperation(w *scheduledWorker, groupIndex int) uint64 {
	s.mutex.Lock()
	if w.lastClaim != 0 {
		s.groups[w.groupIndex].busyCount--
	}
	for len(s.groups) <= groupIndex {
		s.groups = append(s.groups, workerGroup{})
	}
	s.claimCount++
	w.groupIndex, w.lastClaim = groupIndex, s.claimCount
	s.groups[groupIndex].idleWorkers = append(s.groups[groupIndex].idleWorkers, w)
	s.dispatchOperations()
	s.mutex.Unlock()
	return <-w.inbox
}

func (g *workerGroup) getNewestWorker() *scheduledWorker { return g.idleWorkers[len(g.idleWorkers)-1] }

// chooseGroup returns nil if no worker is idle.
func (s *schedule) chooseGroup() (best *workerGroup) {
	for index := range s.groups {
		g := &s.groups[index]
		if len(g.idleWorkers) > 0 && (best == nil || g.busyCount < best.busyCount ||
			g.busyCount == best.busyCount && g.getNewestWorker().lastClaim > best.getNewestWorker().lastClaim) {
			best = g
		}
	}
	return best
}

// dispatchOperations needs the mutex. It returns the time until the next operation is due.
func (s *schedule) dispatchOperations() time.Duration {
	for {
		delay, group := time.Until(s.getDueTime(s.lastSequence+1)), s.chooseGroup()
		switch {
		case group == nil || delay > 0 && !s.stopped:
			return delay
		case s.stopped:
			group.getNewestWorker().inbox <- 0
		default:
			s.lastSequence++
			group.getNewestWorker().inbox <- s.lastSequence
		}
		group.idleWorkers, group.busyCount = group.idleWorkers[:len(group.idleWorkers)-1], group.busyCount+1
	}
}

// runDispatcher wakes idle workers until ctx ends.
func (s *schedule) runDispatcher(ctx context.Context) {
	const minInterval = 200 * time.Microsecond
	for delay, stopped := time.Duration(0), false; !stopped; {
		stopped = wait.Sleep(ctx, delay) != nil
		s.mutex.Lock()
		s.stopped = stopped
		delay = max(s.dispatchOperations(), minInterval)
		if s.rate == 0 {
			delay = time.Hour
		}
		s.mutex.Unlock()
	}
}
