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

// runWithMockNodes runs test behind each proxy, whose two servers pass each request for an object to the handler that test supplies.
func runWithMockNodes(t *testing.T, test func(t *testing.T, startProxy func(http.HandlerFunc) (url string))) {
	for _, program := range []string{"nginx", "haproxy"} {
		t.Run(program, func(t *testing.T) {
			test(t, func(serveObject http.HandlerFunc) string {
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
				target := endpoint{url: "http://" + runProxy(t, program, addresses[0], addresses[1]), httpClient: http.DefaultClient}
				waitForProbe(t, target, node.ServingPath)
				return target.url
			})
		})
	}
}

// sendOnce uses a connection of its own, on which net/http never repeats a request.
func sendOnce(ctx context.Context, method, url string) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url+"/videos/key", nil)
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

func TestProxiesSendAWriteOnlyOnce(t *testing.T) {
	t.Parallel()
	runWithMockNodes(t, func(t *testing.T, startProxy func(http.HandlerFunc) string) {
		var deleteCount atomic.Int64
		status, err := sendOnce(t.Context(), http.MethodDelete, startProxy(func(http.ResponseWriter, *http.Request) {
			if deleteCount.Add(1) == 1 {
				panic(http.ErrAbortHandler)
			}
		}))
		require.EqualValues(t, 1, deleteCount.Load())
		require.True(t, err != nil || status == http.StatusBadGateway, "status %d", status)
	})
}

func TestNginxSendsAReadToAnotherNode(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(server.Close)
	failing := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path != node.ServingPath {
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(failing.Close)
	address := runProxy(t, "nginx", failing.Listener.Addr().String(), server.Listener.Addr().String())
	waitForProbe(t, endpoint{url: "http://" + address, httpClient: http.DefaultClient}, node.ServingPath)
	for range 4 {
		status, err := sendOnce(t.Context(), http.MethodGet, "http://"+address)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, status)
	}
}

func TestProxiesPassOnADisconnect(t *testing.T) {
	t.Parallel()
	runWithMockNodes(t, func(t *testing.T, startProxy func(http.HandlerFunc) string) {
		ctx, disconnect := context.WithCancel(t.Context())
		cancelled := make(chan struct{})
		_, err := sendOnce(ctx, http.MethodDelete, startProxy(func(_ http.ResponseWriter, request *http.Request) {
			disconnect()
			<-request.Context().Done()
			close(cancelled)
		}))
		require.ErrorIs(t, err, context.Canceled)
		select {
		case <-cancelled:
		case <-time.After(45 * time.Second): // below the proxies' own timeouts
			t.Fatal("the proxy has kept its connection to the node")
		}
	})
}
