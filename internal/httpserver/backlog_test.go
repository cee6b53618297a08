package httpserver

import (
	"io"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/socket"
)

func TestBacklogCountsTheRequestsOfExhaustedPoolsAndStalledOnes(t *testing.T) {
	const now = int64(time.Hour)
	newConnections := func(host byte, count int, isActive bool, age time.Duration) (connections []*connection) {
		for range count {
			conn := &connection{host: netip.AddrFrom4([4]byte{127, 0, 0, host})}
			conn.SetCountsAsBacklog(true)
			conn.progressTime.Store(now - int64(age))
			if conn.idleSince.Store(now - int64(age)); isActive {
				conn.idleSince.Store(math.MaxInt64)
			}
			connections = append(connections, conn)
		}
		return connections
	}
	newActive := func(host byte, count int) []*connection {
		return newConnections(host, count, true, 20*time.Millisecond)
	}
	newSpare := func(host byte, count int) []*connection { return newConnections(host, count, false, time.Second) }
	for name, test := range map[string]struct {
		connections []*connection
		expected    admission.Backlog
	}{
		"no connections":    {},
		"spare connections": {connections: slices.Concat(newActive(1, 70), newSpare(1, 30))},
		"exhausted pool": {
			slices.Concat(newActive(1, 70), newConnections(1, 25, false, time.Millisecond), newSpare(1, 5)),
			admission.Backlog{SaturatingCount: 70},
		},
		"spare connections of another host": {slices.Concat(newActive(1, 70), newSpare(2, 300)), admission.Backlog{SaturatingCount: 70}},
		"small pools with spare ones":       {connections: slices.Concat(newActive(1, 5), newActive(2, 5), newSpare(3, 5))},
		"exhausted small pools":             {slices.Concat(newActive(1, 5), newActive(2, 5)), admission.Backlog{SaturatingCount: 10}},
		"stalled behind a proxy": {
			slices.Concat(newConnections(1, 40, true, admission.StallDuration), newActive(1, 30), newSpare(1, 300)),
			admission.Backlog{StalledCount: 40},
		},
	} {
		require.Equal(t, test.expected, computeBacklog(test.connections, 1, now), name)
	}
}

func TestRequestsThatWaitForTheirClientAreNoBacklog(t *testing.T) {
	started, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	server := startServer(t, 8, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/uncounted" {
			socket.SetCountsAsBacklog(request.Context(), true)
		}
		switch request.URL.Path {
		case "/upload":
			socket.SetReadIdleTimeout(request.Context(), testTimeout)
			started <- struct{}{}
			_, _ = io.ReadAll(request.Body) // ends with the connection
		case "/download":
			started <- struct{}{}
			_, _ = writer.Write(make([]byte, 64<<20)) // the same
		default:
			started <- struct{}{}
			<-release
		}
	})
	for _, text := range []string{
		"PUT /upload HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\n", "GET /download HTTP/1.1\r\nHost: node\r\n\r\n",
		"GET /uncounted HTTP/1.1\r\nHost: node\r\n\r\n", getRequest,
	} {
		sendText(t, server, text)
		<-started
	}
	require.Eventually(t, func() bool {
		connections, scale := server.listener.sampleConnections(backlogSampleSize)
		return computeBacklog(connections, scale, readMonotonicClock()+int64(time.Hour)) == admission.Backlog{StalledCount: 1}
	}, testTimeout, time.Millisecond)

	connections, scale := server.listener.sampleConnections(2)
	require.Len(t, connections, 2)
	require.InDelta(t, 2, scale, 0)
}
