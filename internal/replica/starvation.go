package replica

import (
	"sync/atomic"
	"time"
)

const (
	// starvationSampleInterval is below minPause, so every such pause delays a sample.
	starvationSampleInterval = 25 * time.Millisecond
	// A timer that fires minPause late shows a pause of the process. Go runs timers ahead of
	// queued goroutines, so a process that is merely busy delays them less.
	minPause = 30 * time.Millisecond
	// One pause counts for at most maxCountedPause, so that only repeated pauses are starvation.
	maxCountedPause = 100 * time.Millisecond
	// A process is starved when its pauses exceed its running time by maxPauseExcess.
	maxPauseExcess = 250 * time.Millisecond
	// A new leader first serves its predecessor's backlog, which would starve its successor too.
	minTicksBeforeStarvedTransfer = int(5 * time.Second / heartbeatInterval)
)

// starvationMonitor detects that the operating system or the hypervisor repeatedly withholds
// the CPU from this process. It samples only while a replica handles requests.
type starvationMonitor struct {
	isRequested, isSampling atomic.Bool
	starvedTime             atomic.Pointer[time.Time]
	pauseExcess             time.Duration // belongs to the sampling timer
}

// requestSample keeps the monitor running for one more interval.
func (m *starvationMonitor) requestSample() {
	m.isRequested.Store(true)
	if m.isSampling.CompareAndSwap(false, true) {
		m.scheduleSample()
	}
}

func (m *starvationMonitor) scheduleSample() {
	dueTime := time.Now().Add(starvationSampleInterval)
	time.AfterFunc(starvationSampleInterval, func() {
		m.recordSample(time.Since(dueTime))
		if m.isRequested.Swap(false) {
			m.scheduleSample()
		} else {
			m.isSampling.Store(false)
		}
	})
}

func (m *starvationMonitor) recordSample(timerDelay time.Duration) {
	if timerDelay >= minPause {
		m.pauseExcess += min(timerDelay, maxCountedPause)
	}
	m.pauseExcess = min(max(m.pauseExcess-starvationSampleInterval, 0), maxPauseExcess)
	if m.pauseExcess == maxPauseExcess {
		m.starvedTime.Store(new(time.Now()))
	}
}

func (m *starvationMonitor) wasStarvedSince(start time.Time) bool {
	starvedTime := m.starvedTime.Load()
	return starvedTime != nil && starvedTime.After(start)
}
