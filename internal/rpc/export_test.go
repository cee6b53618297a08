package rpc

import (
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// BackdateLastTick gives the transport the state that it has after a pause of its process for duration.
func (t *Transport) BackdateLastTick(duration time.Duration) {
	lastTickTime := &t.stalls.lastTickTime
	lastTickTime.Store(new(lastTickTime.Load().Add(-duration)))
}

// AddActiveBytes gives the transport the state that it has while its handlers hold further requests of byteCount bytes.
func (t *Transport) AddActiveBytes(byteCount int64) { t.activeBytes.Add(byteCount) }

// The tests of package rpc_test call these.
func (t *Transport) CallThroughRelay(relay, node clustermap.NodeID, method Method, callback Callback, parts ...[]byte) {
	t.callThroughRelay(relay, node, method, callback, parts...)
}
func (t *Transport) ProbeRelay(relay, node clustermap.NodeID) error { return t.probeRelay(relay, node) }
func (t *Transport) AsksForRelays(node clustermap.NodeID) bool      { return t.asksForRelays(node) }
func (t *Transport) HasTunnels() bool                               { return t.hasTunnels() }

// GetQueuedReplyBytes returns the sum of all ReplyQueues.
func (t *Transport) GetQueuedReplyBytes() int64 { return t.queuedReplyBytes.Load() }
