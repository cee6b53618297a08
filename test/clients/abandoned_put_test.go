//go:build clients

package clients

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/poolstore/poolstore/internal/node"
)

// The node is paused while clients send their bodies and give up. The sizes span the sum of the sockets' buffers.
func TestProxyPassesOnTheDisconnectOfAnAbandonedPut(t *testing.T) {
	t.Parallel()
	resumed := make(chan struct{})
	var arrivedCount, hiddenCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == node.ServingPath {
			return
		}
		arrivedCount.Add(1)
		<-resumed
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			select {
			case <-request.Context().Done():
			case <-time.After(3 * time.Second):
				hiddenCount.Add(1)
			}
		}
	}))
	address := runProxy(t, server.Listener.Addr().String(), server.Listener.Addr().String())
	var clients sync.WaitGroup
	for size := 1 << 20; size <= 16<<20; size += 256 << 10 {
		clients.Go(func() {
			connection, err := net.Dial("tcp", address)
			if assert.NoError(t, err) && assert.NoError(t, connection.SetDeadline(time.Now().Add(8*time.Second))) {
				head := fmt.Appendf(nil, "PUT /videos/key HTTP/1.1\r\nHost: proxy\r\nContent-Length: %d\r\n\r\n", size)
				_, _ = connection.Write(append(head, make([]byte, size)...)) // The largest bodies time out.
				_, _ = connection.Read(head)
				assert.NoError(t, connection.Close())
			}
		})
	}
	clients.Wait()
	close(resumed)
	server.Close()
	assert.Positive(t, arrivedCount.Load(), "requests that reached the node")
	assert.Zero(t, hiddenCount.Load(), "abandoned bodies that arrived whole on a connection that stayed open")
}
