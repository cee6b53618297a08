package rpc

import "time"

// BackdateLastTick gives the transport the state that it has after a pause of its process for duration.
func (t *Transport) BackdateLastTick(duration time.Duration) {
	lastTickTime := &t.stalls.lastTickTime
	lastTickTime.Store(new(lastTickTime.Load().Add(-duration)))
}
