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
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	client, err = Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = listener.Close(), client.Close(), server.Close() })
	return client, server
}

func TestTransferLargerThanTheSocketBuffersArrivesIntact(t *testing.T) {
	client, server := connectPair(t)
	expected := bytes.Repeat([]byte("0123456"), 3<<20)
	go func() {
		_, err := client.Write(expected)
		assert.NoError(t, err)
		assert.NoError(t, client.Close())
	}()
	actual, err := io.ReadAll(server)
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
