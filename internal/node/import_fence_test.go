package node_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/record"
)

// sourceTransport answers in memory.
type sourceTransport struct{ *sourcetest.Store }

func (s sourceTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// A step that was given up may still run when its pass has completed.
func TestFinishFencesTheLastPassBeforeItCompares(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		store := sourcetest.NewStore(sourcetest.Behavior{})
		store.PutVersion(sourcetest.Version{Key: "key", Body: "body"})
		c.ImportSource = sourceTransport{store}
		c.CreateCluster(3)
		services := c.GetGateway().GetServices()
		request := importer.StartRequest{Bucket: "imported"}
		request.Source = clustermap.ImportSource{URLs: []string{"http://source.invalid"}, AccessKey: "access", SecretKey: "secret"}
		for range 2 {
			_, err := services.Importer.Start(t.Context(), request)
			require.NoError(t, err)
			c.WaitUntil("the pass completes", func() bool {
				status, _ := services.Importer.GetStatus(t.Context(), importer.StatusQuery{Bucket: request.Bucket})
				return status.State == control.RunCompleted
			})
		}
		target := catalog.Target{Bucket: c.GetAgent().GetSettings().GetBucket(request.Bucket).ID, Key: "key"}
		versions, _, err := services.Objects.ListHistoryPage(t.Context(), target, record.Sequence{}, 1)
		require.NoError(t, err)
		var lateErr error
		store.SetInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
			if request.URL.Query().Has("tagging") { // the comparison has read the stored version
				lateErr = services.Objects.ChangeExternal(t.Context(),
					&catalog.ExternalChange{Target: target, Pass: 2, Version: versions[0].Sequence})
			}
			return false
		})
		_, err = services.Importer.Finish(t.Context(), request.Bucket, importer.FinishOptions{})
		require.NoError(t, err)
		require.ErrorIs(t, lateErr, catalog.ErrImportFenced)
	})
}
