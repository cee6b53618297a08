//go:build !linux

package httpserver

import "net"

func isBacklogNearlyFull(*net.TCPListener) bool { return false }
