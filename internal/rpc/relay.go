package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// A node that gets a few small requests from each of many callers spends three packets on every request. Where
// packets are costly, they fill its machine while the others are idle. Such a node marks its replies, and its
// callers may then go through a few relays, each of which joins many requests in one packet. See journal/relays.md.
// This file has the protocol and the relay's side. A Forwarder is the caller's side.
const (
	// A node asks for relays from minRelayedRate requests a second, and until the rate falls below half of that.
	minRelayedRate = 1200
	// From fewer than minRelayedCallers, requests already share packets about as often as a relay's would.
	minRelayedCallers = 12
	// A network whose shortest round trip exceeds minRelayedRoundTrip handles packets in software.
	// On a faster one, relayInterval would cost more than the packets do.
	minRelayedRoundTrip = 300 * time.Microsecond
	// relayInterval is the least time between two writes of a relay to one node.
	relayInterval = 2 * time.Millisecond
	// A node that has clients, or relays minProbedRate such requests, measures its link with probesPerTick probes.
	minProbedRate = 100
	probesPerTick = 8

	// methodRelay has the request | node u32 | method u16 | request |, and the reply of that method.
	methodRelay Method = 2
	// Format version 4 used the methods 3 to 6.

	// relayHeaderBytes precede the relayed request.
	relayHeaderBytes = 6
)

var (
	// ErrRelayFailed accompanies ErrNotSent or ErrConnectionLost if a relay may be the cause.
	ErrRelayFailed = errors.New("call through a relay failed")

	errNotRelayed     = NewError("rpc.not_relayed", "relay has not sent the request")
	errRelayReplyLost = NewError("rpc.relay_reply_lost", "relay has not received the reply")
)

// fanIn decides whether a node asks for relays.
type fanIn struct {
	// These count since the last tick of the monitor. requestCount covers the methods that allow relays.
	requestCount, relayedCount atomic.Int64
	asksForRelays, isForced    atomic.Bool
}

// HandleRelayable is HandleAsync for a method that a Forwarder may send through a relay. Its handler gets the relay as from.
func (t *Transport) HandleRelayable(method Method, handler AsyncHandler) {
	t.handlers[method].Store(&registration{async: handler, isRelayable: true})
}

// AlwaysAskForRelays lets tests use relays under any load.
func (t *Transport) AlwaysAskForRelays() { t.fanIn.isForced.Store(true) }

// asksForRelays reports whether node did so in its last direct reply.
func (t *Transport) asksForRelays(node clustermap.NodeID) bool {
	address, err := t.identity.Load().resolveAddress(node)
	if err != nil {
		return false
	}
	client := t.loadClient(destination{address: address, node: node})
	return client != nil && client.asksForRelays.Load()
}

// callThroughRelay is CallAsync through relay, which may be this node. Its errors have the same meaning,
// and the relay sends the request at most once.
func (t *Transport) callThroughRelay(relay, node clustermap.NodeID, method Method, callback Callback, parts ...[]byte) {
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, relayHeaderBytes), uint32(node))
	header = binary.LittleEndian.AppendUint16(header, uint16(method))
	t.CallAsync(relay, ClassInteractive, methodRelay, func(reply []byte, err error) {
		switch {
		case errors.Is(err, ErrConnectionLost), errors.Is(err, errRelayReplyLost):
			err = fmt.Errorf("%w: %w: %v", ErrConnectionLost, ErrRelayFailed, err)
		case errors.Is(err, ErrNotSent), errors.Is(err, errNotRelayed):
			err = fmt.Errorf("%w: %w: %v", ErrNotSent, ErrRelayFailed, err)
		}
		callback(reply, err)
	}, append([][]byte{header}, parts...)...)
}

// PingThroughRelay sends node a probe on the connections that callThroughRelay uses. The channel receives its result.
func (t *Transport) PingThroughRelay(relay, node clustermap.NodeID) <-chan error {
	result := make(chan error, 1)
	t.callThroughRelay(relay, node, methodProbe, func(_ []byte, err error) { result <- err })
	return result
}

// probeRelay is PingThroughRelay, but also fails if relay would decline a request.
func (t *Transport) probeRelay(relay, node clustermap.NodeID) error {
	result := make(chan error, 1)
	t.callThroughRelay(relay, node, methodProbe, func(_ []byte, err error) { result <- err }, []byte{1})
	return <-result
}

// isUnfitToRelay includes a node that needs relays itself: a leader that is not the preferred one.
func (t *Transport) isUnfitToRelay() bool {
	return t.link.isSlowerThanPeers() || t.link.hasMoreStealThanPeers() || t.mayHoldAbandonedWrites() ||
		t.fanIn.asksForRelays.Load() && !t.fanIn.isForced.Load()
}

func (t *Transport) handleRelay(from clustermap.NodeID, request []byte, respond func([]byte, error)) {
	if len(request) < relayHeaderBytes {
		respond(nil, fmt.Errorf("%w: %w", errNotRelayed, errMalformedFrame))
		return
	}
	node, method := clustermap.NodeID(binary.LittleEndian.Uint32(request)), Method(binary.LittleEndian.Uint16(request[4:]))
	t.fanIn.relayedCount.Add(1)
	isPing := method == methodProbe && len(request) == relayHeaderBytes
	if method != methodProbe && !t.getHandler(method).isRelayable || !isPing && from != t.GetNodeID() && t.isUnfitToRelay() {
		respond(nil, errNotRelayed)
		return
	}
	t.CallAsync(node, classRelayed, method, func(reply []byte, err error) {
		switch {
		case errors.Is(err, ErrConnectionLost):
			err = fmt.Errorf("%w: %v", errRelayReplyLost, err)
		case errors.Is(err, ErrNotSent):
			err = fmt.Errorf("%w: %v", errNotRelayed, err)
		}
		respond(reply, err)
	}, request[relayHeaderBytes:])
}

// updateFanIn runs once in each monitorInterval. callerCount connections have carried its requests.
func (t *Transport) updateFanIn(callerCount int) {
	f := &t.fanIn
	requestCount, relayedCount := f.requestCount.Swap(0), f.relayedCount.Swap(0)
	t.updateLoadHint(requestCount, relayedCount)
	if requestCount+relayedCount >= minProbedRate || t.link.HasClients() || t.link.isSlowerThanPeers() {
		for index := range time.Duration(probesPerTick) {
			time.AfterFunc(index*monitorInterval/probesPerTick, t.link.sendProbe)
		}
	}
	isCrowded := requestCount >= minRelayedRate && callerCount >= minRelayedCallers ||
		f.asksForRelays.Load() && requestCount >= minRelayedRate/2
	f.asksForRelays.Store(isCrowded && t.link.getBaseRoundTrip() >= minRelayedRoundTrip || f.isForced.Load())
}
