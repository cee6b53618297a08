package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

// A tunnel is a connection whose bytes a third node copies, because the direct link has failed. Its ends exchange
// hellos and frames as on a direct connection, so identities, cancellation and errors keep their meaning.
//
// One thing differs: a request that has reached the relay outlives its caller. So the relay discards what it holds once
// the target has been silent for as long as a caller would wait, and after a pause of its own process.

// MaxTunnelDelay bounds how long a relay holds a request.
const MaxTunnelDelay = (maxUnansweredTicks + 1) * monitorInterval

const tunnelBufferBytes = 64 << 10

var errRelayStalled = errors.New("the relay's process was paused")

// tunnelRequest is the payload of frame.Tunnel. The relay passes it on, so that the target can dial back the same way.
type tunnelRequest struct {
	relay, target clustermap.NodeID
	caller        hello
}

func (r tunnelRequest) encode() []byte {
	return append(codec.AppendUint32(codec.AppendUint32(nil, uint32(r.relay)), uint32(r.target)), r.caller.encode()...)
}

func decodeTunnelRequest(payload []byte) (r tunnelRequest, err error) {
	fields := codec.NewReader(payload)
	r.relay, r.target = clustermap.NodeID(fields.Uint32()), clustermap.NodeID(fields.Uint32())
	r.caller, err = decodeHello(fields.Rest())
	if fields.Err() != nil || r.relay == 0 || r.relay == r.target {
		err = errMalformedFrame
	}
	return r, err
}

// dialNode connects to node and sends request, which is the first frame of both halves of a tunnel.
func (t *Transport) dialNode(ctx context.Context, node clustermap.NodeID, request tunnelRequest) (net.Conn, error) {
	address, err := t.identity.Load().resolveAddress(node)
	if err != nil {
		return nil, err
	}
	conn, err := t.network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if err := writeFrame(conn, frame.Header{Kind: frame.Tunnel}, request.encode()); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// dialTunnel drops the identity of its errors, which may concern the relay.
func (t *Transport) dialTunnel(ctx context.Context, route tunnelRoute) (net.Conn, error) {
	conn, err := t.dialNode(ctx, route.relay, tunnelRequest{route.relay, route.target, t.getHello(route.relay)})
	if err != nil {
		return nil, fmt.Errorf("dial the relay on node %d: %v", route.relay, err)
	}
	return conn, nil
}

// relayTunnel copies between caller and the target of request until either fails. It sends the caller no refusal,
// because the caller would take that for the target's.
func (t *Transport) relayTunnel(caller *stream, request tunnelRequest) error {
	self := t.identity.Load()
	if err := cmp.Or(self.checkPeer(request.caller, self.getMap()), t.checkProcesses(nil)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(caller.ctx, handshakeTimeout)
	target, err := t.dialNode(ctx, request.target, request)
	if cancel(); err != nil {
		return err
	}
	defer context.AfterFunc(caller.ctx, func() { abortConn(target) })()
	defer abortConn(target)

	limitDeliveryTime(target, MaxTunnelDelay)
	silence := silenceTimer{onExpiry: func() { _ = caller.closeWithCause(errPeerUnresponsive) }}
	defer silence.setWaiting(false)
	t.goroutines.Go(func() {
		_ = caller.closeWithCause(copyBytes(caller.conn, target, func() error {
			silence.setWaiting(false)
			return nil
		}))
	})
	return copyBytes(target, caller.conn, func() error {
		silence.setWaiting(true)
		if t.stalls.hasRecentStall() {
			return errRelayStalled
		}
		return nil
	})
}

// silenceTimer expires MaxTunnelDelay after the first bytes to which a target has sent nothing. If
// the target still answers earlier requests, only the kernel knows what it has not received.
type silenceTimer struct {
	onExpiry func()
	mutex    sync.Mutex
	timer    *time.Timer
}

func (s *silenceTimer) setWaiting(isWaiting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isWaiting && s.timer == nil {
		s.timer = time.AfterFunc(MaxTunnelDelay, s.onExpiry)
	} else if !isWaiting && s.timer != nil {
		s.timer.Stop()
		s.timer = nil
	}
}

// copyBytes calls beforeWrite after each read, and returns the first error.
func copyBytes(destination, source net.Conn, beforeWrite func() error) error {
	buffer := make([]byte, tunnelBufferBytes)
	for {
		count, err := source.Read(buffer)
		if err == nil {
			err = beforeWrite()
		}
		if err == nil {
			_, err = destination.Write(buffer[:count])
		}
		if err != nil {
			return err
		}
	}
}

// abortConn closes conn and discards its unsent bytes, which the kernel would otherwise deliver when the link returns.
func abortConn(conn net.Conn) {
	if secure, isSecure := conn.(*secureConn); isSecure {
		_ = secure.socket.SetLinger(0)
	}
	_ = conn.Close()
}
