package httpserver

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/fault"
)

const (
	testTimeout = 30 * time.Second
	getRequest  = "GET / HTTP/1.1\r\nHost: node\r\n\r\n"
)

func startServer(t *testing.T, maxConnections int, handler http.HandlerFunc) *Server {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server := New(socket, Config{
		Handler: handler, MaxConnections: maxConnections, LimitRemedy: "add nodes",
		Faults: &fault.Registry{}, Logger: slog.New(slog.DiscardHandler),
	})
	served := make(chan error)
	go func() { served <- server.Serve() }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		require.ErrorIs(t, <-served, http.ErrServerClosed)
	})
	return server
}

type testClient struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func sendText(t *testing.T, server *Server, text string) *testClient {
	conn, err := net.Dial("tcp", server.listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	client := &testClient{conn, t, bufio.NewReader(conn)}
	client.writeText(text)
	return client
}

func (c *testClient) writeText(text string) {
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
}

func (c *testClient) readStatus() int {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	return response.StatusCode
}

func (c *testClient) requireClosed() {
	received, err := io.ReadAll(c.reader)
	require.NoError(c.t, err)
	require.Empty(c.t, received)
}

func TestConnectionLimitEvictsOnlyIdleConnections(t *testing.T) {
	started, release := make(chan struct{}, 3), make(chan struct{})
	server := startServer(t, 2, func(http.ResponseWriter, *http.Request) {
		started <- struct{}{}
		<-release
	})
	idle := []*testClient{sendText(t, server, ""), sendText(t, server, "GET / HTTP/1.1\r\n")}
	var active []*testClient
	for range 3 {
		active = append(active, sendText(t, server, getRequest))
	}
	<-started
	<-started
	for _, client := range idle {
		client.requireClosed()
	}
	time.Sleep(minEvictionAge + minEvictionAge/2)
	require.Empty(t, started, "the third request waits for a slot")
	reports := server.config.Faults.ListReports()
	require.Len(t, reports, 1)
	require.Contains(t, reports[0].Cause, "limit of 2 connections")
	require.Equal(t, "add nodes", reports[0].Remedy)
	close(release)
	for _, client := range active {
		require.Equal(t, http.StatusOK, client.readStatus())
	}
}

func TestConnectionWithAnUnreadRequestIsNotEvicted(t *testing.T) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	server := New(socket, Config{MaxConnections: 1, Logger: slog.New(slog.DiscardHandler)})
	defer func() { require.NoError(t, server.listener.Close()) }()
	sendText(t, server, getRequest)
	accepted, err := server.listener.Accept()
	require.NoError(t, err)
	defer func() { require.NoError(t, accepted.Close()) }()

	// The state of a reader that the scheduler has not run for two seconds.
	conn := accepted.(*connection)
	conn.isReading.Store(true)
	conn.idleSince.Add(-int64(2 * minEvictionAge))
	require.Eventually(t, func() bool { return server.listener.findIdleConnection() == nil }, forcedEvictionAge/2,
		time.Millisecond)
	conn.idleSince.Add(-int64(forcedEvictionAge))
	require.Same(t, conn, server.listener.findIdleConnection())
}

func TestBusyClientsShareTheConnectionLimitWithoutErrors(t *testing.T) {
	const clientCount = 40
	server := startServer(t, 8, func(http.ResponseWriter, *http.Request) { time.Sleep(5 * time.Millisecond) })
	var servedCount atomic.Int64
	var clients errgroup.Group
	for range clientCount {
		// No client stops before all have had a response, and the transport never repeats a POST.
		clients.Go(func() error {
			client := &http.Client{Transport: &http.Transport{}, Timeout: testTimeout}
			defer client.CloseIdleConnections()
			for isFirst := true; servedCount.Load() < clientCount; isFirst = false {
				response, err := client.Post("http://"+server.listener.Addr().String(), "text/plain", nil)
				if isFirst {
					servedCount.Add(1)
				}
				if err != nil {
					return err
				}
				_ = response.Body.Close()
			}
			return nil
		})
	}
	require.NoError(t, clients.Wait())
}

func TestIncompleteHeadsCloseTheOldestButNoRequest(t *testing.T) {
	server := startServer(t, 8192, func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
	})
	getChargedBytes := func() int64 {
		server.listener.heads.mutex.Lock()
		defer server.listener.heads.mutex.Unlock()
		return server.listener.heads.totalBytes
	}
	// net/http reports no state change for a reused connection's head that it has already buffered.
	uploader := sendText(t, server, getRequest)
	require.Equal(t, http.StatusOK, uploader.readStatus())
	uploader.writeText("PUT / HTTP/1.1\r\nHost: node\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\na")
	require.Equal(t, http.StatusContinue, uploader.readStatus())

	incomplete := "GET / HTTP/1.1\r\nHost: node\r\nPadding: " + strings.Repeat("a", maxHeadBytes)
	oldest := sendText(t, server, incomplete)
	require.Eventually(t, func() bool { return getChargedBytes() == int64(len(incomplete)) }, testTimeout,
		time.Millisecond)
	for range maxIncompleteHeadBytes / maxHeadBytes {
		sendText(t, server, incomplete)
	}
	oldest.requireClosed()
	require.LessOrEqual(t, getChargedBytes(), int64(maxIncompleteHeadBytes))
	require.Equal(t, http.StatusOK, sendText(t, server, incomplete+"\r\n\r\n").readStatus())
	uploader.writeText("b")
	require.Equal(t, http.StatusOK, uploader.readStatus())
}

func TestOversizedHeadsAreRefused(t *testing.T) {
	server := startServer(t, 8, func(http.ResponseWriter, *http.Request) {})
	var manyFields strings.Builder
	for index := range maxHeaderCount + 1 {
		manyFields.WriteString("F" + strconv.Itoa(index) + ":\r\n")
	}
	for _, fields := range []string{manyFields.String(), "Padding: " + strings.Repeat("a", 2*maxHeadBytes) + "\r\n"} {
		client := sendText(t, server, "GET / HTTP/1.1\r\nHost: node\r\n"+fields+"\r\n")
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, client.readStatus())
	}
}

func TestEmptyBodyGetsTheContinueThatItExpects(t *testing.T) {
	server := startServer(t, 8,
		func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) })
	client := sendText(t, server, "PUT / HTTP/1.1\r\nHost: node\r\nExpect: 100-Continue\r\nContent-Length: 0\r\n\r\n")
	require.Equal(t, http.StatusContinue, client.readStatus())
	require.Equal(t, http.StatusForbidden, client.readStatus())
	client.writeText("PUT / HTTP/1.1\r\nHost: node\r\nContent-Length: 0\r\n\r\n")
	require.Equal(t, http.StatusForbidden, client.readStatus())
}

func TestShutdownWaitsForActiveRequests(t *testing.T) {
	started, released := make(chan struct{}), make(chan struct{})
	server := startServer(t, 10, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/slow" {
			close(started)
			<-released
		}
	})
	idle := sendText(t, server, "GET / HTTP/1.1\r\nHost: node\r\n\r\n")
	require.Equal(t, http.StatusOK, idle.readStatus())
	active := sendText(t, server, "GET /slow HTTP/1.1\r\nHost: node\r\n\r\n")
	<-started
	stopped := make(chan error, 1)
	go func() { stopped <- server.Shutdown(t.Context()) }()
	idle.requireClosed()
	require.Empty(t, stopped)
	close(released)
	require.Equal(t, http.StatusOK, active.readStatus())
	require.NoError(t, <-stopped)
}

func TestHeadLimitsAreThoseOfTheManual(t *testing.T) {
	server := startServer(t, 8, func(http.ResponseWriter, *http.Request) {})
	const start, end = "GET / HTTP/1.1\r\nHost: node\r\nPadding: ", "\r\n\r\n"
	const chunkedRequest = "PUT / HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
	for headBytes, expectedStatus := range map[int]int{20 << 10: http.StatusOK, 24<<10 + 1: http.StatusRequestHeaderFieldsTooLarge} {
		for _, previousRequest := range []string{"", getRequest, chunkedRequest} {
			client := sendText(t, server, previousRequest)
			if previousRequest != "" {
				require.Equal(t, http.StatusOK, client.readStatus())
			}
			client.writeText(start + strings.Repeat("a", headBytes-len(start)-len(end)) + end)
			require.Equal(t, expectedStatus, client.readStatus(), "%d bytes after %q", headBytes, previousRequest)
		}
	}
}

func TestRefusedRequestThatWithholdsItsBodyIsEvicted(t *testing.T) {
	refused := make(chan struct{})
	server := startServer(t, 1, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			http.Error(writer, "access denied", http.StatusForbidden)
			close(refused)
		}
	})
	sendText(t, server, "PUT / HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\n")
	<-refused
	require.Equal(t, http.StatusOK, sendText(t, server, getRequest).readStatus(), "the limit is one connection")
}
