package lifecycle

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
)

func TestScanDuringARunReadsNoUnchangedKeyFromItsOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := catalogtest.NewCluster(t, 2)
		bucket := clustermap.Bucket{ID: 1, Name: "bucket", Versioning: clustermap.VersioningEnabled, Lifecycle: []clustermap.LifecycleRule{
			{Enabled: true, NoncurrentExpiration: &clustermap.LifecycleAction{Days: 30}},
		}}
		cluster.PutBucket(bucket)
		for index := range 20 {
			_, err := cluster.Gateway.Client.PutVersion(t.Context(), &catalog.PutRequest{Target: catalog.Target{Bucket: 1, Key: fmt.Sprint(index / 2)}})
			require.NoError(t, err)
		}
		cluster.HandOff(catalogtest.GetAllSlots(), 2)
		mapWithoutRun := cluster.View.GetMap()
		cluster.SetRun(1)
		for _, member := range mapWithoutRun.GetSet(2).Members {
			cluster.CrashNode(member.Node) // so that a merged read fails the scan
		}
		source := cluster.WaitForLeader(1)
		service := New(Config{View: cluster.View, Objects: objects.New(objects.Config{View: cluster.View, Catalog: source.Client.ObjectClient})})
		_, err := service.startScanner(t.Context(), source.Set).scanSet(t.Context(), []*policy{service.newPolicy(&bucket)})
		require.NoError(t, err)

		cluster.View.Publish(mapWithoutRun, cluster.View.GetSettings())
		_, err = service.startScanner(t.Context(), source.Set).scanSet(t.Context(), []*policy{service.newPolicy(&bucket)})
		require.ErrorIs(t, err, catalog.ErrUnavailable)
	})
}
