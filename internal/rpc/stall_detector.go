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
}

func (d *stallDetector) isTickLate() bool {
	lastTickTime := d.lastTickTime.Load()
	return lastTickTime != nil && time.Since(*lastTickTime) > maxTickInterval
}

func (d *stallDetector) recordTick() {
	now := time.Now()
	if d.isTickLate() {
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

// mayHoldAbandonedWrites is false from format version 5, at which a leader has a late write confirmed by its gateway.
func (t *Transport) mayHoldAbandonedWrites() bool {
	current := t.identity.Load().getMap()
	return (current == nil || current.GetFormatVersion() < clustermap.FormatVersion5) && t.stalls.hasRecentStall()
}
