package rpc

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// readTCPInfo returns nil for a closed socket.
func readTCPInfo(socket *net.TCPConn) (info *unix.TCPInfo) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if read, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = read
			}
		})
	}
	return info
}

// readKernelRoundTrip returns the shortest round trip that TCP has measured on socket.
func readKernelRoundTrip(socket *net.TCPConn) (roundTrip time.Duration, isKnown bool) {
	if info := readTCPInfo(socket); info != nil {
		return time.Duration(info.Min_rtt) * time.Microsecond, true
	}
	return 0, false
}

// CountSegments implements SegmentCounter. It leaves out the repetitions that the peer has reported as needless.
func (c *secureConn) CountSegments() (sentCount, retransmittedCount uint32) {
	if info := readTCPInfo(c.socket.TCPConn); info != nil {
		return info.Data_segs_out, info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
	}
	return 0, 0
}

// useLinearTimeouts keeps TCP from doubling its timeout for the first six retransmissions of a few packets.
// On a link that loses a fifth of them, the doubling stalls requests for several seconds.
func useLinearTimeouts(socket *net.TCPConn) { setTCPOption(socket, unix.TCP_THIN_LINEAR_TIMEOUTS, 1) }

// limitDeliveryTime makes the kernel reset conn if its peer has not acknowledged some bytes after timeout.
func limitDeliveryTime(conn net.Conn, timeout time.Duration) {
	if secure, isSecure := conn.(*secureConn); isSecure {
		setTCPOption(secure.socket.TCPConn, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	}
}

func setTCPOption(socket *net.TCPConn, option, value int) {
	if raw, err := socket.SyscallConn(); err == nil { // Only a closed socket fails.
		_ = raw.Control(func(descriptor uintptr) { _ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) })
	}
}
