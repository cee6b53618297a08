package replica

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// readersPerGoroutine spreads the callbacks of a large batch over several cores.
	readersPerGoroutine = 64
	// blockedReaderDelay exceeds the time of readersPerGoroutine lookups that miss the block cache on an SSD.
	blockedReaderDelay = 20 * time.Millisecond
	// A callback counts as stalled after one to two of these periods.
	stalledReaderPeriod = 3 * time.Second
)

// callbackMonitor finds a stalled callback without a timer for each. Goroutines are counted by the
// parity of the period in which they began, and a period lasts until those of the previous one have ended.
type callbackMonitor struct {
	period        atomic.Uint32
	runningCounts [2]atomic.Int64
	periodEnd     time.Time // belongs to the Raft loop
}

// detectStall runs on the Raft loop.
func (m *callbackMonitor) detectStall(now time.Time) bool {
	if now.Before(m.periodEnd) {
		return false
	}
	if m.runningCounts[(m.period.Load()+1)%2].Load() > 0 {
		return true
	}
	m.period.Add(1)
	m.periodEnd = now.Add(stalledReaderPeriod)
	return false
}

// callbackRun runs barrier callbacks in turn. A callback reads the state machine, so it can wait for the
// disk for any time. The others must not wait with it: after each blockedReaderDelay, one more goroutine joins.
type callbackRun struct {
	group     *Group
	callbacks []func(error)
	err       error
	nextIndex atomic.Int64
}

func (g *Group) notifyReaders(callbacks []func(error), err error) {
	for chunk := range slices.Chunk(callbacks, readersPerGoroutine) {
		g.goroutines.Go((&callbackRun{group: g, callbacks: chunk, err: err}).runRemaining)
	}
}

func (r *callbackRun) runRemaining() {
	monitor := &r.group.callbacks
	runningCount := &monitor.runningCounts[monitor.period.Load()%2]
	runningCount.Add(1)
	defer runningCount.Add(-1)
	if len(r.callbacks) > 1 && r.nextIndex.Load() < int64(len(r.callbacks)) {
		r.group.goroutines.Add(1)
		helper := time.AfterFunc(blockedReaderDelay, func() {
			defer r.group.goroutines.Done()
			r.runRemaining()
		})
		defer func() {
			if helper.Stop() {
				r.group.goroutines.Done()
			}
		}()
	}
	for index := r.nextIndex.Add(1) - 1; index < int64(len(r.callbacks)); index = r.nextIndex.Add(1) - 1 {
		r.callbacks[index](r.err)
	}
	if afterReads := r.group.config.AfterReads; afterReads != nil {
		afterReads()
	}
}
