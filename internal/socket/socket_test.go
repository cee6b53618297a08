package socket

import (
	"bytes"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return WrapConn(dialed), WrapConn(accepted)
}

func TestTransferLargerThanTheSocketBuffersArrivesIntact(t *testing.T) {
	sender, receiver := connectPair(t)
	expected := bytes.Repeat([]byte("0123456"), 3<<20)
	go func() {
		_, err := sender.Write(expected)
		assert.NoError(t, err)
		assert.NoError(t, sender.Close())
	}()
	actual, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestErrorsMatchThoseOfPackageNet(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, client.SetDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.True(t, os.IsTimeout(err))

	require.NoError(t, client.Close())
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = server.Write(make([]byte, 64<<20))
	require.ErrorAs(t, err, new(syscall.Errno))
}
