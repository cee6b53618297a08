package rpc

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

const (
	// A node's handlers hold at most baseActiveBytes of requests at one time, and driveActiveBytes more for each drive, as its
	// memory target does. Large requests may use three quarters, so they cannot starve consensus.
	baseActiveBytes  = 384 << 20
	driveActiveBytes = 128 << 20
	maxActiveBytes   = 1 << 30
	// requestOverheadBytes approximates the goroutine and bookkeeping of a request.
	requestOverheadBytes = 4 << 10
	largeRequestBytes    = 128 << 10
)

// serverConn is an accepted connection.
type serverConn struct {
	*stream
	transport      *Transport
	admittedNode   clustermap.NodeID // of the first hello
	maxReplyBytes  int               // that the build of the first hello takes
	longReplyMutex sync.Mutex        // keeps the parts of a duplicated request's replies apart
	activeCount    atomic.Int64      // requests without a reply
	hasRelayable   atomic.Bool       // such a request has arrived since the last monitor tick

	// The read loop checks the peer again whenever the identity or the map changes.
	peer            hello
	checkedIdentity *identity
	checkedMap      *clustermap.Map
	refusal         error
	process         *peerProcess

	cancelMutex sync.Mutex
	cancels     map[uint64]context.CancelFunc

	lastReadCount uint64 // these belong to the monitor
	idleTicks     int
}

func (t *Transport) serveConn(conn net.Conn, endHandshake func()) {
	c := &serverConn{stream: newStream(t), transport: t, cancels: map[uint64]context.CancelFunc{}}
	c.attachConn(conn)
	defer context.AfterFunc(t.ctx, func() { _ = c.closeWithCause(errClosed) })()
	tunnel, err := c.acceptHello(endHandshake)
	endHandshake()
	if err == nil && tunnel.relay != 0 && tunnel.relay == t.GetNodeID() {
		t.logger.Debug("stopped relaying a connection", "target", tunnel.target, "cause", c.closeWithCause(t.relayTunnel(c.stream, tunnel)))
		return
	}
	if err != nil {
		t.metrics.refusedConnections.Inc()
		t.logger.Debug("refused a node-to-node connection", "remote", conn.RemoteAddr().String(), "cause", c.closeWithCause(err))
		return
	}
	c.admittedNode, c.maxReplyBytes = c.peer.from, MaxPayloadBytes
	if c.peer.formats.Newest >= clustermap.FormatVersion6 {
		c.maxReplyBytes = MaxReplyBytes
	}
	if !c.isBackground { // The link paces background replies, and their readers have budgets.
		c.countReplies(t.openReplyQueue(c.admittedNode))
	}
	t.servers.Store(c, nil)
	defer t.servers.Delete(c)
	t.metrics.connections.Inc()
	defer t.metrics.connections.Dec()
	t.goroutines.Go(c.runWriteLoop)
	_ = c.closeWithCause(c.readRequests())
	for origin := range t.responseConns.Range {
		t.responseConns.CompareAndDelete(origin, c)
	}
	c.cancelMutex.Lock()
	defer c.cancelMutex.Unlock()
	for _, cancel := range c.cancels {
		cancel()
	}
}

// acceptHello reads no hello if the connection is a tunnel through this node.
func (c *serverConn) acceptHello(endHandshake func()) (tunnel tunnelRequest, err error) {
	defer time.AfterFunc(handshakeTimeout, func() { _ = c.closeWithCause(errPeerUnresponsive) }).Stop()
	if err := c.transport.startWindow.WaitForStart(c.ctx, admission.StartHandshake); err != nil {
		return tunnel, err
	}
	startSequence := c.transport.processes.sequence.Load() // The TLS handshake proves that the peer runs after this.
	header, payload, err := c.readFrame()
	if err == nil && header.Kind == frame.Tunnel {
		if tunnel, err = decodeTunnelRequest(payload); err != nil || tunnel.relay == c.transport.GetNodeID() {
			return tunnel, err
		}
		if tunnel.target != c.transport.GetNodeID() {
			return tunnel, fmt.Errorf("%w: a tunnel through node %d to node %d", ErrWrongNode, tunnel.relay, tunnel.target)
		}
		header, payload, err = c.readFrame()
	}
	if err != nil {
		return tunnel, err
	}
	endHandshake() // The peer has the secret, so its admission must not count against anonymous connections.
	return tunnel, c.admitPeer(header, payload, tunnel.relay, startSequence)
}

func (c *serverConn) admitPeer(header frame.Header, payload []byte, relay clustermap.NodeID, startSequence uint64) (err error) {
	if header.Kind != frame.Hello || admission.Class(header.Hint) >= admission.ClassCount {
		return fmt.Errorf("%w: first frame has kind %d and work class %d", errMalformedFrame, header.Kind, header.Hint)
	}
	c.setWorkClass(admission.Class(header.Hint))
	c.limitSocketBuffers()
	if c.peer, err = decodeHello(payload); err == nil {
		err = cmp.Or(c.checkPeer(), c.checkProcesses())
	}
	if err == nil && c.peer.to != 0 {
		c.process, err = c.transport.admitDialler(c.peer.from, relay, header.CallID, startSequence)
	}
	if err != nil {
		_ = writeFrame(c.conn, frame.Header{Kind: frame.Refusal}, encodeError(err)) // the connection closes in any case
		return err
	}
	return writeFrame(c.conn, frame.Header{Kind: frame.Reply, CallID: c.transport.incarnation}, nil)
}

func (c *serverConn) checkProcesses() error {
	if c.peer.to == 0 {
		return nil
	}
	return c.transport.checkProcesses(c.process)
}

func (c *serverConn) checkPeer() error {
	self := c.transport.identity.Load()
	if current := self.getMap(); self != c.checkedIdentity || current != c.checkedMap {
		c.checkedIdentity, c.checkedMap = self, current
		c.refusal = cmp.Or(self.checkPeer(c.peer, current), checkFormats(c.peer, current))
	}
	return c.refusal
}

func (c *serverConn) readRequests() error {
	for {
		// A peer that does not read its replies gets no more requests executed.
		if err := c.waitForSpace(c.transport.ctx); err != nil {
			return err
		}
		header, payload, err := c.readFrame()
		if err := cmp.Or(err, c.checkProcesses()); err != nil {
			return err
		}
		switch header.Kind {
		case frame.Request:
			if err := c.startRequest(header, payload); err != nil {
				c.queueFrame(frame.Header{Kind: frame.Refusal, CallID: header.CallID}, encodeError(err))
			}
		case frame.Message:
			c.receiveMessage(Method(header.Method), payload)
		case frame.Cancel:
			c.cancelRequest(header.CallID)
		case frame.Hello:
			if c.peer, err = decodeHello(payload); err != nil {
				return err
			}
			c.checkedIdentity = nil
		default:
			return fmt.Errorf("%w: kind %d", errMalformedFrame, header.Kind)
		}
	}
}

func (c *serverConn) receiveMessage(method Method, message []byte) {
	handler, origin := c.transport.getHandler(method).message, messageOrigin{c.peer.from, method}
	if handler == nil || c.checkPeer() != nil {
		return
	}
	if last, _ := c.transport.responseConns.Load(origin); last != c {
		c.transport.responseConns.Store(origin, c)
	}
	handler(origin.node, message)
}

// startRequest runs the handler, or returns the reason to refuse the request.
func (c *serverConn) startRequest(header frame.Header, request []byte) error {
	if err := c.checkPeer(); err != nil {
		return err
	}
	handler, err := c.transport.getRequestHandler(Method(header.Method))
	if err != nil {
		return err
	}
	cost, limit := int64(len(request)+requestOverheadBytes), c.transport.activeLimit
	if len(request) >= largeRequestBytes {
		limit -= limit / 4
	}
	if c.transport.activeBytes.Add(cost) > limit {
		c.transport.activeBytes.Add(-cost)
		return ErrOverloaded
	}
	c.activeCount.Add(1)
	if handler.isRelayable {
		c.hasRelayable.Store(true)
		c.transport.fanIn.requestCount.Add(1)
	}
	from, id, ownsReply := c.peer.from, header.CallID, handler.ownsReplies
	if handler.async != nil {
		handler.async(from, request, func(reply []byte, err error) { c.finishRequest(id, cost, reply, ownsReply, err) })
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.cancelMutex.Lock()
	c.cancels[id] = cancel
	c.cancelMutex.Unlock()
	c.transport.runTask(func() {
		reply, err := handler.blocking(ctx, from, request)
		c.finishRequest(id, cost, reply, false, err)
		c.cancelRequest(id)
	})
	return nil
}

func (c *serverConn) finishRequest(id uint64, cost int64, reply []byte, ownsReply bool, err error) {
	if err == nil {
		err = checkSize(len(reply), c.maxReplyBytes)
	}
	header := frame.Header{Kind: frame.Reply, CallID: id}
	if err != nil {
		header.Kind, reply = frame.Failure, encodeError(err)
	}
	if c.transport.fanIn.asksForRelays.Load() {
		header.Hint = frame.HintUseRelays
	}
	header.Hint |= uint8(c.transport.loadHint.Load())
	if len(reply) > MaxPayloadBytes {
		c.longReplyMutex.Lock()
		defer c.longReplyMutex.Unlock()
		ownsReply = false // Its last part is no whole buffer.
	}
	for ; len(reply) > MaxPayloadBytes; reply = reply[MaxPayloadBytes:] {
		c.queueFrame(frame.Header{Kind: frame.ReplyPart, CallID: id}, reply[:MaxPayloadBytes])
	}
	if ownsReply && err == nil {
		c.queueOwnedFrame(header, reply)
	} else {
		c.queueFrame(header, reply)
	}
	c.activeCount.Add(-1)
	c.transport.activeBytes.Add(-cost)
}

func (c *serverConn) cancelRequest(id uint64) {
	c.cancelMutex.Lock()
	cancel := c.cancels[id]
	delete(c.cancels, id)
	c.cancelMutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

// checkLiveness sends the keepalive that the dialler expects, and closes a
// connection that a live dialler would have closed as idle.
func (c *serverConn) checkLiveness() {
	active := c.activeCount.Load() > 0
	if (active || !c.wroteLast.Load()) && !c.isFull() {
		c.queueFrame(frame.Header{Kind: frame.Keepalive})
	}
	c.idleTicks++
	if count := c.readCount.Load(); count != c.lastReadCount || active {
		c.lastReadCount, c.idleTicks = count, 0
	}
	if c.idleTicks >= 2*maxIdleTicks {
		_ = c.closeWithCause(errIdle)
	}
}
