package catalogclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A leader that has its quorum keeps leading although other nodes cannot reach it. They call it through a relay.
const (
	// linkCheckInterval separates the checks of a failed link, and is the timeout of their probes.
	linkCheckInterval = time.Second
	// A check tries the current relay, and relayCandidateCount each of the set's voters, the connected nodes and all members.
	relayCandidateCount = 2
	// linkReportDelay exceeds the time in which a connection is dialled again after its node has returned.
	linkReportDelay = 15 * time.Second
)

// failedLink is a node to which a direct call has failed. It is forgotten once the node answers directly, or through no relay.
type failedLink struct {
	*route    // of that call
	node      clustermap.NodeID
	relay     atomic.Uint32 // a node ID, or zero
	startTime time.Time
}

// send starts a call, through a relay while only that reaches node. results must have room for its result.
func (r *route) send(
	results chan<- callResult, node clustermap.NodeID, class rpc.Class, method rpc.Method, parts ...[]byte,
) {
	finish := func(reply []byte, err error) {
		if err != nil && node != 0 && matchesAny(err, rpc.ErrNotSent, rpc.ErrConnectionLost) && !errors.Is(err, rpc.ErrOverloaded) {
			link := &failedLink{route: r, node: node, startTime: time.Now()}
			if _, isKnown := r.client.failedLinks.LoadOrStore(node, link); !isKnown {
				go link.checkLink()
			}
		}
		results <- callResult{node, reply, err}
	}
	if relay := r.client.getLinkRelay(node); relay != 0 {
		r.client.transport.CallThroughRelay(relay, node, method, finish, parts...)
	} else {
		r.client.transport.CallAsync(node, class, method, finish, parts...)
	}
}

func (c *router) getLinkRelay(node clustermap.NodeID) clustermap.NodeID {
	if link, found := c.failedLinks.Load(node); found {
		return clustermap.NodeID(link.(*failedLink).relay.Load())
	}
	return 0
}

// checkLink chooses the relay again each time, so one that passes probes but declines calls is not kept.
func (l *failedLink) checkLink() {
	ctx, cancel := context.WithTimeout(context.Background(), linkCheckInterval)
	defer cancel()
	clusterMap, relay := l.client.view.GetMap(), clustermap.NodeID(0)
	node := clusterMap.GetNode(l.node)
	if node != nil && clusterMap.GetFormatVersion() >= clustermap.FormatVersion3 && l.client.transport.Ping(ctx, l.node) != nil {
		relay = l.findRelay(clusterMap)
	}
	if l.relay.Store(uint32(relay)); relay == 0 {
		time.AfterFunc(linkCheckInterval, func() { l.client.failedLinks.Delete(l.node) })
		return
	}
	if time.Since(l.startTime) >= linkReportDelay {
		l.client.faults.SetReportFor(4*linkCheckInterval, fault.Report{
			Kind: fault.LinkDown, Subject: node.Name,
			Cause:  fmt.Sprintf("it cannot connect to %s at %s, although other nodes can", node.Name, node.Address),
			Remedy: "check the routes and firewall rules between the two nodes",
		})
	}
	time.AfterFunc(linkCheckInterval, l.checkLink)
}

// findRelay returns the first of a few random nodes through which l.node answers, or zero.
func (l *failedLink) findRelay(clusterMap *clustermap.Map) clustermap.NodeID {
	transport := l.client.transport
	var members, connected, candidates []clustermap.NodeID
	if current := clustermap.NodeID(l.relay.Load()); current != 0 {
		candidates = append(candidates, current)
	}
	for _, member := range clusterMap.ListMemberNodes() {
		members = append(members, member.ID)
		if !transport.NeedsDial(member.ID) {
			connected = append(connected, member.ID)
		}
	}
	for _, nodes := range [][]clustermap.NodeID{slices.Clone(catalog.GetVoters(clusterMap, l.set)), connected, members} {
		nodes = slices.DeleteFunc(nodes, func(node clustermap.NodeID) bool {
			_, hasFailed := l.client.failedLinks.Load(node)
			return hasFailed || node == transport.GetNodeID() || slices.Contains(candidates, node)
		})
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		candidates = append(candidates, nodes[:min(len(nodes), relayCandidateCount)]...)
	}
	results, timeout := make(chan callResult, len(candidates)), time.After(linkCheckInterval)
	for _, candidate := range candidates {
		go func() { results <- callResult{node: candidate, err: <-transport.PingThroughRelay(candidate, l.node)} }()
	}
	for range candidates {
		select {
		case result := <-results:
			if result.err == nil {
				return result.node
			}
		case <-timeout:
			return 0
		}
	}
	return 0
}
