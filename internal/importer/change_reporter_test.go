package importer

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestChangeThatIsAppliedAfterItsRequestFailedIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := catalogtest.NewCluster(t, 1)
		cluster.PutBucket(clustermap.Bucket{ID: 1, Name: "bucket", Versioning: clustermap.VersioningEnabled})
		c, task := startSecondPass()
		node, target := cluster.Gateway, catalog.Target{Bucket: 1, Key: "reel"}
		rpc.HandleJSON(node.Transport, methodReportChanges, func(_ context.Context, _ clustermap.NodeID, report changeReport) (struct{}, error) {
			c.recordChanges(report)
			return struct{}{}, nil
		})
		config := Config{Transport: node.Transport, Objects: objects.New(objects.Config{View: cluster.View, Catalog: node.Client.ObjectClient})}
		task.stepID = 1
		reporter := changeReporter{
			worker: &worker{keyReader: &keyReader{service: &Service{config: config}}, id: passID{Bucket: 1}}, coordinator: node.Transport.GetNodeID(), stepID: task.stepID,
		}
		var marker catalog.WriteResult
		for range 2 { // only the second marker's request arrives
			var err error
			marker, err = config.Objects.DeleteVersion(t.Context(), &catalog.DeleteRequest{Target: target})
			require.NoError(t, err)
			changes := []clustermap.ImportChange{identifyDeletion(target.Key, &storedVersion{sequence: marker.Sequence})}
			for _, failure := range []error{catalog.ErrOutcomeUnknown, catalog.ErrUnavailable} {
				require.ErrorIs(t, reporter.makeBatch(t.Context(), changes, func(int) (bool, error) { return false, failure }), failure)
			}
		}
		_, err := config.Objects.DeleteVersion(t.Context(), &catalog.DeleteRequest{Target: target, Version: catalog.Selector{Sequence: marker.Sequence}})
		require.NoError(t, err)
		require.NoError(t, reporter.endStep(t.Context(), nil))
		require.EqualValues(t, 1, c.checkpoint.Counts.DeletedVersions)
		require.Empty(t, c.pendingChanges)
	})
}
