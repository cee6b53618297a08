package rpc

import (
	"context"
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
)

// linkResource is a node's link, in both directions, together with the processors that serve it. Its unit is the byte.
var linkResource = admission.Resource{
	Name: "network link",
	// With 2 ms of delay in a round trip, background work gets 50 MB/s. See journal/admission.md for other values.
	QueuedCost: pieceBytes,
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
	transport *Transport
	probes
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
