package rpc

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

// Callback receives the result of CallAsync and owns reply. It may run on a
// connection's read loop and must not block.
type Callback = func(reply []byte, err error)

// Call sends the concatenation of parts and waits for the reply, which the caller
// owns. parts may be reused when Call returns. An error that
// matches ErrNotSent means that the handler did not run; after ErrConnectionLost
// or the context's error, it may have run or may still run.
func (t *Transport) Call(ctx context.Context, node clustermap.NodeID, class Class, method Method, parts ...[]byte) ([]byte, error) {
	target := destination{node: node, class: class}
	if class == ClassBulk {
		target.workClass = admission.GetClass(ctx)
	}
	client, err := t.connectNode(target, method)
	if err != nil {
		return nil, err
	}
	return t.callClient(ctx, client, method, parts)
}

// CallAddress is Call for whichever node listens on address. Neither node needs an ID.
func (t *Transport) CallAddress(ctx context.Context, address string, class Class, method Method, parts ...[]byte) ([]byte, error) {
	if address == t.address {
		return t.callClient(ctx, nil, method, parts)
	}
	client, err := t.connectAddress(destination{address: address, class: class}, method)
	if err != nil {
		return nil, err
	}
	return t.callClient(ctx, client, method, parts)
}

// CallAsync is Call without a waiting goroutine. It does not block: a full queue
// fails the call with ErrOverloaded. callback runs exactly once, on another
// goroutine. A peer that stops responding fails the call after about 5 seconds;
// a slow handler on a live peer does not.
func (t *Transport) CallAsync(node clustermap.NodeID, class Class, method Method, callback Callback, parts ...[]byte) {
	client, err := t.connectWithoutWaiting(node, class, method, parts)
	if err == nil && client != nil {
		var header frame.Header
		if header, err = client.registerCall(method, callback); err == nil {
			client.sendFrame(header, parts)
		}
	}
	if err != nil {
		t.runTask(func() { callback(nil, err) })
	} else if client == nil {
		request := joinParts(parts...)
		t.runTask(func() { t.startLocalCall(t.ctx, method, callback, request) })
	}
}

// Send queues a one-way message, copying parts, and does not block. It returns
// false if the message was dropped because the peer is down or the queue is full.
// A queued message can be lost too.
func (t *Transport) Send(node clustermap.NodeID, class Class, method Method, parts ...[]byte) bool {
	client, err := t.connectWithoutWaiting(node, class, method, parts)
	if err != nil {
		return false
	}
	if client != nil {
		client.sendFrame(frame.Header{Kind: frame.Message, Method: uint16(method)}, parts)
	} else if handler := t.getHandler(method).message; handler != nil && t.ctx.Err() == nil {
		message := joinParts(parts...)
		t.runTask(func() { handler(node, message) })
	}
	return true
}

// SendResponse is Send on the connection that carried node's last message for method.
// The response then carries TCP's acknowledgement of that message, and the next message
// that of the response. With a connection per direction, each would be a packet of its own.
func (t *Transport) SendResponse(node clustermap.NodeID, method Method, parts ...[]byte) bool {
	value, found := t.responseConns.Load(messageOrigin{node, method})
	if !found || sumLengths(parts) > MaxPayloadBytes {
		return t.Send(node, ClassInteractive, method, parts...)
	}
	server := value.(*serverConn)
	if server.isFull() {
		return false
	}
	t.metrics.countMessage(method)
	server.queueFrame(frame.Header{Kind: frame.Message, Method: uint16(method)}, parts...)
	return true
}

func checkPayloadSize(size int) error { return checkSize(size, MaxPayloadBytes) }

func checkSize(size, limitBytes int) error {
	if size > limitBytes {
		return fmt.Errorf("payload of %d bytes exceeds the limit of %d", size, limitBytes)
	}
	return nil
}

// callClient makes a call through client, or to this node if client is nil.
func (t *Transport) callClient(ctx context.Context, client *clientConn, method Method, parts [][]byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	if err := checkPayloadSize(sumLengths(parts)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	result := &callResult{done: make(chan struct{})}
	if client == nil {
		t.startLocalCall(ctx, method, result.complete, joinParts(parts...))
		return result.await(ctx, t.ctx.Done())
	}
	if err := client.waitForSpace(ctx); err != nil {
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w: %w", ErrNotSent, ctx.Err())
		}
		return nil, client.wrapError(ErrNotSent, err)
	}
	header, err := client.registerCall(method, result.complete)
	if err != nil {
		return nil, err
	}
	if sumLengths(parts) < minBorrowedBytes {
		client.sendFrame(header, parts)
	} else {
		borrowed := newBorrowedFrame(header, parts)
		defer borrowed.returnPayload()
		client.recordUse(header)
		client.queueBorrowed(borrowed)
	}
	reply, err := result.await(ctx, nil)
	if err != nil && client.takeCall(header.CallID) != nil {
		client.queueFrame(frame.Header{Kind: frame.Cancel, CallID: header.CallID})
	}
	return reply, err
}

type callResult struct {
	done  chan struct{}
	reply []byte
	err   error
}

func (r *callResult) complete(reply []byte, err error) {
	r.reply, r.err = reply, err
	close(r.done)
}

func (r *callResult) await(ctx context.Context, closed <-chan struct{}) ([]byte, error) {
	select {
	case <-r.done:
		return r.reply, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-closed:
		return nil, fmt.Errorf("%w: %w", ErrConnectionLost, errClosed)
	}
}

// startLocalCall gives a call to this node the same ownership and error semantics
// as a remote one. In particular, a handler's own ErrNotSent loses its identity.
func (t *Transport) startLocalCall(ctx context.Context, method Method, callback Callback, request []byte) {
	handler, err := t.getRequestHandler(method)
	if t.ctx.Err() != nil {
		err = errClosed
	}
	if err != nil {
		callback(nil, fmt.Errorf("%w: %w", ErrNotSent, err))
		return
	}
	respond := func(reply []byte, err error) {
		if err == nil {
			err = checkPayloadSize(len(reply))
		}
		switch {
		case err != nil:
			callback(nil, decodeError(encodeError(err)))
		case handler.ownsReplies:
			callback(reply, nil)
		default:
			callback(joinParts(reply), nil)
		}
	}
	if handler.async != nil {
		handler.async(t.GetNodeID(), request, respond)
		return
	}
	t.runTask(func() {
		handlerContext, cancel := context.WithCancel(t.ctx)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		respond(handler.blocking(handlerContext, t.GetNodeID(), request))
	})
}

// loadInteractiveClient returns the last attempt at the connection that an interactive call to node would use, or nil.
func (t *Transport) loadInteractiveClient(node clustermap.NodeID) *clientConn {
	address, _ := t.identity.Load().resolveAddress(node) // An unknown node has no connection.
	return t.loadClient(destination{address: address, node: node, tunnel: t.getTunnelRoute(address)})
}

// NeedsDial reports whether an interactive call to node would have to open a connection.
func (t *Transport) NeedsDial(node clustermap.NodeID) bool {
	client := t.loadInteractiveClient(node)
	return node != t.GetNodeID() && (client == nil || client.failure.Load() != nil)
}

// IsConnected reports whether an interactive call to node would wait for no dial.
func (t *Transport) IsConnected(node clustermap.NodeID) bool {
	client := t.loadInteractiveClient(node)
	return node == t.GetNodeID() || client != nil && client.settledTime.Load() != nil && client.failure.Load() == nil
}

// IsDialSlow reports whether the dial of an interactive connection to node is in progress, or has just taken long to fail.
// After a success it stays true for the dial's duration, because the first replies may be as slow.
func (t *Transport) IsDialSlow(node clustermap.NodeID) bool {
	client := t.loadInteractiveClient(node)
	if client == nil {
		return false
	}
	if failure := client.failure.Load(); failure != nil {
		return failure.timedOut
	}
	settledTime := client.settledTime.Load()
	return settledTime == nil || time.Now().Before(*settledTime)
}

// KeepConnected dials node unless it is connected, and does not block. The direct interactive
// connection is not closed as idle while it is called once a minute. A failure causes no search for a relay.
func (t *Transport) KeepConnected(node clustermap.NodeID) {
	if client, _ := t.connectNode(destination{node: node}, methodProbe); client != nil && client.isNearIdleLimit() {
		t.CallAsync(node, ClassInteractive, methodProbe, func([]byte, error) {})
	}
}

// connectNode returns the connection to the node of target, or nil if that is this node.
func (t *Transport) connectNode(target destination, method Method) (client *clientConn, err error) {
	self := t.identity.Load()
	if target.node == self.node && target.node != 0 {
		return nil, nil
	}
	if target.address, err = self.resolveAddress(target.node); err != nil {
		return nil, err
	}
	return t.connectAddress(target, method)
}

// connectAddress is getClient, through a tunnel if the link has failed.
func (t *Transport) connectAddress(target destination, method Method) (*clientConn, error) {
	if isDirectOnly(target.class, method) {
		return t.getClient(target)
	}
	target.tunnel = t.getTunnelRoute(target.address)
	client, err := t.getClient(target)
	if err != nil {
		t.requestLinkCheck(target.address)
	} else if !client.mayTunnel.Load() {
		client.mayTunnel.Store(true)
	}
	return client, err
}

func (t *Transport) connectWithoutWaiting(node clustermap.NodeID, class Class, method Method, parts [][]byte) (*clientConn, error) {
	if err := checkPayloadSize(sumLengths(parts)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	client, err := t.connectNode(destination{node: node, class: class}, method)
	if client != nil && client.isFull() {
		return nil, client.wrapError(ErrNotSent, ErrOverloaded)
	}
	return client, err
}

// getClient returns an open or opening connection, or the reason why the peer is down.
func (t *Transport) getClient(target destination) (*clientConn, error) {
	client := t.loadClient(target)
	if client == nil || client.failure.Load() != nil {
		var err error
		if client, err = t.replaceClient(target); err != nil {
			return nil, err
		}
	}
	if failure := client.unreachable.Load(); failure != nil {
		return nil, failure.err
	}
	return client, nil
}

func (t *Transport) loadClient(target destination) *clientConn {
	value, _ := t.clients.Load(target)
	client, _ := value.(*clientConn)
	return client
}

func (t *Transport) replaceClient(target destination) (*clientConn, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, errClosed)
	}
	var failure *connFailure
	if previous := t.loadClient(target); previous != nil {
		if failure = previous.failure.Load(); failure == nil {
			return previous, nil
		}
		if failure.dialFailed && time.Since(failure.time) < redialDelay {
			return nil, failure.err
		}
	}
	client := &clientConn{stream: newStream(t), transport: t, destination: target, pending: map[uint64]Callback{}}
	if target.class == classRelayed {
		client.writeInterval = relayInterval
	}
	client.pause.messageQueued = make(chan struct{}, 1)
	client.setWorkClass(target.workClass)
	if failure != nil && failure.timedOut {
		client.unreachable.Store(failure)
	}
	t.clients.Store(target, client)
	t.goroutines.Go(client.runConnection)
	return client, nil
}
