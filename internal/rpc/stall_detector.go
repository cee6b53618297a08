package rpc

import (
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// maxTickInterval is the shortest pause of the process that is always detected. Scheduling delays are far shorter.
	maxTickInterval = silenceInterval + time.Second
	// stallDrainDuration suffices to read what has waited in the sockets.
	stallDrainDuration = 2 * time.Second
)

// stallDetector notices a pause of the process by a late tick of the monitor. A relay must not forward the requests that
// have waited meanwhile: their sender may have died without cancelling them, and they would replace later writes.
type stallDetector struct {
	lastTickTime, drainEndTime atomic.Pointer[time.Time]
	stallStartTime             atomic.Pointer[time.Time] // set before drainEndTime
}

func (d *stallDetector) isTickLate() bool {
	lastTickTime := d.lastTickTime.Load()
	return lastTickTime != nil && time.Since(*lastTickTime) > maxTickInterval
}

func (d *stallDetector) recordTick() {
	now := time.Now()
	if d.isTickLate() {
		if drainEndTime := d.drainEndTime.Load(); drainEndTime == nil || d.lastTickTime.Load().After(*drainEndTime) {
			d.stallStartTime.Store(d.lastTickTime.Load())
		}
		d.drainEndTime.Store(new(now.Add(stallDrainDuration)))
	}
	d.lastTickTime.Store(&now)
}

func (d *stallDetector) hasRecentStall() bool {
	if d.isTickLate() {
		return true
	}
	drainEndTime := d.drainEndTime.Load()
	return drainEndTime != nil && time.Now().Before(*drainEndTime)
}

// GetRecentPause returns how long a request that the process reads now may have waited in a socket because
// the process was paused, and how much longer that holds for new ones. Usually both are zero.
func (t *Transport) GetRecentPause() (waitDuration, drainDuration time.Duration) {
	d := &t.stalls
	if lastTickTime := d.lastTickTime.Load(); lastTickTime != nil && time.Since(*lastTickTime) > maxTickInterval {
		return time.Since(*lastTickTime), stallDrainDuration + silenceInterval
	}
	if drainEndTime := d.drainEndTime.Load(); drainEndTime != nil && time.Until(*drainEndTime) > 0 {
		return time.Since(*d.stallStartTime.Load()), time.Until(*drainEndTime)
	}
	return 0, 0
}

// getPauseSince returns how much of the process's last pause has followed startTime.
func (t *Transport) getPauseSince(startTime time.Time) time.Duration {
	d := &t.stalls
	pauseStart, pauseEnd := d.lastTickTime.Load(), time.Now()
	if pauseStart == nil || pauseEnd.Sub(*pauseStart) <= maxTickInterval {
		drainEndTime := d.drainEndTime.Load()
		if drainEndTime == nil {
			return 0
		}
		pauseStart, pauseEnd = d.stallStartTime.Load(), drainEndTime.Add(-stallDrainDuration)
	}
	return max(0, min(pauseEnd.Sub(*pauseStart), pauseEnd.Sub(startTime)))
}

// mayHoldAbandonedWrites is false from format version 5, at which a leader has a late write confirmed by its gateway.
func (t *Transport) mayHoldAbandonedWrites() bool {
	current := t.identity.Load().getMap()
	return (current == nil || current.GetFormatVersion() < clustermap.FormatVersion5) && t.stalls.hasRecentStall()
}
