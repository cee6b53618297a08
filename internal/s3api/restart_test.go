package s3api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/record"
)

func TestRequestRestartsIfItsVersionIsFreedBeforeTheFirstByte(t *testing.T) {
	for _, httpRequest := range []*http.Request{
		newTestRequest(http.MethodGet, "/videos/key", ""),
		newTestRequest(http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "videos/key"),
	} {
		synctest.Test(t, func(t *testing.T) {
			gateway, cluster := newStorageGateway(t, Config{})
			node := cluster.Gateway
			require.Empty(t, getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, "/videos/key", strings.Repeat("a", 9<<20))))

			// The request looks its version up, and then waits for memory.
			admission, responses := gateway.handler.admission, make(chan *httptest.ResponseRecorder, 1)
			held := exhaustBudget(t, admission.buffers, shareKey{class: classLargeDownload, name: "admin", host: "192.0.2.1"},
				streamBufferBytes)
			go func() { responses <- gateway.sendAs("admin", httpRequest) }()
			time.Sleep(100 * time.Millisecond)
			require.Empty(t, getErrorCode(t, gateway.sendAsAdmin(http.MethodDelete, "/videos/key", "")))
			dropped, err := cluster.WaitForLeader(1).Set.DropExtents(t.Context(), []record.ExtentID{1})
			require.NoError(t, err)
			require.Len(t, dropped, 1)
			drives, err := node.Extents.NewMaintainer(t.Context(), 1)
			require.NoError(t, err)
			drives.DeleteShards(t.Context(), dropped, false)
			require.Empty(t, responses)
			for index := range held {
				admission.buffers.releaseGrant(&held[index])
			}

			response := <-responses
			require.Equal(t, "NoSuchKey", getErrorCode(t, response))
			require.NotContains(t, response.Header(), "ETag")
		})
	}
}
