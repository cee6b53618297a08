package httpserver

import (
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullBacklogRefusesInsteadOfIgnoring(t *testing.T) {
	started, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	server := startServer(t, 1, func(http.ResponseWriter, *http.Request) {
		close(started)
		<-release
	})
	raw, err := server.listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t,
		raw.Control(func(descriptor uintptr) { require.NoError(t, syscall.Listen(int(descriptor), 16)) }))
	sendText(t, server, getRequest)
	<-started

	oldest := sendText(t, server, "")
	for range 64 {
		// A dropped SYN is repeated until the backlog has room, so each dial needs a refusal.
		conn, err := net.DialTimeout("tcp", server.listener.Addr().String(), testTimeout)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		time.Sleep(2 * evictionInterval)
	}
	oldest.requireClosed()
}
