package console

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/httpserver"
)

// A sign-in needs no credential. Unfinished ones may neither take the node's connections nor keep an operator out.
func TestUnfinishedSignInsBlockNoOtherClient(t *testing.T) {
	const maxConnections = 40
	c := newTestConsole(t)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	started := make(chan struct{}, maxConnections+1)
	server := httpserver.New(listener, httpserver.Config{MaxConnections: maxConnections, Logger: slog.New(slog.DiscardHandler),
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			started <- struct{}{}
			c.ServeHTTP(struct{ http.ResponseWriter }{writer}, request) // Without deadlines, only an eviction frees a connection.
		})})
	go func() { _ = server.Serve() }()
	t.Cleanup(func() { _ = server.Close() })
	for range maxConnections {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprintf(connection, "POST %sapi/session HTTP/1.1\r\nHost: node\r\nContent-Length: 100\r\n\r\n{", PathPrefix)
		require.NoError(t, err)
		<-started
	}
	client := http.Client{Timeout: 30 * time.Second}
	response, err := client.Post(fmt.Sprintf("http://%s%sapi/session", listener.Addr(), PathPrefix), "application/json",
		strings.NewReader(`{"access_key": "admin", "secret_key": "secret"}`))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}
