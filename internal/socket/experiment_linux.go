package socket

import (
	"net"
	"sync"

	"github.com/poolstore/poolstore/internal/knob"
)

var getSharedPoller = sync.OnceValues(newPoller)

// Adopt moves a connection between nodes to the poller of the S3 connections.
func Adopt(inner net.Conn, level int) net.Conn {
	if knob.Get("SAME", 0) < level {
		return inner
	}
	p, _ := getSharedPoller()
	defer inner.Close()
	c, _ := adoptConn(p, inner.(*conn).TCPConn)
	return c
}
