package httpserver

import (
	"net"

	"golang.org/x/sys/unix"
)

// hangupEvent is the poll event of a socket whose peer has closed it, even if unread data precedes the end.
const hangupEvent = unix.POLLRDHUP

// isBacklogNearlyFull reports whether the kernel will soon drop new connections without an answer.
func isBacklogNearlyFull(socket *net.TCPListener) (isFull bool) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	// Only a closed socket fails, and then Accept reports it.
	_ = raw.Control(func(descriptor uintptr) {
		// For a listener, these fields hold the length and the capacity of the accept queue.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isFull = err == nil && 4*info.Unacked > 3*info.Sacked
	})
	return isFull
}
