package rpc

import (
	"cmp"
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

// DefaultLinkBytesPerSecond is assumed for a link that reports no speed: 1 Gbit/s.
const DefaultLinkBytesPerSecond = 125e6

// backgroundLinkShare of each direction is for background work, so a client's message waits for half a piece on average.
const backgroundLinkShare = 0.5

// processorResource is the CPU time of a node. Its unit is the time that it takes to transfer a byte.
var processorResource = admission.Resource{
	Name: "CPU",
	// With 2 ms of delay in a round trip, scans get 40% of a core.
	QueuedCost: pieceBytes,
	MinRate:    32 << 20,
}

// LinkConfig describes the network interface of a node.
type LinkConfig struct {
	// BytesPerSecond is the speed of each direction. Zero selects DefaultLinkBytesPerSecond.
	BytesPerSecond float64
	// ReadSentBytes and ReadReceivedBytes return the interface's totals, for all processes. They may be nil.
	ReadSentBytes, ReadReceivedBytes func() float64
}

// Link admits a node's background transfers, and the CPU time of its scans.
//
// Each background class has connections of its own, and both ends pass every piece through their Link: the sender
// before it writes, and the receiver before it reads on. Each direction has an admission.Budget.
//
// The embedded Gate admits CPU time, by the excess of a round trip on the clients' connections over the shortest one.
// That includes the queues of the kernel and of Go's scheduler.
type Link struct {
	*admission.Gate
	sendGate, receiveGate *admission.Gate
	transport             *Transport
	probes
	trial linkTrial
}

func (l *Link) initialize(transport *Transport, config LinkConfig) {
	l.Gate, l.transport = admission.NewGate(processorResource), transport
	newGate := func(name string, readUsage func() float64) *admission.Gate {
		return l.NewBudgetSibling(admission.Budget{
			Name: name, Capacity: cmp.Or(config.BytesPerSecond, DefaultLinkBytesPerSecond), MaxShare: backgroundLinkShare,
			ReadUsage: readUsage,
		})
	}
	l.sendGate, l.receiveGate = newGate("outgoing link", config.ReadSentBytes), newGate("incoming link", config.ReadReceivedBytes)
	l.startTrial()
}

// GetBudget returns the bytes per second that background work may send, and receive, while the node has clients.
func (l *Link) GetBudget() float64 { return l.sendGate.GetStatistics().Rate }

// GetLink returns the node's Link.
func (t *Transport) GetLink() *Link { return &t.link }

// Admit returns when work in the class of ctx may start that takes as much CPU time as a transfer of byteCount.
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
