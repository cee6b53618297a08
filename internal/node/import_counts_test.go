package node_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestImportCountsAnInterruptedUpdateOfAVersionThatItThenDeletes(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		store := sourcetest.NewStore(sourcetest.Behavior{})
		version := sourcetest.Version{Key: "key", ID: "changed", Body: "body", ModTime: time.Now()}
		store.PutVersion(version)
		store.PutVersion(sourcetest.Version{Key: "unchanged"})
		c.ImportSource = sourceTransport{store}
		c.CreateCluster(3)
		request := importer.StartRequest{Bucket: "imported"}
		request.Source = clustermap.ImportSource{URLs: []string{"http://source.invalid"}, AccessKey: "access", SecretKey: "secret"}
		startPass := func() {
			_, err := c.GetGateway().GetServices().Importer.Start(t.Context(), request)
			require.NoError(t, err)
		}
		waitForPass := func() (status importer.Status) {
			c.WaitUntil("the pass completes", func() bool {
				status, _ = c.GetGateway().GetServices().Importer.GetStatus(t.Context(), importer.StatusQuery{Bucket: request.Bucket})
				return status.State == control.RunCompleted
			})
			return status
		}
		startPass()
		waitForPass()

		request.IsForced = true // lifts the limit on deletions
		version.Tag = "graded"
		store.PutVersion(version)
		store.SetInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
			if strings.HasSuffix(request.URL.Path, "/unchanged") { // keeps the pass from completing
				<-request.Context().Done()
			}
			return false
		})
		startPass()
		require.Eventually(t, func() bool {
			return strings.Contains(c.GetGateway().SendS3Request(http.MethodGet, "/imported/key?tagging", nil).Body.String(), version.Tag)
		}, time.Minute, time.Millisecond)
		c.CrashServers(c.Servers...)
		store.SetInterceptor(nil)
		store.DeleteVersion(version.Key, version.ID)
		c.StartServers(c.Servers...)
		status := waitForPass()
		require.Equal(t, []int64{1, 1}, []int64{status.UpdatedVersions, status.DeletedVersions})
	})
}
