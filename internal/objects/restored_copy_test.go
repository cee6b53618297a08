package objects_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/format"
)

// storeDamagedRestoredCopy returns the body of a tiered version of "key" whose restored copy has lost its shards.
func (c *testCluster) storeDamagedRestoredCopy() []byte {
	body := generateBody(1, 9<<20) // in an extent of its own
	c.putObject("key", body)
	c.applyRules(clustermap.LifecycleRule{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}})
	_, err := c.Restore(c.t.Context(), &catalog.RestoreRequest{Target: newTarget("key"), Days: 30})
	require.NoError(c.t, err)
	time.Sleep(settleDuration)
	c.removeShards(c.getVersion("key", catalog.Selector{}))
	time.Sleep(time.Minute) // leadership moves once more after the restarts, and a walker does not follow it
	return body
}

func TestDamagedRestoredCopyIsReadFromItsTier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		body := c.storeDamagedRestoredCopy()
		require.True(t, bytes.Equal(body, c.readBody(c.getVersion("key", catalog.Selector{}), 0, int64(len(body)))))
	})
}

func TestWalkKeepsALaterRevisionOfAVersionWithADamagedRestoredCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.storeDamagedRestoredCopy()
		c.HandOff(catalog.GetAllSlots(), 2)
		_, err := c.UpdateVersion(t.Context(), &catalog.UpdateRequest{Target: newTarget("key"), Tags: &coldTags})
		require.NoError(t, err)
		c.HandOff(catalog.GetAllSlots(), 1)
		c.HandOff(catalog.GetAllSlots(), 2)
		c.startWalker(c.WaitForLeader(1))
		c.SetRun(1)
		time.Sleep(time.Minute)
		require.Equal(t, coldTags, c.getVersion("key", catalog.Selector{}).Tags)
	})
}

// storeRestoredCopies stores a tiered and restored version for each of sizes, and returns their bodies by key.
// The keys have one slot group, so the walk can copy their bodies together.
func (c *testCluster) storeRestoredCopies(sizes ...int) map[string][]byte {
	bodies, group := map[string][]byte{}, extent.GetSlotGroup(c.View.GetMap(), 1, 0)
	for index := 0; len(bodies) < len(sizes); index++ {
		if key := fmt.Sprint("key-", index); group.Contains(c.View.GetMap().HashSlot(bucketID, key)) {
			bodies[key] = generateBody(index, sizes[len(bodies)])
			c.putObject(key, bodies[key])
		}
	}
	c.applyRules(clustermap.LifecycleRule{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}})
	for key := range bodies {
		_, err := c.Restore(c.t.Context(), &catalog.RestoreRequest{Target: newTarget(key), Days: 30})
		require.NoError(c.t, err)
	}
	time.Sleep(settleDuration + time.Minute) // The shared extents are closed.
	return bodies
}

// corruptRowAt damages every shard of the row that has a body's byte at offset.
func (c *testCluster) corruptRowAt(version *catalog.Version, offset int64) {
	damaged := version.Location.Slice(offset, 1)
	descriptor, _, err := c.Gateway.Client.GetExtent(c.t.Context(), version.BodySet, damaged[0].Extent)
	require.NoError(c.t, err)
	_, position, _ := descriptor.Layout.LocateOffset(damaged[0].Offset)
	for _, member := range c.View.GetMap().GetSet(version.BodySet).Members {
		c.Nodes[member.Node].FS.FlipBit(format.GetShardPath(descriptor.ID), position/format.PayloadBytes*format.FrameBytes)
	}
	_, err = c.Gateway.Extents.ReadBody(c.t.Context(), version.BodySet, damaged)
	require.ErrorIs(c.t, err, extent.ErrUnrecoverable)
}

func (c *testCluster) walkToSecondSet() {
	c.HandOff(catalog.GetAllSlots(), 2)
	c.SetRun(1)
	time.Sleep(time.Minute)
	require.True(c.t, c.WaitForLeader(1).Set.GetWalkReport().Finished)
}

func TestWalkCompletesDamagedRestoredCopiesFromTheirTier(t *testing.T) {
	for name, sizes := range map[string][]int{"batch": {100_000, 300_000, 9 << 20}, "segments": {100 << 20}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t)
				bodies, originals := c.storeRestoredCopies(sizes...), map[string]*catalog.Version{}
				for key := range bodies {
					originals[key] = c.getVersion(key, catalog.Selector{})
					c.corruptRowAt(originals[key], originals[key].Size*3/4)
				}
				c.walkToSecondSet()
				require.Zero(t, c.getCounts(1).Versions)
				c.remote.SetObjects(map[string][]byte{})
				for key, body := range bodies {
					moved := c.getVersion(key, catalog.Selector{})
					require.Equal(t, originals[key].Mutable, moved.Mutable)
					require.True(t, bytes.Equal(body, c.readBody(moved, 0, moved.Size)))
				}
			})
		})
	}
}

func TestDamagedRestoredCopyStaysIfItsRemoteObjectIsLostOrDiffers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodyBytes = 100_000
		c := newTestCluster(t)
		for key := range c.storeRestoredCopies(bodyBytes, bodyBytes) {
			c.corruptRowAt(c.getVersion(key, catalog.Selector{}), bodyBytes/2)
		}
		c.remote.SetObjects(map[string][]byte{c.remote.ListKeys()[0]: make([]byte, bodyBytes)})
		c.walkToSecondSet()
		require.EqualValues(t, 2, c.getCounts(1).Versions)
		require.Zero(t, c.getCounts(2).Versions)
	})
}

func TestVersionWhoseRestoredCopyHasNoShardsLeavesItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		body := c.storeDamagedRestoredCopy()
		c.startWalker(c.WaitForLeader(1))
		c.walkToSecondSet()
		require.Zero(t, c.getCounts(1).Versions)
		version := c.getVersion("key", catalog.Selector{})
		require.True(t, bytes.Equal(body, c.readBody(version, 0, version.Size)))
	})
}
