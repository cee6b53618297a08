package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
)

func TestPolledConnImplementsNetConn(t *testing.T) {
	nettest.TestConn(t, func() (server, client net.Conn, stop func(), err error) {
		client, server = connectPair(t, ListenBatching)
		return server, client, func() { _, _ = server.Close(), client.Close() }, nil
	})
}

func TestPolledConnWaitsForSpaceAndOutlivesItsListener(t *testing.T) {
	client, server := connectPair(t, ListenBatching)
	requireLargeTransfer(t, server, client)
	require.ErrorIs(t, server.(*polledConn).poller.gate.Close(), os.ErrClosed)
}

func TestEndOfStreamThatArrivesWithDataIsReported(t *testing.T) {
	client, server := connectPair(t, ListenBatching)
	_, err := client.Write([]byte("data"))
	require.NoError(t, err)
	require.NoError(t, client.Close())
	polled := server.(*polledConn)
	for !polled.isInterrupted.Load() {
		<-polled.reader.ready // as a reader would that had been waiting
	}
	actual, err := io.ReadAll(server)
	require.NoError(t, err)
	require.Equal(t, "data", string(actual))
}

func TestPausingPollerLosesNoRequest(t *testing.T) {
	listener, err := ListenBatching("127.0.0.1:0")
	require.NoError(t, err)
	var group sync.WaitGroup
	for range 8 * minPacedConns {
		client, server := connectToListener(t, listener)
		group.Go(func() {
			for buffer := make([]byte, 16); ; time.Sleep(time.Millisecond) {
				if _, err := server.Read(buffer); err != nil {
					return
				}
				_, err := server.Write(buffer[:1])
				assert.NoError(t, err)
			}
		})
		group.Go(func() {
			for sequence := range byte(200) {
				reply := []byte{^sequence}
				_, writeErr := client.Write([]byte{sequence})
				_, readErr := client.Read(reply)
				assert.Equal(t, []any{nil, nil, sequence}, []any{writeErr, readErr, reply[0]})
			}
			assert.NoError(t, client.Close())
		})
	}
	group.Wait()
	require.NoError(t, listener.Close())
}

func TestPauseIsAShareOfTheRequestDuration(t *testing.T) {
	findSteadyPause := func(requestsPerSecond float64, requestDuration time.Duration) time.Duration {
		pause := time.Millisecond
		for range 100 {
			pause = choosePause(pause, int(requestsPerSecond*pause.Seconds()), int(requestsPerSecond*requestDuration.Seconds()))
		}
		return pause
	}
	require.Zero(t, findSteadyPause(1000, time.Millisecond), "a sequential client")
	require.InDelta(t, time.Millisecond/batchDivisor, findSteadyPause(50_000, time.Millisecond), float64(pauseStep))
	require.Equal(t, maxPause, findSteadyPause(5000, 20*time.Millisecond))
}
