package rpc

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/socket"
)

func TestProbesThatAllWaitedForTheCPUDoNotIndicateASlowNetwork(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	peer := &clientConn{stream: &stream{conn: &secureConn{socket: &batchingSocket{Conn: socket.NewConn(conn.(*net.TCPConn))}}}, minRoundTrip: time.Minute}
	require.Less(t, peer.estimateIdleRoundTrip(), peer.minRoundTrip)
	require.NoError(t, conn.Close())
	require.Equal(t, peer.minRoundTrip, peer.estimateIdleRoundTrip())
}
