package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

// A forwarded call reaches an address through a relay. Unlike with methodRelay, the target checks the caller's
// hello, cancellation reaches the handler, and a request that the relay has delayed is refused.
const (
	// methodForward has the request | address | method u16 | request |, and the reply of that method, which is one of the next two.
	methodForward Method = 3
	// methodGetTimestamp has an empty request, and the reply | incarnation u64 | nanoseconds since the start u64 |.
	methodGetTimestamp Method = 4
	// methodDeliver has the request | timestamp | hello | method u16 | request |, and the reply | frame.Kind u8 | payload |.
	methodDeliver Method = 5

	// MaxForwardingDelay bounds how long after the end of a forwarded call its handler can still start.
	MaxForwardingDelay = 2 * time.Second
)

var errTimestampExpired = errors.New("the timestamp of the forwarded request has expired")

// CallAddressWithFallback is CallAddress, but through a relay while only that reaches address. The call that first meets
// the failed link still fails. A request is sent at most once, and a forwarded one has the handler's own node as from.
func (t *Transport) CallAddressWithFallback(ctx context.Context, address string, class Class, method Method, parts ...[]byte) ([]byte, error) {
	if relay := t.getFallbackRelay(address); relay != 0 {
		return t.callForwarded(ctx, relay, destination{address: address}, method, parts)
	}
	reply, err := t.CallAddress(ctx, address, class, method, parts...)
	if isUnanswered(err) {
		t.startLinkCheck(address)
	}
	return reply, err
}

// callWithFallback is CallAddressWithFallback for a node ID.
func (t *Transport) callWithFallback(ctx context.Context, node clustermap.NodeID, class Class, method Method, parts ...[]byte) ([]byte, error) {
	address, _ := t.identity.Load().resolveAddress(node) // Call returns the error
	if relay := t.getFallbackRelay(address); relay != 0 && t.GetDuplicateError() == nil {
		return t.callForwarded(ctx, relay, destination{address: address, node: node}, method, parts)
	}
	reply, err := t.Call(ctx, node, class, method, parts...)
	if isUnanswered(err) {
		t.startLinkCheck(address)
	}
	return reply, err
}

// CallThroughAnyRelay forwards a call to a node that has not answered directly. It searches
// for a relay each time, for up to LinkCheckInterval, and so suits only rare calls.
func (t *Transport) CallThroughAnyRelay(ctx context.Context, node clustermap.NodeID, method Method, parts ...[]byte) ([]byte, error) {
	if address, err := t.identity.Load().resolveAddress(node); err == nil && t.isNodeAddress(address) && t.GetDuplicateError() == nil {
		if relay := t.findForwardingRelay(address); relay != 0 {
			return t.callForwarded(ctx, relay, destination{address: address, node: node}, method, parts)
		}
	}
	return nil, fmt.Errorf("%w: no relay reaches node %d", ErrNotSent, node)
}

func (t *Transport) callForwarded(ctx context.Context, relay clustermap.NodeID, target destination, method Method, parts [][]byte) ([]byte, error) {
	header, err := t.fetchTimestamp(ctx, relay, target.address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w: %v", ErrNotSent, ErrRelayFailed, err)
	}
	header = codec.AppendBytes(header, t.encodeHello(target.node))
	header = codec.AppendUint16(header, uint16(method))
	reply, err := t.callRelay(ctx, relay, target.address, methodDeliver, append([][]byte{header}, parts...))
	switch {
	case errors.Is(err, ErrNotSent), errors.Is(err, errNotRelayed):
		return nil, fmt.Errorf("%w: %w: %v", ErrNotSent, ErrRelayFailed, err)
	case err != nil || len(reply) == 0:
		return nil, fmt.Errorf("%w: %w: %v", cmp.Or(ctx.Err(), ErrConnectionLost), ErrRelayFailed, cmp.Or(err, errMalformedFrame))
	case frame.Kind(reply[0]) == frame.Reply:
		return reply[1:], nil
	case frame.Kind(reply[0]) == frame.Refusal:
		return nil, fmt.Errorf("%w: %s: %w", ErrNotSent, target.address, decodeError(reply[1:]))
	}
	return nil, decodeError(reply[1:])
}

// fetchTimestamp also serves as the probe of relay.
func (t *Transport) fetchTimestamp(ctx context.Context, relay clustermap.NodeID, address string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, LinkCheckInterval)
	defer cancel()
	return t.callRelay(ctx, relay, address, methodGetTimestamp, nil)
}

// callRelay connects by address, so that relay admits no further incarnation of this node.
func (t *Transport) callRelay(ctx context.Context, relay clustermap.NodeID, address string, method Method, parts [][]byte) ([]byte, error) {
	relayAddress, err := t.identity.Load().resolveAddress(relay)
	if err != nil {
		return nil, err
	}
	header := codec.AppendUint16(codec.AppendString(nil, address), uint16(method))
	return t.CallAddress(ctx, relayAddress, ClassInteractive, methodForward, append([][]byte{header}, parts...)...)
}

// isNodeAddress reports whether this node's map has address for a node that is not evicted.
func (t *Transport) isNodeAddress(address string) bool {
	current := t.identity.Load().getMap()
	return current != nil && slices.ContainsFunc(current.Nodes, func(node clustermap.Node) bool {
		return node.Address == address && !node.Evicted
	})
}

func (t *Transport) handleForward(ctx context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	fields := codec.NewReader(request)
	address, method, payload := fields.String(), Method(fields.Uint16()), fields.Rest()
	if fields.Finish() != nil || method != methodGetTimestamp && method != methodDeliver || !t.isNodeAddress(address) {
		return nil, fmt.Errorf("%w: method %#x to address %q", errNotRelayed, method, address)
	}
	reply, err := t.CallAddress(ctx, address, ClassInteractive, method, payload)
	if errors.Is(err, ErrNotSent) {
		err = fmt.Errorf("%w: %v", errNotRelayed, err)
	}
	return reply, err
}

func (t *Transport) handleGetTimestamp(_ clustermap.NodeID, _ []byte, respond func([]byte, error)) {
	reply := codec.AppendUint64(nil, t.incarnation)
	respond(codec.AppendUint64(reply, uint64(time.Since(t.startTime))), nil)
}

// handleDeliver puts the handler's error into its reply, where the caller cannot mistake it for the relay's.
func (t *Transport) handleDeliver(ctx context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	fields := codec.NewReader(request)
	incarnation, uptime, encodedHello := fields.Uint64(), time.Duration(fields.Uint64()), fields.Bytes()
	method, payload := Method(fields.Uint16()), fields.Rest()
	err := cmp.Or(fields.Finish(), t.admitForwardedCaller(encodedHello))
	if err == nil && (incarnation != t.incarnation || time.Since(t.startTime)-uptime >= MaxForwardingDelay) {
		err = errTimestampExpired
	}
	if err != nil {
		return append([]byte{byte(frame.Refusal)}, encodeError(err)...), nil
	}
	kind := frame.Reply
	reply, err := t.callClient(ctx, nil, method, [][]byte{payload})
	if errors.Is(err, ErrNotSent) {
		kind, reply = frame.Refusal, encodeError(err)
	} else if err != nil {
		kind, reply = frame.Failure, encodeError(err)
	}
	// An error that this node's shutdown has caused says nothing about the outcome.
	return append([]byte{byte(kind)}, reply...), cmp.Or(t.ctx.Err(), ctx.Err())
}

// admitForwardedCaller makes the checks of a handshake. It also prepares this node's own calls to that caller.
func (t *Transport) admitForwardedCaller(encodedHello []byte) error {
	self := t.identity.Load()
	caller, err := decodeHello(encodedHello)
	if err == nil && caller.to != 0 {
		err = t.checkProcesses(nil)
	}
	if err := cmp.Or(err, self.checkPeer(caller, self.getMap()), checkFormats(caller, self.getMap())); err != nil {
		return err
	}
	if address, err := self.resolveAddress(caller.from); err == nil {
		t.startLinkCheck(address)
	}
	return nil
}
