package objects_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// importPlaceholder stores the placeholder of an empty version in set 2, whose source must be set 1.
func (c *testCluster) importPlaceholder(key string) {
	slot, _ := c.GetOwner(bucketID, key)
	version := record.Record{Identity: record.Identity{
		Slot: slot, Kind: record.KindVersion, Bucket: bucketID, Key: key, Sequence: record.Sequence{Epoch: 1, Position: 1},
	}}
	fence := catalog.Fence{
		Source: clustermap.Source{Set: 1, SealEpoch: c.View.GetMap().Epoch}, Target: 2, Slots: clustermap.SlotRange{First: slot, Last: slot},
	}
	placeholder := record.NewPlaceholder(version.Encode(), record.PlaceholderFields{Slot: slot})
	_, err := c.Gateway.Client.Import(c.t.Context(), fence, []catalog.WalkEntry{{Key: version.AppendKey(nil), Value: placeholder}})
	require.NoError(c.t, err)
}

func (c *testCluster) getCounts(set clustermap.SetID) clustermap.VersionCounts {
	summary, err := c.Gateway.Client.GetSummary(c.t.Context(), set)
	require.NoError(c.t, err)
	return summary.Stored
}

func (c *testCluster) applyRules(rules ...clustermap.LifecycleRule) {
	c.bucket.Lifecycle = rules
	c.PutBucket(c.bucket)
	time.Sleep(settleDuration)
}

func TestPlaceholdersStopNeitherLifecycleScansNorMoves(t *testing.T) {
	const keyCount = 300 // several for each partition
	for _, isMoved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			c.HandOff(catalogtest.GetAllSlots(), 2)
			for index := range keyCount {
				c.importPlaceholder(fmt.Sprint("corrupt-", index))
				c.putObject(fmt.Sprint("intact-", index), []byte("body"))
			}
			owner := clustermap.SetID(2)
			if isMoved {
				owner = 3
				c.HandOff(catalogtest.GetAllSlots(), owner)
				c.SetRun(1)
				time.Sleep(settleDuration)
			}
			c.applyRules(clustermap.LifecycleRule{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}})
			require.Equal(t, clustermap.VersionCounts{Versions: 2 * keyCount, Tiered: keyCount}, c.getCounts(owner))
		})
	}
}
