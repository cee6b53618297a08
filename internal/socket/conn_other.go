//go:build !linux

package socket

import "net"

func wrapConn(conn *net.TCPConn) (net.Conn, error) { return conn, nil }

func newBatchingListener(inner *net.TCPListener) (net.Listener, error) { return listener{inner}, nil }
