package rpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/peer"
)

const (
	// With relayCount relays, each handles about half of the packets that the target would.
	relayCount = 3
	// One call in each directInterval bypasses the relay, and so learns whether the target still asks for one.
	directInterval = 2 * time.Second
	// A relay that has failed or declined is avoided for relayPenalty, and then until it passes a probe to the target.
	relayPenalty = 20 * time.Second
	// A call that has waited for relayCheckInterval probes the target through its relay, and gives up if that takes as long again.
	// Giving up costs a leader a log entry, so a slow target alone must not cause it.
	relayCheckInterval = 300 * time.Millisecond
)

var errRelayAbandoned = fmt.Errorf("%w: %w: only a direct probe has reached the leader", ErrConnectionLost, ErrRelayFailed)

// ForwarderConfig describes the calls to one group of nodes, such as the leaders of a set.
type ForwarderConfig struct {
	// Method is the only one that goes through relays. The nodes register it with HandleRelayable.
	Method Method
	GetMap func() *clustermap.Map
	// ListCandidates returns the nodes that may relay to target, in a slice that the Forwarder may modify.
	ListCandidates func(m *clustermap.Map, target clustermap.NodeID) []clustermap.NodeID
	// Group numbers the group, so that groups with the same candidates use different ones.
	Group int
}

// Forwarder chooses the path of each call: direct, or through a relay while the target asks for that.
// On either path, the transport tunnels a connection whose link has failed. It is safe for concurrent use.
type Forwarder struct {
	transport *Transport
	config    ForwarderConfig

	current           atomic.Pointer[chosenRelay]
	probes            singleflight.Group
	failures          peer.Tracker[clustermap.NodeID]
	indirectCallCount atomic.Int64
}

type chosenRelay struct {
	node       clustermap.NodeID
	clusterMap *clustermap.Map // from which it was chosen
	expiryTime time.Time
}

// NewForwarder returns a Forwarder, which need not be closed.
func (t *Transport) NewForwarder(config ForwarderConfig) *Forwarder {
	return &Forwarder{transport: t, config: config}
}

// CountIndirectCalls increases with each call that a third node may hold after its caller has given up.
func (f *Forwarder) CountIndirectCalls() int64 { return f.indirectCallCount.Load() }

// CallAsync is Transport.CallAsync. The request is sent at most once, and an error that a relay may have caused matches ErrRelayFailed.
func (f *Forwarder) CallAsync(target clustermap.NodeID, class Class, method Method, callback Callback, parts ...[]byte) {
	var relay clustermap.NodeID
	if method == f.config.Method {
		relay = f.selectRelay(target)
	}
	if relay != 0 || f.transport.hasTunnels() {
		f.indirectCallCount.Add(1)
	}
	if relay != 0 {
		f.callThroughRelay(relay, target, callback, parts)
	} else {
		f.transport.CallAsync(target, class, method, callback, parts...)
	}
}

// callThroughRelay ends the call early if the relay blocks it.
func (f *Forwarder) callThroughRelay(relay, target clustermap.NodeID, callback Callback, parts [][]byte) {
	var isFinished atomic.Bool
	finish := func(reply []byte, err error) {
		if isFinished.Swap(true) {
			return
		}
		if errors.Is(err, ErrRelayFailed) {
			f.failures.RecordFailure(relay, relayPenalty)
			f.current.Store(nil) // so the next call is a direct one
		}
		callback(reply, err)
	}
	var checkRelay func()
	checkRelay = func() {
		switch {
		case isFinished.Load():
		case !f.isRelayBlocking(relay, target):
			time.AfterFunc(relayCheckInterval, checkRelay)
		default:
			finish(nil, errRelayAbandoned)
		}
	}
	timer := time.AfterFunc(relayCheckInterval, checkRelay)
	f.transport.callThroughRelay(relay, target, f.config.Method, func(reply []byte, err error) {
		timer.Stop()
		finish(reply, err)
	}, parts...)
}

// isRelayBlocking reports whether target answers a direct probe, and none through relay. All waiting calls share the probes.
func (f *Forwarder) isRelayBlocking(relay, target clustermap.NodeID) bool {
	isBlocking, _, _ := f.probes.Do(fmt.Sprint(relay, target), func() (any, error) {
		relayedResult := f.transport.PingThroughRelay(relay, target)
		ctx, cancel := context.WithTimeout(context.Background(), relayCheckInterval)
		defer cancel()
		if f.transport.Ping(ctx, target) != nil {
			return false, nil // The caller handles a silent target, as after a direct call.
		}
		select {
		case err := <-relayedResult:
			return err != nil, nil
		case <-time.After(relayCheckInterval):
			return true, nil
		}
	})
	return isBlocking.(bool)
}

// selectRelay returns the node through which the next call goes to target, or zero.
func (f *Forwarder) selectRelay(target clustermap.NodeID) clustermap.NodeID {
	if target == 0 || !f.transport.asksForRelays(target) {
		return 0
	}
	clusterMap := f.config.GetMap()
	if current := f.current.Load(); current != nil && current.clusterMap == clusterMap &&
		current.node != target && time.Now().Before(current.expiryTime) {
		return current.node
	}
	f.current.Store(&chosenRelay{f.chooseRelay(clusterMap, target), clusterMap, time.Now().Add(directInterval)})
	return 0
}

// chooseRelay gives all callers the same few relays. The callers of a relay that is avoided all go on to the same successor.
func (f *Forwarder) chooseRelay(clusterMap *clustermap.Map, target clustermap.NodeID) clustermap.NodeID {
	nodes := f.config.ListCandidates(clusterMap, target)
	if len(nodes) == 0 {
		return 0
	}
	slices.Sort(nodes)
	first, self := f.config.Group*relayCount%len(nodes), f.transport.GetNodeID()
	nodes = slices.Concat(nodes[first:], nodes[:first])
	index := slices.Index(nodes, self)
	if index < 0 || index >= relayCount {
		index = int(self) % relayCount
	}
	for offset := range nodes {
		node := nodes[(index+offset)%len(nodes)]
		if !f.failures.IsAvoidedUntilProbed(node, relayPenalty, func() error { return f.transport.probeRelay(node, target) }) {
			return node
		}
	}
	return 0
}
