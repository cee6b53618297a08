package console

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/settings"
)

// A sign-in needs no credential, and its connection cannot be evicted while its body is being read.
func TestUnfinishedSignInsHoldFewConnections(t *testing.T) {
	const connectionCount, maxHeldCount = 100, 32
	server := httptest.NewServer(NewHandler(Config{GetSettings: func() *settings.Settings { return &settings.Settings{} }, Now: time.Now}))
	t.Cleanup(server.Close)
	statuses := make(chan int, connectionCount)
	for range connectionCount {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "POST %sapi/session HTTP/1.1\r\nHost: node\r\nContent-Length: 100\r\n\r\n{", PathPrefix)
		require.NoError(t, err)
		go func() {
			if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err == nil {
				statuses <- response.StatusCode
			}
		}()
	}
	for range connectionCount - maxHeldCount {
		select {
		case status := <-statuses:
			require.Equal(t, http.StatusServiceUnavailable, status)
		case <-time.After(30 * time.Second):
			t.Fatal("the unfinished sign-ins are not refused")
		}
	}
}
