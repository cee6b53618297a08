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
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

const tieredKeyCount = 200

func newTieredCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	for index := range tieredKeyCount {
		c.putObject(fmt.Sprint(index), []byte("body"))
	}
	c.applyRules(clustermap.LifecycleRule{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}})
	require.Len(t, c.remote.ListKeys(), tieredKeyCount)
	return c
}

func (c *testCluster) getRemoteKey(key string) string {
	return c.View.GetSettings().GetTier(tierName).FormatObjectKey(c.getVersion(key, catalog.Selector{}).Remote.Object)
}

// scrubRemoteObjects returns the sum of the sets' results, with the duration of the slowest.
func (c *testCluster) scrubRemoteObjects() (sum lifecycle.RemoteScrubProgress, duration time.Duration) {
	client, sets := c.Gateway.Client.ReportClient, c.View.GetMap().ListLiveSets()
	for _, set := range sets {
		require.NoError(c.t, lifecycle.StartRemoteScrub(c.t.Context(), client, set))
	}
	time.Sleep(time.Minute)
	for _, set := range sets {
		progress, err := lifecycle.GetRemoteScrubProgress(c.t.Context(), client, set)
		require.NoError(c.t, err)
		require.False(c.t, progress.EndTime.IsZero())
		sum.CheckedCount += progress.CheckedCount
		sum.LostCount += progress.LostCount
		sum.SkippedCount += progress.SkippedCount
		duration = max(duration, progress.EndTime.Sub(progress.StartTime))
	}
	return sum, duration
}

func (c *testCluster) listLostKeys(sets ...clustermap.SetID) (keys []string) {
	for _, set := range sets {
		versions, err := lifecycle.ListLostVersions(c.t.Context(), c.Gateway.Client.ReportClient, set)
		require.NoError(c.t, err)
		for _, version := range versions {
			keys = append(keys, version.Key)
		}
	}
	return keys
}

func TestScrubNamesExactlyTheVersionsWhoseObjectsAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTieredCluster(t)
		intact, damaged := c.remote.GetObjects(), c.remote.GetObjects()
		delete(damaged, c.getRemoteKey("1"))
		delete(damaged, c.getRemoteKey("2"))
		damaged[c.getRemoteKey("3")] = []byte("bo")
		c.remote.SetObjects(damaged)

		sum, duration := c.scrubRemoteObjects()
		require.Equal(t, lifecycle.RemoteScrubProgress{CheckedCount: tieredKeyCount, LostCount: 3}, sum)
		require.GreaterOrEqual(t, duration, tieredKeyCount*time.Second/100, "the budget is 100 requests a second")
		require.ElementsMatch(t, []string{"1", "2", "3"}, c.listLostKeys(1, 2, 3))
		require.Equal(t, fault.KindRemoteObjectsLost, c.faults.ListReports()[0].Kind)
		body, err := c.OpenBody(t.Context(), c.getVersion("1", catalog.Selector{}), 0, 4)
		require.NoError(t, err)
		_, err = body.Read(make([]byte, 4))
		require.ErrorIs(t, err, objects.ErrRemoteObjectUnreadable)

		c.HandOff(catalogtest.GetAllSlots(), 3)
		_, err = c.DeleteVersion(t.Context(), &catalog.DeleteRequest{
			Target: newTarget("2"), Version: catalog.Selector{Sequence: c.getVersion("2", catalog.Selector{}).Sequence},
		})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Empty(t, c.listLostKeys(1, 2), "the entries follow their keys")
		require.ElementsMatch(t, []string{"1", "3"}, c.listLostKeys(3))

		c.SetRun(1)
		time.Sleep(time.Minute)
		c.remote.SetObjects(intact)
		c.scrubRemoteObjects()
		require.Empty(t, c.listLostKeys(1, 2, 3))
		require.Empty(t, c.faults.ListReports())
	})
}

func TestScrubTakesNoOutageForALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTieredCluster(t)
		c.remote.IsDown.Store(true)
		sum, _ := c.scrubRemoteObjects()
		require.Equal(t, lifecycle.RemoteScrubProgress{SkippedCount: tieredKeyCount}, sum)

		c.remote.IsDown.Store(false)
		c.remote.DeniesAccess.Store(true)
		sum, _ = c.scrubRemoteObjects()
		require.Equal(t, lifecycle.RemoteScrubProgress{SkippedCount: tieredKeyCount}, sum)
		require.Empty(t, c.listLostKeys(1, 2, 3))
	})
}

func TestDeniedRemoteDeleteIsKeptReportedAndNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTieredCluster(t)
		c.remote.DeniesAccess.Store(true)
		_, err := c.DeleteVersion(t.Context(), &catalog.DeleteRequest{
			Target: newTarget("1"), Version: catalog.Selector{Sequence: c.getVersion("1", catalog.Selector{}).Sequence},
		})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Contains(t, c.faults.ListReports()[0].Cause, "AccessDenied")
		c.remote.DeniesAccess.Store(false)
		time.Sleep(time.Minute)
		require.Len(t, c.remote.ListKeys(), tieredKeyCount)

		c.UpdateSettings(settingstest.ApplyCommand(settings.StartLifecycleScan{}))
		time.Sleep(time.Minute)
		require.Len(t, c.remote.ListKeys(), tieredKeyCount-1)
		require.Empty(t, c.faults.ListReports())
	})
}
