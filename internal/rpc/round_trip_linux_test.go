package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbesThatAllWaitedForTheCPUDoNotIndicateASlowNetwork(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	peer := &clientConn{stream: &stream{conn: &secureConn{socket: &batchingSocket{Conn: socket}}}, minRoundTrip: time.Minute}
	require.Less(t, peer.estimateIdleRoundTrip(), peer.minRoundTrip)
	require.NoError(t, socket.Close())
	require.Equal(t, peer.minRoundTrip, peer.estimateIdleRoundTrip())
}
