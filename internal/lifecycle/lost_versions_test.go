package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestScrubOfASourceRemovesTheOwnersEntryOfAReadableVersion(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		scrubObjects := func(objects map[string][]byte) int {
			c.stores[oldHost].SetObjects(objects)
			c.startScrub()
			time.Sleep(time.Minute)
			lostCount, _ := c.getScrubResult()
			return lostCount
		}
		c.startLifecycle()
		c.putTieredObject("key")
		c.HandOff(catalogtest.GetAllSlots(), 2)
		objects := c.stores[oldHost].GetObjects()
		require.Equal(t, 1, scrubObjects(map[string][]byte{}))
		require.Zero(t, scrubObjects(objects))
	})
}

// loseTieredObject returns the store's objects from before the loss, which a scrub has listed.
func (c *testCluster) loseTieredObject(key string) map[string][]byte {
	c.putTieredObject(key)
	objects := c.stores[oldHost].GetObjects()
	c.stores[oldHost].SetObjects(map[string][]byte{})
	c.startScrub()
	time.Sleep(time.Minute)
	require.Len(c.t, c.faults.ListReports(), 1)
	return objects
}

func TestEntryOfALostVersionEndsWithoutAScrubOnceItsObjectIsBack(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		c.stores[oldHost].SetObjects(c.loseTieredObject("key"))
		c.HandOff(catalogtest.GetAllSlots(), 2)
		time.Sleep(3 * scrubCheckpointInterval)
		lostCount, _ := c.getScrubResult()
		require.Zero(t, lostCount)
		require.Empty(t, c.faults.ListReports())
	})
}

func TestReportOfLostObjectsEndsWithTheLastTier(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		c.loseTieredObject("key")
		c.putRules()
		c.deleteVersion("key", c.getLatest("key").Sequence)
		c.UpdateSettings(func(change *settings.Change) { settings.Tiers.Delete(change, testTier) })
		time.Sleep(scrubCheckpointInterval)
		for _, report := range c.faults.ListReports() {
			require.False(t, report.IsDataLost, report.Cause)
		}
	})
}

func TestScrubOfManyObjectsFitsInItsInterval(t *testing.T) {
	const setCount, objectsPerSet = 48, 44_000_000
	report := catalog.SetUsageReport{Buckets: []catalog.BucketUsage{{Tiers: []catalog.TierUsage{{Tier: testTier}}}}}
	require.Equal(t, setCount*time.Second/scrubRequestsPerSecond, computeScrubSpacing(report, setCount))
	report.Buckets[0].Tiers[0].Versions = objectsPerSet
	require.Less(t, objectsPerSet*computeScrubSpacing(report, setCount), scrubInterval)
}
