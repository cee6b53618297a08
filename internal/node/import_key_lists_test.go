package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/keylist"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestKeyListIsKeptOnlyWhileAnImportNamesIt(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		store := sourcetest.NewStore(sourcetest.Behavior{HidesChildren: true})
		store.PutVersion(sourcetest.Version{Key: "p"})
		store.PutVersion(sourcetest.Version{Key: "p/child"})
		c.ImportSource = sourceTransport{store}
		c.CreateCluster(3)
		service := c.GetGateway().GetServices().Importer
		usedID, unusedID := strings.Repeat("a", 64), strings.Repeat("b", 64)
		for _, id := range []string{usedID, unusedID} {
			chunk := keylist.Chunk{{Key: "p/child", Versions: []keylist.Version{{}}}}
			require.NoError(t, service.StoreChunk(t.Context(), importer.ChunkRequest{ListID: id, Keys: chunk}))
		}
		newRequest := func(listID string) (request importer.StartRequest) {
			request.Bucket, request.KeyList = "imported", &clustermap.KeyList{ID: listID, ChunkCount: 1}
			request.Source = clustermap.ImportSource{URLs: []string{"http://source.invalid"}, AccessKey: "access", SecretKey: "secret"}
			return request
		}
		compare := func(listID string) error {
			_, err := service.Compare(t.Context(), importer.CompareRequest{StartRequest: newRequest(listID)})
			return err
		}
		_, err := service.Start(t.Context(), newRequest(usedID))
		require.NoError(t, err)
		c.WaitUntil("the pass has copied both keys", func() bool {
			status, _ := service.GetStatus(t.Context(), importer.StatusQuery{Bucket: "imported"})
			return status.State == control.RunCompleted && status.CopiedVersions == 2
		})

		require.NoError(t, service.DeleteUnusedKeyLists(t.Context(), time.Now().Add(-time.Hour)))
		require.NoError(t, compare(unusedID), "a comparison may still be reading a new list")
		require.NoError(t, service.DeleteUnusedKeyLists(t.Context(), time.Now().Add(time.Hour)))
		require.NoError(t, compare(usedID))
		require.ErrorContains(t, compare(unusedID), "chunk 0 of the key list is missing")

		_, err = service.Abort(t.Context(), "imported")
		require.NoError(t, err)
		require.NoError(t, service.DeleteUnusedKeyLists(t.Context(), time.Now().Add(time.Hour)))
		require.NoError(t, c.GetAgent().Sync(t.Context()))
		require.Nil(t, c.GetAgent().GetSettings().GetBucket(clustermap.KeyListBucket))
	})
}
