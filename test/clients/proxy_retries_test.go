//go:build clients

package clients

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node"
)

// startProxyOfMockNodes returns the address of a proxy whose two servers pass each request for an object to serveObject.
func startProxyOfMockNodes(t *testing.T, serveObject http.HandlerFunc) string {
	var addresses [2]string
	for index := range addresses {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != node.ServingPath {
				serveObject(writer, request)
			}
		}))
		t.Cleanup(server.Close)
		addresses[index] = server.Listener.Addr().String()
	}
	return runProxy(t, addresses[0], addresses[1])
}

// sendOnce uses a connection of its own, on which net/http never repeats a request.
func sendOnce(ctx context.Context, method, address string) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+"/videos/key", nil)
	if err != nil {
		return 0, err
	}
	transport := &http.Transport{}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func TestProxySendsAWriteOnlyOnce(t *testing.T) {
	t.Parallel()
	var deleteCount atomic.Int64
	status, err := sendOnce(t.Context(), http.MethodDelete, startProxyOfMockNodes(t, func(http.ResponseWriter, *http.Request) {
		if deleteCount.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
	}))
	require.EqualValues(t, 1, deleteCount.Load())
	require.True(t, err != nil || status == http.StatusBadGateway, "status %d", status)
}

func TestProxyPassesOnADisconnect(t *testing.T) {
	t.Parallel()
	ctx, disconnect := context.WithCancel(t.Context())
	cancelled := make(chan struct{})
	_, err := sendOnce(ctx, http.MethodDelete, startProxyOfMockNodes(t, func(_ http.ResponseWriter, request *http.Request) {
		disconnect()
		<-request.Context().Done()
		close(cancelled)
	}))
	require.ErrorIs(t, err, context.Canceled)
	select {
	case <-cancelled:
	case <-time.After(45 * time.Second): // below the proxy's own timeouts
		t.Fatal("the proxy has kept its connection to the node")
	}
}
