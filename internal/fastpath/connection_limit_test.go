package fastpath

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionLimitEvictsOnlyIdleConnections(t *testing.T) {
	listener, started, release := listen(t), make(chan struct{}), make(chan struct{})
	server := startServer(t, listener, testTimeout, func(http.ResponseWriter, *http.Request) {
		started <- struct{}{}
		<-release
	})
	server.table.mutex.Lock()
	server.table.maxCount = 2
	server.table.mutex.Unlock()

	idle := []*bufio.Reader{sendText(t, listener, ""), sendText(t, listener, "GET / HTTP/1.1\r\n")}
	var active []*bufio.Reader
	for _, path := range []string{"/", "/standard"} {
		active = append(active, sendText(t, listener, formatRequest(http.MethodGet, path, "")))
		<-started
	}
	for _, closed := range append(idle, sendText(t, listener, "")) {
		received, err := io.ReadAll(closed)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Empty(t, received)
	}
	close(release)
	for _, reader := range active {
		require.Contains(t, describeResponse(t, reader, http.MethodHead), "200")
	}
	require.NoError(t, server.Shutdown(t.Context()))
	require.Eventually(t, func() bool {
		server.table.mutex.Lock()
		defer server.table.mutex.Unlock()
		return len(server.table.open) == 0
	}, testTimeout, time.Millisecond)
}
