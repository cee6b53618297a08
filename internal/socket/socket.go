// Package socket provides TCP connections whose reads and writes bypass the Go
// scheduler's bookkeeping for blocking system calls.
//
// The sockets are non-blocking, so that bookkeeping only costs: each call wakes the
// runtime's monitor thread, and a call that lasts over 20 microseconds has its
// processor handed to another thread. See journal/transport.md for measurements.
package socket

import (
	"context"
	"net"
)

// Dial connects to a TCP address.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return wrapConn(conn.(*net.TCPConn))
}

// Listen listens on a TCP address.
func Listen(address string) (net.Listener, error) {
	inner, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{inner}, nil
}

// ListenBatching is Listen for connections that carry one request at a time. While many have a request
// in progress, it reports new requests in batches, which share their wake-ups and onward messages.
func ListenBatching(address string) (net.Listener, error) {
	inner, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return newBatchingListener(inner.(*net.TCPListener))
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return wrapConn(conn.(*net.TCPConn))
}
