package s3api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRequestLimitGivesSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newTestGateway(Config{MaxRequests: 2})
		responses := make(chan *httptest.ResponseRecorder)
		bodies := []io.Closer{gateway.startStalledRequest(1, responses), gateway.startStalledRequest(1, responses)}
		synctest.Wait()
		response := gateway.sendAsAdmin(http.MethodGet, "/", "")
		require.Equal(t, "SlowDown", getErrorCode(t, response))
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		for _, body := range bodies {
			require.NoError(t, body.Close())
			require.Equal(t, "IncompleteBody", getErrorCode(t, <-responses))
			require.Equal(t, http.StatusOK, gateway.sendAsAdmin(http.MethodGet, "/", "").Code)
		}
	})
}

func TestMemoryLimitDelaysOnlyLargeRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newTestGateway(Config{MaxBufferBytes: 1 << 20})
		responses := make(chan *httptest.ResponseRecorder)
		first := gateway.startStalledRequest(1<<20, responses)
		synctest.Wait()
		require.NoError(t, gateway.startStalledRequest(1<<20, responses).Close())
		synctest.Wait()
		require.Equal(t, http.StatusNoContent, gateway.sendAsAdmin(http.MethodPut, "/videos?tagging", "<Tagging/>").Code)
		require.Equal(t, "SlowDown", getErrorCode(t, <-responses))

		require.NoError(t, gateway.startStalledRequest(1<<20, responses).Close())
		synctest.Wait()
		require.NoError(t, first.Close())
		for range 2 {
			require.Equal(t, "IncompleteBody", getErrorCode(t, <-responses))
		}
	})
}
