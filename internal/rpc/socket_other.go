//go:build !linux

package rpc

import (
	"net"
	"time"
)

func readKernelRoundTrip(*net.TCPConn) (roundTrip time.Duration, isKnown bool) { return 0, false }

func useLinearTimeouts(*net.TCPConn) {}

func limitDeliveryTime(net.Conn, time.Duration) {}
