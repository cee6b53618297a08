//go:build !linux || race

package socket

import "net"

// WrapConn returns inner. The race detector learns from package net's calls that a write precedes its read.
func WrapConn(inner *net.TCPConn) net.Conn { return inner }
