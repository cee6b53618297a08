package s3api

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/socket"
)

// idleTimeoutConn has the deadlines of a connection of httpserver, and of its ResponseWriter, on the simulated clock.
type idleTimeoutConn struct {
	http.ResponseWriter
	socket.ClientConn
	pipe        net.Conn
	idleTimeout time.Duration
}

func (c *idleTimeoutConn) SetReadIdleTimeout(timeout time.Duration) { c.idleTimeout = timeout }

func (c *idleTimeoutConn) SetReadDeadline(deadline time.Time) error {
	return c.pipe.SetReadDeadline(deadline)
}

func (c *idleTimeoutConn) Read(buffer []byte) (int, error) {
	count, err := c.pipe.Read(buffer)
	if count > 0 && c.idleTimeout != 0 {
		err = c.SetReadDeadline(time.Now().Add(c.idleTimeout))
	}
	return count, err
}

func TestChunkedBodyTimesOutOnlyWhenIdle(t *testing.T) {
	const size = 5
	for name, test := range map[string]struct {
		byteInterval    time.Duration
		isDeadlineFixed bool
		expected        error
	}{
		"slow":           {transferIdleTimeout - time.Second, false, nil},
		"idle":           {transferIdleTimeout + time.Second, false, errRequestTimeout},
		"fixed deadline": {formFieldsTimeout - time.Second, true, errRequestTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, server := net.Pipe()
			done := make(chan struct{})
			defer func() { _ = server.Close(); <-done }()
			go func() {
				defer close(done)
				_, _ = fmt.Fprintf(client, "%x\r\n", size)
				for range size {
					time.Sleep(test.byteInterval)
					_, _ = fmt.Fprint(client, "x")
				}
			}()
			conn := &idleTimeoutConn{pipe: server}
			require.NoError(t, conn.SetReadDeadline(time.Now().Add(formFieldsTimeout)))
			ctx := socket.WithClientConn(t.Context(), conn)
			reader := newConnectionReader(&request{
				Request: httptest.NewRequestWithContext(ctx, http.MethodPut, "/", httputil.NewChunkedReader(conn)), writer: conn,
			})
			reader.isDeadlineFixed = test.isDeadlineFixed
			_, err := io.ReadFull(&reader, make([]byte, size))
			require.Equal(t, test.expected, err, name)
			require.Zero(t, conn.idleTimeout, name)
		})
	}
}
