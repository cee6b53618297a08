package catalogclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/rpc"
)

// linkReportDelay exceeds the time in which a connection is dialled again after its node has returned.
const linkReportDelay = 15 * time.Second

// failedLink is a node to which a direct call has failed. It is forgotten once the node answers directly, or through no relay.
// A leader that has its quorum keeps leading although other nodes cannot reach it. They call it through a relay.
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
		r.client.transport.CallAroundFailedLink(relay, node, method, finish, parts...)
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
	ctx, cancel := context.WithTimeout(context.Background(), rpc.LinkCheckInterval)
	defer cancel()
	clusterMap, relay := l.client.view.GetMap(), clustermap.NodeID(0)
	node := clusterMap.GetNode(l.node)
	if node != nil && l.client.transport.Ping(ctx, l.node) != nil {
		relay = l.findRelay(clusterMap)
	}
	if l.relay.Store(uint32(relay)); relay == 0 {
		time.AfterFunc(rpc.LinkCheckInterval, func() { l.client.failedLinks.Delete(l.node) })
		return
	}
	if time.Since(l.startTime) >= linkReportDelay {
		l.client.faults.SetReportFor(4*rpc.LinkCheckInterval, fault.NewLinkDownReport(node.Name, node.Address))
	}
	time.AfterFunc(rpc.LinkCheckInterval, l.checkLink)
}

// findRelay returns the first of a few random nodes through which l.node answers, or zero.
func (l *failedLink) findRelay(clusterMap *clustermap.Map) clustermap.NodeID {
	transport := l.client.transport
	return transport.FindRelay(clusterMap, rpc.RelayQuery{
		Current: clustermap.NodeID(l.relay.Load()), Preferred: catalog.GetVoters(clusterMap, l.set),
		IsExcluded: func(relay clustermap.NodeID) bool {
			_, hasFailed := l.client.failedLinks.Load(relay)
			return hasFailed
		},
		Probe: func(relay clustermap.NodeID) error { return <-transport.PingThroughRelay(relay, l.node) },
	})
}
