package s3api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// exhaustBudget takes grants of amount for key until one is refused.
func exhaustBudget(t *testing.T, limited *budget, key shareKey, amount int64) (held []grant) {
	for {
		taken, err := limited.acquireGrant(t.Context(), key, amount, 0)
		if err != nil {
			return held
		}
		held = append(held, taken)
	}
}

func TestNoShareOrClassTakesTheWholeBudget(t *testing.T) {
	limited := newBudget(1024)
	require.Len(t, exhaustBudget(t, limited, shareKey{class: classLargeDownload, name: "key", host: "first"}, 1), 768)
	for host := range 500 {
		exhaustBudget(t, limited, shareKey{class: classLargeDownload, name: "key", host: strconv.Itoa(host)}, 1)
	}
	require.EqualValues(t, 896, limited.getUsed())
	require.Len(t, exhaustBudget(t, limited, shareKey{class: classMetadata, name: "key", host: "first"}, 1), 96)
}

func TestWaitingSharesAreServedRoundRobin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limited, served := newBudget(1), make(chan string, 6)
		first := exhaustBudget(t, limited, shareKey{}, 1)
		for _, name := range []string{"a1", "a2", "a3", "a4", "b1", "b2"} {
			go func() {
				taken, err := limited.acquireGrant(t.Context(), shareKey{name: name[:1]}, 1, time.Minute)
				assert.NoError(t, err)
				served <- name
				limited.releaseGrant(&taken)
			}()
			synctest.Wait()
		}
		limited.releaseGrant(&first[0])
		for _, expected := range []string{"a1", "b1", "a2", "b2", "a3", "a4"} {
			require.Equal(t, expected, <-served)
		}
		synctest.Wait()
		require.Zero(t, limited.getUsed())
		require.Empty(t, limited.shares)
	})
}

func TestRequestLimitGivesSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newTestGateway(Config{Limits: Limits{MaxRequests: 4}})
		responses := make(chan *httptest.ResponseRecorder)
		var bodies []io.Closer
		for range 4 {
			bodies = append(bodies, gateway.startStalledRequest(1, responses))
			synctest.Wait()
		}
		response := <-responses
		require.Equal(t, "SlowDown", getErrorCode(t, response))
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.Equal(t, http.StatusOK, gateway.sendAsAdmin(http.MethodGet, "/", "").Code, "a request of another class")
		for _, body := range bodies[:3] {
			require.NoError(t, body.Close())
			require.Equal(t, "IncompleteBody", getErrorCode(t, <-responses))
			require.Equal(t, http.StatusNoContent,
				gateway.sendAsAdmin(http.MethodPut, "/videos?tagging", emptyTagging).Code)
		}
	})
}

const emptyTagging = "<Tagging><TagSet/></Tagging>"

func TestMemoryLimitDelaysOnlyLargeRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newTestGateway(Config{Limits: Limits{MaxBufferBytes: 1 << 20}})
		responses, buffers := make(chan *httptest.ResponseRecorder), gateway.handler.admission.buffers
		held := exhaustBudget(t, buffers, shareKey{class: classSmallUpload, name: "admin", host: "192.0.2.1"}, 1<<20)
		require.NoError(t, gateway.startStalledRequest(1<<20, responses).Close())
		synctest.Wait()
		require.Equal(t, http.StatusNoContent,
			gateway.sendAsAdmin(http.MethodPut, "/videos?tagging", emptyTagging).Code)
		require.Equal(t, "SlowDown", getErrorCode(t, <-responses))

		require.NoError(t, gateway.startStalledRequest(1<<20, responses).Close())
		synctest.Wait()
		buffers.releaseGrant(&held[0])
		require.Equal(t, "IncompleteBody", getErrorCode(t, <-responses))
	})
}
