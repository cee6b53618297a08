package s3api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

func TestRequestRestartsIfItsVersionIsFreedBeforeTheFirstByte(t *testing.T) {
	for _, httpRequest := range []*http.Request{
		newTestRequest(http.MethodGet, "/videos/key", ""),
		newTestRequest(http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "videos/key"),
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := catalogtest.NewCluster(t, 1)
			node := cluster.Gateway
			gateway := newTestGateway(Config{Objects: objects.New(objects.Config{
				Transport: node.Transport, View: cluster.View, Catalog: node.Client.ObjectClient, Extents: node.Extents, Packer: node.Packer,
			})})
			cluster.UpdateSettings(func(settings *clustermap.Settings) {
				settings.Buckets, settings.Keys = gateway.GetSettings().Buckets, gateway.GetSettings().Keys
			})
			require.Empty(t, getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, "/videos/key", strings.Repeat("a", 9<<20))))

			// The request looks its version up, and then waits for memory.
			admission, responses := gateway.handler.admission, make(chan *httptest.ResponseRecorder, 1)
			require.NoError(t, admission.buffers.Acquire(t.Context(), admission.maxBufferBytes))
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
			admission.buffers.Release(admission.maxBufferBytes)

			response := <-responses
			require.Equal(t, "NoSuchKey", getErrorCode(t, response))
			require.NotContains(t, response.Header(), "ETag")
		})
	}
}
