//go:build !linux || race

package socket

import "net"

// Conn is a net.TCPConn. The race detector learns only from package net's calls that a write precedes its read.
type Conn struct{ *net.TCPConn }

// NewConn returns a Conn that shares the socket and the deadlines of inner.
func NewConn(inner *net.TCPConn) *Conn { return &Conn{inner} }
