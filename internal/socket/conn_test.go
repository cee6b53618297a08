package socket

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (dialed, accepted *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	dialed, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, accepted
}

// The small socket buffer makes writes partial.
func TestConcurrentWritesArriveWhole(t *testing.T) {
	const writerCount, writeCount = 4, 8
	for _, writeBytes := range []int{1, 30_000, 40_000} {
		dialed, accepted := connectPair(t)
		require.NoError(t, dialed.SetWriteBuffer(16<<10))
		sender := NewConn(dialed)
		var writers sync.WaitGroup
		for index := range byte(writerCount) {
			writers.Go(func() {
				for range writeCount {
					count, err := sender.Write(bytes.Repeat([]byte{index}, writeBytes))
					assert.NoError(t, err)
					assert.Equal(t, writeBytes, count)
				}
			})
		}
		go func() {
			writers.Wait()
			assert.NoError(t, sender.CloseWrite())
		}()
		received, err := io.ReadAll(NewConn(accepted))
		require.NoError(t, err)
		require.Len(t, received, writerCount*writeCount*writeBytes)
		for data := range slices.Chunk(received, writeBytes) {
			require.Equal(t, writeBytes, bytes.Count(data, data[:1]))
		}
	}
}

// describeResult returns all that a caller can observe of a transfer, except the addresses.
func describeResult(count int, err error) string {
	if failure, isOperation := errors.AsType[*net.OpError](err); isOperation {
		return fmt.Sprintf("%d %s %s %T %v %t", count, failure.Op, failure.Net, failure.Err, failure.Err, os.IsTimeout(err))
	}
	return fmt.Sprint(count, err)
}

func TestConnAnswersAsPackageNetDoes(t *testing.T) {
	events := map[string]func(local, remote *net.TCPConn) error{
		"data arrives": func(_, remote *net.TCPConn) error {
			_, err := remote.Write([]byte{1})
			return err
		},
		"peer ends its stream": func(_, remote *net.TCPConn) error { return remote.CloseWrite() },
		"peer resets":          func(_, remote *net.TCPConn) error { return errors.Join(remote.SetLinger(0), remote.Close()) },
		"deadline expires":     func(local, _ *net.TCPConn) error { return local.SetDeadline(time.Now()) },
		"closed":               func(local, _ *net.TCPConn) error { return local.Close() },
	}
	for name, causeEvent := range events {
		runTransfers := func(wrapConn func(*net.TCPConn) net.Conn) []string {
			local, remote := connectPair(t)
			conn, readResult := wrapConn(local), make(chan string)
			go func() { readResult <- describeResult(conn.Read(make([]byte, 8))) }()
			require.NoError(t, causeEvent(local, remote))
			return []string{
				<-readResult, describeResult(conn.Read(nil)), describeResult(conn.Write([]byte{1})), describeResult(conn.Write(nil)),
			}
		}
		expected := runTransfers(func(conn *net.TCPConn) net.Conn { return conn })
		require.Equal(t, expected, runTransfers(func(conn *net.TCPConn) net.Conn { return NewConn(conn) }), name)
	}
}
