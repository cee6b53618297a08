package source

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/peer"
	"github.com/poolstore/poolstore/internal/wait"
)

// faultyHostTransport fails the requests to faulty.invalid after failureDelay, until isRecovered is set.
type faultyHostTransport struct {
	failureDelay time.Duration
	isRecovered  atomic.Bool
	getCount     atomic.Int64 // sent to that host
}

func (t *faultyHostTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Host == "faulty.invalid" {
		if request.Method == http.MethodGet {
			t.getCount.Add(1)
		}
		if !t.isRecovered.Load() {
			return nil, errors.Join(context.DeadlineExceeded, wait.Sleep(request.Context(), t.failureDelay))
		}
	}
	return handlerTransport(writeNoSuchVersion).RoundTrip(request)
}

func TestRequestsAvoidAURLUntilItAnswers(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			client, err := NewClient(Config{ConnectionCount: 1, ImportSource: clustermap.ImportSource{
				URLs: []string{"http://source.invalid", "http://faulty.invalid"}, Bucket: "b", AccessKey: "access", SecretKey: "secret",
			}})
			require.NoError(t, err)
			defer client.Close()
			transport := &faultyHostTransport{failureDelay: failureDelay}
			client.httpClient.Transport = transport
			sendRequests := func() {
				for range 100 {
					_, err := client.FindVersion(t.Context(), "k", "1")
					require.NoError(t, err)
					time.Sleep(300 * time.Millisecond)
				}
			}
			sendRequests()
			require.Zero(t, transport.getCount.Load())
			transport.isRecovered.Store(true)
			sendRequests()
			require.Positive(t, transport.getCount.Swap(0))
			transport.isRecovered.Store(false)
			sendRequests()
			require.EqualValues(t, 1, transport.getCount.Load())
		})
	}
}

func TestCommandPrefersASlowURLToAProxyWithoutABackend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Host == "faulty.invalid" {
				writer.WriteHeader(http.StatusBadGateway)
			} else if wait.Sleep(request.Context(), time.Second) == nil {
				writeNoSuchVersion(writer, request)
			}
		})
		defer client.Close()
		client.config.MaxAttempts = 3
		addURL(t, client, "faulty.invalid")
		_, err := client.FindVersion(t.Context(), "k", "1")
		require.NoError(t, err)
	})
}

func addURL(t *testing.T, client *Client, host string) {
	client.addresses = append(client.addresses, &url.URL{Scheme: "http", Host: host})
	client.urls = peer.NewURLSelector(t.Context(), len(client.addresses), client.probeURL)
}
