package tier

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// creationFailingStore answers the first CreateMultipartUpload with serveFirst.
type creationFailingStore struct {
	*tiertest.Store
	serveFirst    func(*http.Request) (*http.Response, error)
	creationCount atomic.Int32
}

func (s *creationFailingStore) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && request.URL.Query().Has("uploads") && s.creationCount.Add(1) == 1 {
		return s.serveFirst(request)
	}
	return s.Store.RoundTrip(request)
}

func (s *creationFailingStore) uploadTwoParts(t *testing.T) (client *Client, object string, err error) {
	client = newClient(*tiertest.NewConfig("COLD"), s)
	client.partBytes = testPartBytes
	object = client.NewObjectName("cluster", 2*testPartBytes)
	return client, object, client.Upload(t.Context(), object, newBytesSource(generateBytes(2*testPartBytes)))
}

func newErrorResponse(status int, code string) *http.Response {
	return &http.Response{StatusCode: status, Header: http.Header{}, Body: io.NopCloser(strings.NewReader("<Error><Code>" + code + "</Code></Error>"))}
}

func TestCreationWithALostReplyLeavesNoOpenUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isProxied := range []bool{false, true} {
			store := &creationFailingStore{Store: tiertest.NewStore()}
			store.serveFirst = func(request *http.Request) (*http.Response, error) {
				response, err := store.Store.RoundTrip(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				if isProxied {
					return newErrorResponse(http.StatusGatewayTimeout, "GatewayTimeout"), nil
				}
				return nil, syscall.ECONNRESET
			}
			client, object, err := store.uploadTwoParts(t)
			require.EqualValues(t, 1, store.creationCount.Load(), "the completion of a second upload leaves the first one open")
			require.Error(t, err)
			require.Len(t, store.ListKeys(), 1)
			require.NoError(t, client.Delete(t.Context(), object))
			require.Empty(t, store.ListKeys())
		}
	})
}

func TestThrottledCreationIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &creationFailingStore{Store: tiertest.NewStore(), serveFirst: func(*http.Request) (*http.Response, error) {
			return newErrorResponse(http.StatusServiceUnavailable, "SlowDown"), nil
		}}
		_, _, err := store.uploadTwoParts(t)
		require.NoError(t, err)
	})
}

// readFaultStore passes each response to a GET through changeResponse.
type readFaultStore struct {
	*tiertest.Store
	changeResponse func(*http.Response)
}

func (s readFaultStore) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.Store.RoundTrip(request)
	if err == nil && request.Method == http.MethodGet {
		s.changeResponse(response)
	}
	return response, err
}

func TestMissingReadBackIsNoPermanentError(t *testing.T) {
	client := newClient(*tiertest.NewConfig("COLD"), readFaultStore{tiertest.NewStore(), func(response *http.Response) {
		response.StatusCode, response.Body = http.StatusNotFound, io.NopCloser(strings.NewReader("<Error><Code>NoSuchKey</Code></Error>"))
	}})
	err := client.Upload(t.Context(), "object", newBytesSource(generateBytes(100)))
	require.ErrorContains(t, err, "NoSuchKey")
	require.False(t, IsPermanent(err))
}

func TestInterruptedReadBackContinues(t *testing.T) {
	client := newClient(*tiertest.NewConfig("COLD"), readFaultStore{tiertest.NewStore(), func(response *http.Response) {
		response.Body = io.NopCloser(io.MultiReader(io.LimitReader(response.Body, 30), iotest.ErrReader(io.ErrUnexpectedEOF)))
	}})
	require.NoError(t, client.Upload(t.Context(), "object", newBytesSource(generateBytes(100))))
}
