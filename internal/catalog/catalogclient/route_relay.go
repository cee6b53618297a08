package catalogclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/peer"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// With relayCount relays, each handles about half of the packets that the leader would.
	relayCount = 3
	// One call in each directInterval bypasses the relay, and so learns whether the leader still asks for one.
	directInterval = 2 * time.Second
	// A relay that has failed or declined is avoided for relayPenalty, and then until it passes a probe to the leader.
	relayPenalty = 20 * time.Second
	// A call that has waited for relayCheckInterval probes the leader through its relay, and gives up if that takes as long again.
	// Giving up costs the leader a log entry, so a slow leader alone must not cause it.
	relayCheckInterval = 300 * time.Millisecond
)

var errRelayAbandoned = fmt.Errorf("%w: %w: only a direct probe has reached the leader", rpc.ErrConnectionLost, rpc.ErrRelayFailed)

// relay is a member through which a route sends key operations while the leader asks for that.
type relay struct {
	node       clustermap.NodeID
	clusterMap *clustermap.Map // from which it was chosen
	expiryTime time.Time
}

// relayState belongs to a route.
type relayState struct {
	current  atomic.Pointer[relay]
	probes   singleflight.Group
	failures peer.Tracker
}

// sendThroughRelay is send for a key operation. It reports false, and sends nothing, if the call is to be a direct one.
func (r *route) sendThroughRelay(results chan<- callResult, leader clustermap.NodeID, parts [][]byte) bool {
	node := r.selectRelay(leader)
	if node == 0 {
		return false
	}
	var isFinished atomic.Bool
	finish := func(reply []byte, err error) {
		if isFinished.Swap(true) {
			return
		}
		if errors.Is(err, rpc.ErrRelayFailed) {
			r.relays.avoidRelay(node)
		}
		results <- callResult{leader, reply, err}
	}
	var checkRelay func()
	checkRelay = func() {
		switch {
		case isFinished.Load():
		case !r.isRelayBlocking(node, leader):
			time.AfterFunc(relayCheckInterval, checkRelay)
		default:
			finish(nil, errRelayAbandoned)
		}
	}
	timer := time.AfterFunc(relayCheckInterval, checkRelay)
	r.relayedCallCount.Add(1)
	r.client.transport.CallThroughRelay(node, leader, catalog.MethodKeyOperation, func(reply []byte, err error) {
		timer.Stop()
		finish(reply, err)
	}, parts...)
	return true
}

// isRelayBlocking reports whether leader answers a direct probe, and none through node. All waiting calls share the probes.
func (r *route) isRelayBlocking(node, leader clustermap.NodeID) bool {
	isBlocking, _, _ := r.relays.probes.Do(fmt.Sprint(node, leader), func() (any, error) {
		relayedResult := r.client.transport.PingThroughRelay(node, leader)
		ctx, cancel := context.WithTimeout(context.Background(), relayCheckInterval)
		defer cancel()
		if r.client.transport.Ping(ctx, leader) != nil {
			return false, nil // The route's watchdog looks for another leader.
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

// selectRelay returns the node through which the next key operation goes to leader, or zero.
func (r *route) selectRelay(leader clustermap.NodeID) clustermap.NodeID {
	clusterMap := r.client.view.GetMap()
	if leader == 0 || !r.client.transport.AsksForRelays(leader) {
		return 0
	}
	if current := r.relays.current.Load(); current != nil && current.clusterMap == clusterMap &&
		current.node != leader && time.Now().Before(current.expiryTime) {
		return current.node
	}
	r.relays.current.Store(&relay{r.chooseRelay(clusterMap, leader), clusterMap, time.Now().Add(directInterval)})
	return 0
}

// chooseRelay gives all gateways the same few relays, and the sets of one pool different ones.
// The gateways of a relay that is avoided all go on to the same successor.
func (r *route) chooseRelay(clusterMap *clustermap.Map, leader clustermap.NodeID) clustermap.NodeID {
	var nodes []clustermap.NodeID
	if set := clusterMap.GetSet(r.set); set != nil {
		for _, member := range set.Members {
			if member.Node != leader && !r.client.leaders.IsLeaderNode(clusterMap, member.Node) {
				nodes = append(nodes, member.Node)
			}
		}
	}
	if len(nodes) == 0 {
		return 0
	}
	slices.Sort(nodes)
	first, self := int(r.set)*relayCount%len(nodes), r.client.transport.GetNodeID()
	nodes = slices.Concat(nodes[first:], nodes[:first])
	index := slices.Index(nodes, self)
	if index < 0 || index >= relayCount {
		index = int(self) % relayCount
	}
	for offset := range nodes {
		node := nodes[(index+offset)%len(nodes)]
		if !r.relays.failures.IsAvoidedUntilProbed(node, relayPenalty, func() error { return r.client.transport.ProbeRelay(node, leader) }) {
			return node
		}
	}
	return 0
}

// avoidRelay also makes the next call a direct one.
func (s *relayState) avoidRelay(node clustermap.NodeID) {
	s.failures.RecordFailure(node, relayPenalty)
	s.current.Store(nil)
}
