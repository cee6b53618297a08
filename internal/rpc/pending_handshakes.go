package rpc

import (
	"container/list"
	"net"
	"sync"
	"syscall"
)

// descriptorsPerHandshake leaves nearly all descriptors to the rest of the node. At the
// recommended limit of 65,536, every node of a large cluster can still connect at once.
const descriptorsPerHandshake = 16

// pendingHandshakes bounds the accepted connections that have not proven the cluster secret. It closes
// the oldest, because a peer finishes its handshake in milliseconds.
type pendingHandshakes struct {
	maxCount uint64
	mutex    sync.Mutex
	conns    list.List // of net.Conn, oldest first
}

func newPendingHandshakes() *pendingHandshakes {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // cannot fail with these arguments
	return &pendingHandshakes{maxCount: max(limit.Cur/descriptorsPerHandshake, 1)}
}

// addConn counts conn until the returned function is called.
func (p *pendingHandshakes) addConn(conn net.Conn) (removeConn func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if uint64(p.conns.Len()) >= p.maxCount {
		_ = p.conns.Remove(p.conns.Front()).(net.Conn).Close() // its handshake reports the failure
	}
	element := p.conns.PushBack(conn)
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.conns.Remove(element)
	}
}
