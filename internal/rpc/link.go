package rpc

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// A background connection sends or reads a piece at a time: what the link carries in pieceDuration. A client's
	// message may wait behind one. But each piece also wakes threads on both nodes, which costs more where the network
	// uses their cores. See journal/link-pieces.md.
	pieceDuration = 2 * time.Millisecond
	minPieceBytes = 3 * chunkBytes
	maxPieceBytes = 16 * chunkBytes
	// minCreditBytes lets some dozens of small messages share one wait for the gate.
	minCreditBytes = 4 << 10
	// A connection transfers trickleBytes in each trickleInterval for which it waits, because the queue of a slow link's gate
	// can be longer than maxUnansweredTicks. A request and its keepalive pass four gates.
	trickleInterval = monitorInterval / 2
	trickleBytes    = 256
	// scanPieceBytes is the unit of the gates that follow the probes' delay: a millisecond of a 1 Gbit/s link.
	scanPieceBytes = 96 << 10
	// probeInterval gives the gate five samples for each of its steps.
	probeInterval = 20 * time.Millisecond
)

// MinUnknownLinkRate is what each direction of a link of unknown speed always admits. On virtual machines whose
// network uses their own cores, 40 and 55 MB/s kept the clients' p99, and 65 MB/s did not. See journal/budgets.md.
const MinUnknownLinkRate = 50e6

// backgroundLinkShare of each direction is for background work, so a client's message waits for half a piece on average.
const backgroundLinkShare = 0.5

// The spacing of requests. See journal/spaced-reads.md.
const (
	// requestRateFactor times the receive gate's rate is requested, so that the gate remains the limit, and a steered one can grow.
	requestRateFactor = 1.25
	// After maxSpacedPieces of a reply its window has arrived, and the gate paces the rest.
	maxSpacedPieces = 8
)

// processorResource is the CPU time of a node. Its unit is the time that it takes to transfer a byte.
var processorResource = admission.Resource{
	Name: admission.ResourceScans,
	// With 2 ms of delay in a round trip, scans get 40% of a core.
	QueuedCost: scanPieceBytes,
	MinRate:    32 << 20,
}

// LinkConfig describes the network interface of a node.
type LinkConfig struct {
	// BytesPerSecond is the speed of each direction. It is zero if that is unknown.
	BytesPerSecond float64
	// ReadSentBytes and ReadReceivedBytes return the interface's totals, for all processes. They may be nil.
	ReadSentBytes, ReadReceivedBytes func() float64
	// GetStealShares, if set, is governor.StealMeter.GetShares.
	GetStealShares func() (recent, peak float64)
}

// Link admits a node's background transfers, and the CPU time of its scans.
//
// Each background class has connections of its own, and both ends pass every piece through their Link: the sender
// before it writes, and the receiver before it reads on. Each direction has an admission.Budget. Without a
// known speed it has MinUnknownLinkRate, and more while the probes meet less than a millisecond of delay.
//
// The embedded Gate admits CPU time, by the excess of a round trip on the clients' connections over the shortest one.
// That includes the queues of the kernel and of Go's scheduler.
type Link struct {
	*admission.Gate
	sendGate, receiveGate *admission.Gate
	pieceBytes            int
	// nextRequestTimes has, for each class, when AdmitRequest may return next. The request that waits for that time holds it.
	nextRequestTimes [admission.ClassCount]chan time.Time
	// pieceTime is how long a piece occupies the link. It is zero if the speed is unknown.
	pieceTime      time.Duration
	transport      *Transport
	getStealShares func() (recent, peak float64) // may be nil
	probes
}

func (l *Link) initialize(transport *Transport, config LinkConfig) {
	l.Gate, l.transport = admission.NewGate(processorResource).ReportUsage(0), transport
	l.getStealShares = config.GetStealShares
	newGate := func(name string, readUsage func() float64) *admission.Gate {
		if config.BytesPerSecond == 0 {
			return l.NewSibling(admission.Resource{
				Name: name, QueuedCost: scanPieceBytes / 2, MinRate: MinUnknownLinkRate, MaxLateness: admission.TransferLateness,
			}).ReportUsage(0)
		}
		return l.NewBudgetSibling(admission.Budget{
			Name: name, Capacity: config.BytesPerSecond, MaxShare: backgroundLinkShare, ReadUsage: readUsage,
		}).ReportUsage(0)
	}
	l.sendGate = newGate(admission.ResourceOutgoingLink, config.ReadSentBytes)
	l.receiveGate = newGate(admission.ResourceIncomingLink, config.ReadReceivedBytes)
	for class := range l.nextRequestTimes {
		l.nextRequestTimes[class] = make(chan time.Time, 1)
		l.nextRequestTimes[class] <- time.Time{}
	}
	speed := cmp.Or(config.BytesPerSecond, MinUnknownLinkRate/backgroundLinkShare)
	l.pieceBytes = min(max(int(math.Round(speed*pieceDuration.Seconds()/chunkBytes))*chunkBytes, minPieceBytes), maxPieceBytes)
	if config.BytesPerSecond > 0 {
		l.pieceTime = time.Duration(float64(l.pieceBytes) / config.BytesPerSecond * float64(time.Second))
	}
}

// linkCredit is what a background connection may still transfer in one direction.
type linkCredit struct {
	byteCount int // negative after a trickle
	// admitted is nil unless a piece of queuedBytes waits in the gate.
	admitted    <-chan struct{}
	queuedBytes int
}

// awaitPiece adds a piece of pieceBytes to credit when gate admits it. After trickleInterval it returns false instead,
// and the piece stays queued for the next call. The caller then transfers trickleBytes.
func (l *Link) awaitPiece(ctx context.Context, gate *admission.Gate, credit *linkCredit, pieceBytes int) (isAdmitted bool, err error) {
	if credit.admitted == nil {
		class := admission.GetClass(ctx)
		if !l.IsLimited(class) {
			gate.RecordUngatedTime(l.pieceTime * time.Duration(pieceBytes) / time.Duration(l.pieceBytes))
			credit.byteCount += pieceBytes
			return true, context.Cause(ctx)
		}
		if l.pieceTime == 0 {
			l.scheduleProbe()
		}
		credit.admitted, credit.queuedBytes = gate.Enqueue(class, float64(pieceBytes)), pieceBytes
	}
	select {
	case <-credit.admitted:
		credit.byteCount, credit.admitted = credit.byteCount+credit.queuedBytes, nil
		return true, nil
	case <-time.After(trickleInterval):
		return false, nil
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

// AdmitRequest returns when work in the class of ctx may ask node for a reply of replyBytes.
//
// The receive gate holds a sender back only once their socket buffers are full. Without this spacing, the k replies
// to the reads of one stripe would start together, and queue k windows in the network ahead of the clients' messages.
func (l *Link) AdmitRequest(ctx context.Context, node clustermap.NodeID, replyBytes int) error {
	class := admission.GetClass(ctx)
	isUrgent := class == admission.ClassCriticalRepair || class == admission.ClassUrgentRepair
	if !l.IsLimited(class) || isUrgent || node == l.transport.GetNodeID() {
		return nil
	}
	var nextTime time.Time
	select {
	case nextTime = <-l.nextRequestTimes[class]:
		defer func() { l.nextRequestTimes[class] <- nextTime }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if now := time.Now(); nextTime.Before(now.Add(-pieceDuration)) {
		nextTime = now.Add(-pieceDuration)
	} else if nextTime.After(now) {
		if err := wait.Sleep(ctx, nextTime.Sub(now)); err != nil {
			return err
		}
	}
	rate := requestRateFactor * l.receiveGate.GetStatistics().Rate
	nextTime = nextTime.Add(time.Duration(float64(min(replyBytes, maxSpacedPieces*l.pieceBytes)) / rate * float64(time.Second)))
	return nil
}

// GetBudget returns the bytes per second that background work may send, and receive, while the node has clients.
func (l *Link) GetBudget() float64 { return l.sendGate.GetStatistics().Rate }

// CountQueuedBytes returns the bytes of background work that wait to be sent.
func (l *Link) CountQueuedBytes() (total int64) {
	addStream := func(s *stream) {
		if s.isBackground && s.ctx.Err() == nil {
			total += s.queuedBytes.Load()
		}
	}
	for client := range l.transport.iterateClients {
		addStream(client.stream)
	}
	for server := range l.transport.servers.Range {
		addStream(server.(*serverConn).stream)
	}
	return total
}

// GetLink returns the node's Link.
func (t *Transport) GetLink() *Link { return &t.link }

// Admit returns when work in the class of ctx may start that takes as much CPU time as a transfer of byteCount.
func (l *Link) Admit(ctx context.Context, byteCount int64) error {
	for ; byteCount > 0 && l.IsLimited(admission.GetClass(ctx)); byteCount -= scanPieceBytes {
		l.scheduleProbe()
		if err := l.Wait(ctx, float64(min(byteCount, scanPieceBytes))); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (l *Link) scheduleProbe() {
	if l.isProbeDue.CompareAndSwap(false, true) {
		time.AfterFunc(probeInterval, l.sendProbe)
	}
}
