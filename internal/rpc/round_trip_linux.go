package rpc

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// readKernelRoundTrip returns the shortest round trip that TCP has measured on socket.
func readKernelRoundTrip(socket *net.TCPConn) (roundTrip time.Duration, isKnown bool) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, false
	}
	// Only a closed socket fails.
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip, isKnown = time.Duration(info.Min_rtt)*time.Microsecond, true
		}
	})
	return roundTrip, isKnown
}
