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

func connectPair(t *testing.T, listen func(string) (net.Listener, error)) (client, server net.Conn) {
	listener, err := listen("127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	return connectToListener(t, listener)
}

func connectToListener(t *testing.T, listener net.Listener) (client, server net.Conn) {
	client, err := Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func TestTransferLargerThanTheSocketBuffersArrivesIntact(t *testing.T) {
	client, server := connectPair(t, Listen)
	requireLargeTransfer(t, client, server)
}

func requireLargeTransfer(t *testing.T, sender, receiver net.Conn) {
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
	client, server := connectPair(t, Listen)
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
