package lifecycle

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/migration"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/throttle"
)

// moveTierUnnoticed moves the tier's objects to newHost, while the services keep the old URL.
func (c *testCluster) moveTierUnnoticed() {
	c.freezeSettings()
	c.stores[newHost].SetObjects(c.stores[oldHost].GetObjects())
	c.putTier(testTier, newHost)
	c.stores[oldHost].SetObjects(map[string][]byte{})
}

func (c *testCluster) startScrub() {
	for _, set := range c.View.GetMap().ListLiveSets() {
		require.NoError(c.t, StartRemoteScrub(c.t.Context(), c.Gateway.Client.ReportClient, set))
	}
}

// getScrubResult returns the number of listed lost versions, and whether every set's scrub has ended.
func (c *testCluster) getScrubResult() (lostCount int, hasEnded bool) {
	hasEnded = true
	for _, set := range c.View.GetMap().ListLiveSets() {
		progress, err := GetRemoteScrubProgress(c.t.Context(), c.Gateway.Client.ReportClient, set)
		require.NoError(c.t, err)
		lost, err := ListLostVersions(c.t.Context(), c.Gateway.Client.ReportClient, set)
		require.NoError(c.t, err)
		lostCount, hasEnded = lostCount+len(lost), hasEnded && !progress.EndTime.IsZero()
	}
	return lostCount, hasEnded
}

func TestStaleGatewayReportsNoLostObject(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		c.putTieredObject("key")
		c.moveTierUnnoticed()
		err := c.readLatest("key")
		require.ErrorIs(t, err, objects.ErrTierUnavailable)
		require.NotErrorIs(t, err, objects.ErrRemoteObjectUnreadable)
		c.unfreezeSettings()
		require.NoError(t, c.readLatest("key"))
		c.stores[newHost].SetObjects(map[string][]byte{})
		require.ErrorIs(t, c.readLatest("key"), objects.ErrRemoteObjectUnreadable)
	})
}

func TestStaleLeaderScrubsNoOldURL(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost ", isLost), func(t *testing.T) {
			runAtEachFormat(t, func(t *testing.T, c *testCluster) {
				c.startLifecycle()
				c.putTieredObject("key")
				expectedCount := 0
				if isLost {
					expectedCount = 1
					c.freezeSettings()
					c.putTier(testTier, newHost)
				} else {
					c.moveTierUnnoticed()
				}
				c.startScrub()
				time.Sleep(time.Minute)
				c.unfreezeSettings()
				time.Sleep(time.Minute)
				lostCount, hasEnded := c.getScrubResult()
				require.True(t, hasEnded)
				require.Equal(t, expectedCount, lostCount)
			})
		})
	}
}

func TestScrubThatOverlapsAMoveChecksEveryVersion(t *testing.T) {
	const keyCount = 300
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startWalkers()
		c.startLifecycle()
		for index := range keyCount - 1 {
			c.putObject(fmt.Sprint(index))
		}
		c.putTieredObject("last")
		intactObjects := c.stores[oldHost].GetObjects()
		c.stores[oldHost].SetObjects(map[string][]byte{})
		c.startScrub()
		time.Sleep(3 * time.Second) // the empty set 2 has finished, and set 1 has not
		c.HandOff(catalogtest.GetAllSlots(), 2)
		c.SetRun(1)
		time.Sleep(time.Minute)
		require.Zero(t, c.WaitForLeader(1).Set.GetSummary().Stored.Versions)
		lostCount, hasEnded := c.getScrubResult()
		require.Less(t, lostCount, keyCount, "the move must overtake the scrub")
		require.False(t, hasEnded)

		c.SetRun(0)
		time.Sleep(time.Minute)
		lostCount, hasEnded = c.getScrubResult()
		require.True(t, hasEnded)
		require.Equal(t, keyCount, lostCount)

		c.stores[oldHost].SetObjects(intactObjects) // The list of lost versions requests its objects until they are back.
		time.Sleep(2 * scrubCheckpointInterval)
		lostCount, _ = c.getScrubResult()
		require.Zero(t, lostCount)
		c.beforeRequest.Store(new(func(request *http.Request) { t.Errorf("request %s follows the scrub's end", request.URL) }))
		c.HandOff(catalogtest.GetAllSlots(), 1)
		c.SetRun(2)
		time.Sleep(time.Minute)
		c.SetRun(0)
		time.Sleep(time.Minute)
	})
}

func TestChangeOfTheMapWithoutAMoveRepeatsNoScrub(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.HandOff(clustermap.SlotRange{Last: clustermap.SlotCount / 2}, 2)
		c.startLifecycle()
		const keyCount = 20
		for index := range keyCount - 1 {
			c.putObject(fmt.Sprint(index))
		}
		c.putTieredObject("last")
		var readCount atomic.Int64
		c.beforeRequest.Store(new(func(*http.Request) {
			readCount.Add(1)
			time.Sleep(time.Second)
		}))
		c.startScrub()
		for range 12 {
			time.Sleep(5 * time.Second)
			c.SetRun(0) // a new epoch, as for a replaced drive
		}
		_, hasEnded := c.getScrubResult()
		require.True(t, hasEnded)
		require.EqualValues(t, keyCount, readCount.Load())
	})
}

func TestReadFromASilentTierFailsAfterOneTimeout(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		c.putTieredObject("key")
		defer c.holdRequests("", oldHost)()
		startTime := time.Now()
		require.ErrorIs(t, c.readLatest("key"), objects.ErrTierUnavailable)
		require.InDelta(t, 10, time.Since(startTime).Seconds(), 1, "seconds of the simulated clock")
	})
}

// startWalkers moves the records in each run that SetRun starts.
func (c *testCluster) startWalkers() {
	walkers := map[clustermap.NodeID]*migration.Service{}
	for id, node := range c.Nodes {
		pacing := throttle.New(throttle.Config{Transport: node.Transport, View: c.View})
		c.t.Cleanup(pacing.Close)
		walkers[id] = migration.New(migration.Config{
			Transport: node.Transport, View: c.View, Catalog: node.Client.WalkClient, Extents: node.Extents, Throttle: pacing,
		})
	}
	c.runOnLeaders(func(leader *catalogtest.Node) catalogtest.SetService { return walkers[leader.ID] })
}
