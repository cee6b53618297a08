//go:build !linux

package httpserver

import (
	"net"

	"golang.org/x/sys/unix"
)

const hangupEvent = unix.POLLHUP

func isBacklogNearlyFull(*net.TCPListener) bool { return false }
