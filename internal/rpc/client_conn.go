package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

var (
	errPeerUnresponsive = errors.New("peer stopped responding")
	errIdle             = errors.New("connection was idle")
)

// destination identifies an outgoing connection. node is zero for CallAddress.
type destination struct {
	address   string
	node      clustermap.NodeID
	class     Class
	workClass admission.Class
	tunnel    tunnelRoute
}

// clientConn is one attempt to connect and, if that succeeds, the connection.
type clientConn struct {
	*stream
	transport   *Transport
	destination destination
	process     *peerProcess // belongs to the read loop
	// unreachable holds the previous attempt's timeout until this attempt
	// succeeds. Calls fail at once meanwhile instead of waiting for the dial.
	unreachable   atomic.Pointer[connFailure]
	failure       atomic.Pointer[connFailure] // set under callMutex; final
	asksForRelays atomic.Bool                 // as of the last reply
	lastHint      atomic.Uint32               // likewise
	mayTunnel     atomic.Bool                 // it has had a call that a tunnel could carry. Probes alone must not cause further probes.
	used          atomic.Bool                 // a frame was queued since the last monitor tick

	// settledTime is nil until the handshake succeeds, and then as long after that as the dial has taken.
	settledTime atomic.Pointer[time.Time]

	callMutex  sync.Mutex
	lastCallID uint64
	pending    map[uint64]Callback

	minRoundTrip time.Duration // of the Link's probes; belongs to the read loop

	lastReadCount, silenceReadCount             uint64 // these belong to the monitor
	unansweredTicks, idleTicks, silentIntervals int
}

type connFailure struct {
	err        error // matches ErrNotSent
	time       time.Time
	dialFailed bool
	timedOut   bool
}

func (t *Transport) getHello(to clustermap.NodeID) hello {
	self := t.identity.Load()
	h := hello{from: self.node, to: to, formats: clustermap.GetSupportedFormats(), clusterID: self.clusterID}
	if current := self.getMap(); current != nil {
		h.activeFormat = current.GetFormatVersion()
	}
	return h
}

func (c *clientConn) runConnection() {
	start := time.Now()
	if err := c.dialPeer(); err != nil {
		c.metrics.dialFailures.Inc()
		c.failCalls(c.closeWithCause(err), connFailure{dialFailed: true, timedOut: time.Since(start) >= slowDialDuration})
		return
	}
	c.unreachable.Store(nil)
	c.settledTime.Store(new(time.Now().Add(time.Since(start))))
	c.metrics.connections.Inc()
	defer c.metrics.connections.Dec()
	c.transport.goroutines.Go(c.runWriteLoop)
	c.failCalls(c.closeWithCause(c.readReplies()), connFailure{})
}

func (c *clientConn) dialPeer() error {
	t := c.transport
	startSequence := t.processes.sequence.Load()
	if err := cmp.Or(t.startWindow.WaitForStart(c.ctx, admission.StartHandshake), c.checkProcesses()); err != nil {
		return err
	}
	incarnation, err := c.exchangeHellos(t.incarnation, handshakeTimeout)
	if errors.Is(err, ErrDuplicateNode) {
		t.recordDuplicate(err)
	}
	c.recordEviction(err)
	if err != nil || c.destination.node == 0 {
		return err
	}
	if c.process, err = t.processes.admitProcess(c.destination.node, incarnation, startSequence); errors.Is(err, ErrDuplicateNode) {
		return errPeerSuperseded
	}
	return err
}

// recordEviction ignores a node that was dialled by its address, which may itself be evicted, and have any map.
func (c *clientConn) recordEviction(refusal error) {
	if errors.Is(refusal, ErrEvicted) && c.destination.node != 0 {
		c.transport.MarkEvicted()
	}
}

func (c *clientConn) checkProcesses() error {
	if c.destination.node == 0 {
		return nil
	}
	return c.transport.checkProcesses(c.process)
}

// exchangeHellos connects, states incarnation, and returns that of the acceptor.
func (c *clientConn) exchangeHellos(incarnation uint64, timeout time.Duration) (uint64, error) {
	ctx, cancel := context.WithTimeout(c.transport.ctx, timeout)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	conn, err := c.dialDestination(ctx)
	if err != nil {
		return 0, err
	}
	c.attachConn(conn)
	c.limitSocketBuffers()
	defer context.AfterFunc(ctx, func() { _ = c.closeWithCause(errPeerUnresponsive) })()
	header := frame.Header{Kind: frame.Hello, Hint: uint8(c.destination.workClass), CallID: incarnation}
	if err := writeFrame(conn, header, c.transport.getHello(c.destination.node).encode()); err != nil {
		return 0, err
	}
	header, payload, err := c.readFrame()
	if err == nil && header.Kind != frame.Reply {
		return 0, decodeError(payload)
	}
	return header.CallID, err
}

func (c *clientConn) dialDestination(ctx context.Context) (net.Conn, error) {
	if c.destination.tunnel.relay != 0 {
		return c.transport.dialTunnel(ctx, c.destination.tunnel)
	}
	return c.transport.network.Dial(ctx, c.destination.address)
}

func (c *clientConn) readReplies() error {
	var parts [][]byte // of the reply to partsID. The peer sends those of one reply at a time.
	var partsID uint64
	for {
		header, payload, err := c.readFrame()
		if err := cmp.Or(err, c.checkProcesses()); err != nil {
			return err
		}
		switch header.Kind {
		case frame.Keepalive:
			continue
		case frame.Message:
			c.receiveResponse(Method(header.Method), payload)
			continue
		case frame.ReplyPart:
			if len(parts) > 0 && header.CallID != partsID || len(parts) >= MaxReplyBytes/MaxPayloadBytes {
				return fmt.Errorf("%w: part of reply %d after %d parts of reply %d", errMalformedFrame, header.CallID, len(parts), partsID)
			}
			parts, partsID = append(parts, payload), header.CallID
			continue
		case frame.Reply:
			if len(parts) > 0 && header.CallID == partsID {
				payload, parts = joinParts(append(parts, payload)...), nil
			}
		case frame.Failure:
			payload, err = nil, decodeError(payload)
		case frame.Refusal:
			refusal := decodeError(payload)
			c.recordEviction(refusal)
			payload, err = nil, c.wrapError(ErrNotSent, refusal)
		default:
			return fmt.Errorf("%w: kind %d", errMalformedFrame, header.Kind)
		}
		if asksForRelays := header.Hint&frame.HintUseRelays != 0; asksForRelays != c.asksForRelays.Load() {
			c.asksForRelays.Store(asksForRelays)
		}
		if hint := uint32(header.Hint); hint != c.lastHint.Load() {
			c.lastHint.Store(hint)
		}
		if callback := c.takeCall(header.CallID); callback != nil {
			callback(payload, err)
		}
	}
}

// receiveResponse delivers a message that the peer sent with SendResponse.
func (c *clientConn) receiveResponse(method Method, message []byte) {
	handler, self, peer := c.transport.getHandler(method).message, c.transport.identity.Load(), hello{from: c.destination.node}
	if handler != nil && peer.from != 0 && self.checkPeer(peer, self.getMap()) == nil {
		handler(peer.from, message)
	}
}

// wrapError keeps the identity only of this package's causes. A caller must not
// mistake the connection's io.EOF or dial deadline for its own.
func (c *clientConn) wrapError(outcome, cause error) error {
	if _, coded := errors.AsType[*codedError](cause); !coded && !errors.Is(cause, ErrWrongSecret) {
		cause = errors.New(cause.Error())
	}
	if c.destination.tunnel.relay != 0 {
		outcome = fmt.Errorf("%w: %w", outcome, ErrRelayFailed)
	}
	return fmt.Errorf("%w: %s: %w", outcome, c.destination.address, cause)
}

// failCalls fails the pending calls and all later ones.
func (c *clientConn) failCalls(cause error, failure connFailure) {
	failure.err, failure.time = c.wrapError(ErrNotSent, cause), time.Now()
	c.callMutex.Lock()
	c.failure.Store(&failure)
	pending := c.pending
	c.pending = nil
	c.callMutex.Unlock()
	err := failure.err
	if !failure.dialFailed {
		err = c.wrapError(ErrConnectionLost, cause)
	}
	c.transport.logger.Debug("outgoing connection ended", "address", c.destination.address, "cause", cause)
	if len(pending) > 0 && c.mayTunnel.Load() {
		c.transport.requestLinkCheck(c.destination.address)
	}
	for _, callback := range pending {
		callback(nil, err)
	}
}

// startCall queues a request. Unless it returns an error, callback runs exactly
// once, or is removed by takeCall.
// registerCall returns the header of the request that the caller must send.
func (c *clientConn) registerCall(method Method, callback Callback) (frame.Header, error) {
	c.callMutex.Lock()
	if failure := c.failure.Load(); failure != nil {
		c.callMutex.Unlock()
		return frame.Header{}, failure.err
	}
	c.lastCallID++
	id := c.lastCallID
	c.pending[id] = callback
	if c.destination.class == ClassInteractive {
		c.pause.recordPendingCalls(len(c.pending))
	}
	c.callMutex.Unlock()
	return frame.Header{Kind: frame.Request, Method: uint16(method), CallID: id}, nil
}

func (c *clientConn) sendFrame(header frame.Header, parts [][]byte) {
	c.recordUse(header)
	c.queueFrame(header, parts...)
	if header.Kind == frame.Message {
		c.pause.recordMessage()
	}
}

func (c *clientConn) recordUse(header frame.Header) {
	if !c.used.Load() {
		c.used.Store(true)
	}
	c.metrics.countMessage(Method(header.Method))
}

func (c *clientConn) takeCall(id uint64) Callback {
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	callback := c.pending[id]
	delete(c.pending, id)
	return callback
}

func (c *clientConn) isNearIdleLimit() bool {
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	return c.idleTicks >= maxIdleTicks/3
}

// checkLiveness closes a dead or idle connection. A live peer sends a frame in
// every tick in which it has received bytes or has a handler running.
func (c *clientConn) checkLiveness() {
	c.callMutex.Lock()
	defer c.callMutex.Unlock()
	c.unansweredTicks++
	if count := c.readCount.Load(); count != c.lastReadCount || len(c.pending) == 0 && !c.wroteLast.Load() && c.queuedBytes.Load() == 0 {
		c.lastReadCount, c.unansweredTicks = count, 0
	}
	c.idleTicks++
	if c.used.Swap(false) || len(c.pending) > 0 {
		c.idleTicks = 0
	}
	switch {
	case c.unansweredTicks >= maxUnansweredTicks:
		_ = c.closeWithCause(errPeerUnresponsive)
	case c.idleTicks >= maxIdleTicks:
		c.failure.Store(&connFailure{err: c.wrapError(ErrNotSent, errIdle), time: time.Now()})
		_ = c.closeWithCause(errIdle)
	}
}
