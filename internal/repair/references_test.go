package repair

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// planTestRewrites stores versionCount versions of one key that each have a byte in
// each of three extents, and returns a rewrite for each extent.
func planTestRewrites(t *testing.T, versionCount int64) (rewrites []*rewrite) {
	cluster := catalogtest.NewCluster(t, 1)
	cluster.PutBucket(clustermap.Bucket{ID: 1, Name: "bucket", Versioning: clustermap.VersioningEnabled})
	leader, target := cluster.WaitForLeader(1), catalog.Target{Bucket: 1, Key: "key"}
	slot, _ := leader.Client.GetOwner(target.Bucket, target.Key)
	slots, locations := clustermap.SlotRange{First: slot, Last: slot}, make([]record.Location, versionCount)
	for range 3 {
		writer := leader.Extents.NewWriter(t.Context(), 1, slots, 0)
		defer writer.Close()
		_, err := writer.Write(make([]byte, versionCount))
		require.NoError(t, err)
		written, err := writer.Finish()
		require.NoError(t, err)
		for index := range versionCount {
			locations[index] = written.AppendSlice(locations[index], index, 1)
		}
		plan := &rewritePlan{slots: slots}
		plan.addSource(extent.Descriptor{ID: written[0].Extent})
		rewrites = append(rewrites, newRewrites(leader.Set, leader.Extents, []*rewritePlan{plan})...)
	}
	for _, location := range locations {
		_, err := leader.Client.PutVersion(t.Context(), &catalog.PutRequest{
			Target: target, Immutable: record.Immutable{Size: location.Size()}, Body: catalog.Body{Set: 1, Location: location},
		})
		require.NoError(t, err)
	}
	return rewrites
}

func TestOneScanPreparesTheRewritesThatFitTheKeyLimit(t *testing.T) {
	for keyLimit, expectedCount := range map[int]int{100: 3, 15: 2, 4: 1} {
		synctest.Test(t, func(t *testing.T) {
			rewrites, pace := planTestRewrites(t, 10), context.Cause
			require.NoError(t, newReferenceScan(rewrites, keyLimit).run(t.Context(), pace))
			for index, planned := range rewrites {
				require.Equal(t, index < expectedCount, planned.hasKeys)
				require.LessOrEqual(t, len(planned.keys), keyLimit)
			}
			for index, planned := range rewrites {
				require.NoError(t, findReferences(t.Context(), rewrites[index:], pace))
				require.NoError(t, planned.run(t.Context(), pace))
				for id := range planned.isSource {
					descriptor, _, err := findExtent(planned.set, id)
					require.NoError(t, err)
					require.Zero(t, descriptor.LiveBytes)
				}
			}
		})
	}
}
