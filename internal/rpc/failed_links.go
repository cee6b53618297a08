package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/wait"
)

// A link has failed if its node answers through a relay, and not directly. That is quicker to prove than a node's death,
// because a slow or paused node answers neither way. Its calls then fail, and later ones use a tunnel.

const (
	// A connection with calls is checked after two silenceIntervals without a byte. A slow handler causes only one probe.
	silenceInterval = monitorInterval / 4
	// directProbeTimeout is given to the direct link before the search for a relay, and again after it.
	directProbeTimeout = 250 * time.Millisecond
	// linkCheckInterval separates the checks of a failed link, and is the timeout of their probes.
	linkCheckInterval = time.Second
	// maxRelaySearchInterval bounds the probes that a dead node causes.
	maxRelaySearchInterval = 4 * time.Second
	// A search for a relay dials up to ten connections, and overload makes many nodes silent at once. So a search that
	// finds no relay keeps its slot for maxRelaySearchInterval. Repeated ones have their own, so nodes that stay dead delay no first one.
	firstSearchSlotCount    = 4
	repeatedSearchSlotCount = 1
	// findRelay tries relayCandidateCount each of the target's pool, the connected nodes and all members.
	relayCandidateCount = 2
	// linkReportDelay exceeds the time in which a connection is dialled again after its node has returned.
	linkReportDelay = 15 * time.Second
)

var errLinkFailed = errors.New("the node answers only through a relay")

// tunnelRoute is zero for a direct connection.
type tunnelRoute struct{ relay, target clustermap.NodeID }

// linkCheck exists while the link to a node is suspected or has failed.
type linkCheck struct {
	transport   *Transport
	node        clustermap.NodeID
	address     string
	relay       atomic.Uint32 // a node ID, or zero
	isRequested atomic.Bool   // a call has failed or waited since the last probe
}

// isDirectOnly is true for the transport's own methods, and for Raft's, whose quorum is its way around a link.
func isDirectOnly(class Class, method Method) bool {
	return method < MethodBaseExtent || class == classRelayed
}

func (t *Transport) getTunnelRoute(address string) tunnelRoute {
	if t.hasTunnels() {
		if value, found := t.linkChecks.Load(address); found {
			if check := value.(*linkCheck); check.relay.Load() != 0 {
				return tunnelRoute{clustermap.NodeID(check.relay.Load()), check.node}
			}
		}
	}
	return tunnelRoute{}
}

// IsTunnelled reports whether calls now reach address through a relay.
func (t *Transport) IsTunnelled(address string) bool { return t.getTunnelRoute(address).relay != 0 }

// hasTunnels reports whether calls now reach any node through a relay.
func (t *Transport) hasTunnels() bool { return t.failedLinkCount.Load() > 0 }

// requestLinkCheck does not block. It ignores an address that is no member's.
func (t *Transport) requestLinkCheck(address string) {
	value, isRunning := t.linkChecks.Load(address)
	if !isRunning {
		value, isRunning = t.linkChecks.LoadOrStore(address, &linkCheck{transport: t, address: address})
	}
	check := value.(*linkCheck)
	if check.isRequested.Store(true); !isRunning {
		t.runTask(check.run)
	}
}

func (c *linkCheck) run() {
	t := c.transport
	defer t.linkChecks.Delete(c.address)
	slots := t.firstSearchSlots
	for delay := linkCheckInterval; c.isRequested.Swap(false); delay = min(2*delay, maxRelaySearchInterval) {
		if c.findNode() != nil {
			if c.answersDirectly(directProbeTimeout) {
				return
			}
			relay, hasSearched := c.findRelayInSlot(slots, delay)
			if relay != 0 {
				if !c.answersDirectly(directProbeTimeout) {
					c.maintainTunnel(relay)
				}
				return
			}
			if !hasSearched {
				continue
			}
			slots = t.repeatedSearchSlots
		}
		if wait.Sleep(t.ctx, delay) != nil {
			return
		}
	}
}

// findRelayInSlot calls findRelay if one of slots becomes free within timeout.
func (c *linkCheck) findRelayInSlot(slots chan struct{}, timeout time.Duration) (relay clustermap.NodeID, hasSearched bool) {
	select {
	case slots <- struct{}{}:
	case <-time.After(timeout):
		return 0, false
	case <-c.transport.ctx.Done():
		return 0, true
	}
	if relay = c.findRelay(); relay != 0 {
		<-slots
	} else {
		time.AfterFunc(maxRelaySearchInterval, func() { <-slots })
	}
	return relay, true
}

func (c *linkCheck) findNode() *clustermap.Node {
	current := c.transport.identity.Load().getMap()
	if current == nil {
		return nil
	}
	index := slices.IndexFunc(current.Nodes, func(node clustermap.Node) bool { return node.Address == c.address && !node.Evicted })
	if index < 0 || c.node != 0 && c.node != current.Nodes[index].ID {
		return nil
	}
	if c.node == 0 { // No other goroutine reads it before relay is set.
		c.node = current.Nodes[index].ID
	}
	return &current.Nodes[index]
}

// maintainTunnel returns once the node answers directly, or through no relay.
func (c *linkCheck) maintainTunnel(relay clustermap.NodeID) {
	t, startTime := c.transport, time.Now()
	t.failedLinkCount.Add(1)
	defer t.failedLinkCount.Add(-1)
	defer c.relay.Store(0)
	for ; relay != 0; relay = c.findRelay() {
		c.relay.Store(uint32(relay))
		for client := range t.iterateClients {
			if client.destination.address == c.address && client.destination.tunnel.relay != relay {
				_ = client.closeWithCause(errLinkFailed)
			}
		}
		for isRelayWorking := true; isRelayWorking; {
			relayed, hasRead := t.PingThroughRelay(relay, c.node), c.watchReads(relay)
			node := c.findNode()
			if node == nil || c.answersDirectly(linkCheckInterval) || t.ctx.Err() != nil {
				return
			}
			if time.Since(startTime) >= linkReportDelay {
				t.faults.SetReportFor(4*linkCheckInterval, fault.NewLinkDownReport(node.Name, node.Address))
			}
			select {
			case err := <-relayed:
				isRelayWorking = err == nil || hasRead()
			default:
				isRelayWorking = hasRead()
			}
		}
	}
}

// answersDirectly takes any byte from the node as an answer, because a probe can wait behind other requests.
// Otherwise it returns after timeout. It repeats a probe that fails at once, as one does just after the node has started.
func (c *linkCheck) answersDirectly(timeout time.Duration) bool {
	t := c.transport
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	target := destination{address: c.address, node: c.node}
	if t.loadClient(target) == nil { // The calls were to the address, and this one shall admit no process.
		target.node = 0
	}
	for hasRead := c.watchReads(0); ; {
		client, err := t.getClient(target)
		if err == nil {
			_, err = t.callClient(ctx, client, methodProbe, nil)
		}
		if _, isRefused := errors.AsType[*codedError](err); err == nil || isRefused || hasRead() {
			return true
		}
		if wait.Sleep(ctx, 2*redialDelay) != nil {
			return false
		}
	}
}

// watchReads returns a function that reports whether one of the node's present connections through
// relay, or one of its direct ones for zero, has received bytes since.
func (c *linkCheck) watchReads(relay clustermap.NodeID) (hasRead func() bool) {
	readCounts := map[*clientConn]uint64{}
	for client := range c.transport.iterateClients {
		if client.destination.address == c.address && client.destination.tunnel.relay == relay {
			readCounts[client] = client.readCount.Load()
		}
	}
	return func() bool {
		for client, readCount := range readCounts {
			if client.readCount.Load() != readCount {
				return true
			}
		}
		return false
	}
}

// findRelay returns the first of a few random nodes through which the node answers, or zero.
func (c *linkCheck) findRelay() clustermap.NodeID {
	t, target := c.transport, c.findNode()
	if target == nil {
		return 0
	}
	var neighbours, connected, members, candidates []clustermap.NodeID
	for _, member := range t.identity.Load().getMap().ListMemberNodes() {
		if member.ID == t.GetNodeID() || member.ID == c.node || t.IsTunnelled(member.Address) {
			continue
		}
		members = append(members, member.ID)
		if member.Pool == target.Pool {
			neighbours = append(neighbours, member.ID)
		}
		if !t.NeedsDial(member.ID) {
			connected = append(connected, member.ID)
		}
	}
	for _, nodes := range [][]clustermap.NodeID{neighbours, connected, members} {
		nodes = slices.DeleteFunc(nodes, func(node clustermap.NodeID) bool { return slices.Contains(candidates, node) })
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		candidates = append(candidates, nodes[:min(len(nodes), relayCandidateCount)]...)
	}
	results, timeout := make(chan clustermap.NodeID, len(candidates)), time.After(linkCheckInterval)
	for _, candidate := range candidates {
		t.callThroughRelay(candidate, c.node, methodProbe, func(_ []byte, err error) {
			if err != nil {
				candidate = 0
			}
			results <- candidate
		})
	}
	for range candidates {
		select {
		case relay := <-results:
			if relay != 0 {
				return relay
			}
		case <-timeout:
			return 0
		}
	}
	return 0
}

// checkSilence runs in each silenceInterval.
func (c *clientConn) checkSilence() {
	c.callMutex.Lock()
	hasCalls := len(c.pending) > 0
	c.callMutex.Unlock()
	c.silentIntervals++
	if count := c.readCount.Load(); count != c.silenceReadCount || !hasCalls {
		c.silenceReadCount, c.silentIntervals = count, 0
	}
	if c.silentIntervals >= 2 && c.mayTunnel.Load() {
		c.transport.requestLinkCheck(c.destination.address)
	}
}
