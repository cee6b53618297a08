package rpc

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
)

const (
	// pieceBytes is what a background connection sends or reads at a time: a millisecond of a 1 Gbit/s link.
	pieceBytes = 3 * chunkBytes
	// backgroundSocketBytes sizes the socket buffers of a background connection. TCP's window is then the
	// receiver's credit for about two pieces, and the rest of a transfer waits in memory, not in the network.
	backgroundSocketBytes = 128 << 10
	// probeInterval gives the gate five samples for each of its steps.
	probeInterval = 20 * time.Millisecond
	// probedPeerCount is few enough to know each one's shortest round trip, and enough to outvote a slow one.
	probedPeerCount = 8
	// maxDelaySample keeps one paused peer from deciding a step.
	maxDelaySample = 20 * time.Millisecond

	// methodProbe has an empty request and reply.
	methodProbe Method = 1
)

// linkResource is a node's link, in both directions, together with the processors that serve it. Its unit is the byte.
var linkResource = admission.Resource{
	Name: "network link",
	// With 2 ms of delay in a round trip, background work gets 200 MB/s. See journal/admission.md for other values.
	QueuedCost: 4 * pieceBytes,
	// At the floor, 16 nodes store 400 MB/s with 12+4, and the largest transfers end within their timeouts.
	MinRate: 32 << 20,
}

// Link admits a node's background work by the delay that clients' messages meet.
//
// Each background class has connections of its own, and both ends pass every piece through their Link: the sender
// before it writes, and the receiver before it reads on. The delay is the excess of a round trip on the clients'
// connections over the shortest one. So it includes the queues of the network, the kernel and Go's scheduler.
type Link struct {
	*admission.Gate
	transport  *Transport
	isProbeDue atomic.Bool

	mutex       sync.Mutex
	probedPeers []*clientConn // the rest of the current round
}

// GetLink returns the node's Link.
func (t *Transport) GetLink() *Link { return &t.link }

// Admit returns when work in the class of ctx may start that loads the node as much as a transfer of byteCount.
// The transport calls it for transfers. Other callers pay for their CPU time with it.
func (l *Link) Admit(ctx context.Context, byteCount int64) error {
	for ; byteCount > 0 && l.IsLimited(admission.GetClass(ctx)); byteCount -= pieceBytes {
		if l.isProbeDue.CompareAndSwap(false, true) {
			time.AfterFunc(probeInterval, l.sendProbe)
		}
		if err := l.Wait(ctx, float64(min(byteCount, pieceBytes))); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// sendProbe does not count as a use of the connection. A peer of format version 2 refuses it, which is an answer too.
func (l *Link) sendProbe() {
	l.isProbeDue.Store(false)
	peer := l.selectProbedPeer()
	if peer == nil {
		return
	}
	startTime := time.Now()
	header, err := peer.registerCall(methodProbe, func([]byte, error) {
		if peer.failure.Load() == nil {
			roundTrip := time.Since(startTime)
			peer.minRoundTrip = min(cmp.Or(peer.minRoundTrip, roundTrip), roundTrip)
			l.RecordDelay(min(roundTrip-peer.minRoundTrip, maxDelaySample))
		}
	})
	if err == nil {
		peer.metrics.countMessage(methodProbe)
		peer.queueFrame(header)
	}
}

// selectProbedPeer takes the connected peers with the nearest IDs in turn. They are usually in this node's pool.
func (l *Link) selectProbedPeer() (peer *clientConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.probedPeers) == 0 {
		peers := slices.DeleteFunc(slices.Collect(l.transport.iterateClients), func(c *clientConn) bool {
			return c.destination.class != ClassInteractive || c.destination.node == 0 || c.readCount.Load() == 0 ||
				c.failure.Load() != nil
		})
		self := l.transport.GetNodeID()
		slices.SortFunc(peers, func(a, b *clientConn) int {
			return cmp.Compare((a.destination.node-1)^(self-1), (b.destination.node-1)^(self-1))
		})
		l.probedPeers = peers[:min(len(peers), probedPeerCount)]
	}
	if len(l.probedPeers) > 0 {
		peer, l.probedPeers = l.probedPeers[0], l.probedPeers[1:]
	}
	return peer
}
