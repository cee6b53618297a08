package lifecycle

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// pacedArchive stands for package archive on hard disks. It stores nothing.
type pacedArchive struct{ writeTime time.Duration }

// RunSet implements catalogtest.SetService.
func (a pacedArchive) RunSet(ctx context.Context, set *catalogserver.Set) {
	const blockInterval = 3 * time.Second
	for ctx.Err() == nil {
		set.WaitForArchiveDemand(ctx, 15*time.Second)
		if point, _, err := set.ReadArchiveTarget(ctx); err == nil && wait.Sleep(ctx, a.writeTime) == nil {
			set.PublishArchive(point)
		}
		_ = wait.Sleep(ctx, blockInterval-a.writeTime) // The loop ends with ctx.
	}
}

// runWithArchives gives each set an archive that no service extends yet. Set 1 owns all slots.
func runWithArchives(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		for _, set := range c.View.GetMap().Sets {
			require.NoError(t, c.WaitForLeader(set.ID).Set.StartArchive(t.Context()))
		}
		test(t, c)
	})
}

func (c *testCluster) extendArchive(set clustermap.SetID) {
	c.StartService(pacedArchive{50 * time.Millisecond}, c.WaitForLeader(set).Set)
}

// countTasks omits the intents that only repeat a remote delete after an hour.
func (c *testCluster) countTasks(set clustermap.SetID) (count int) {
	_, err := c.WaitForLeader(set).Set.ScanTasks([]byte{}, func(task *catalog.Task) bool {
		if !isIntent(task) || !task.Version.IsZero() {
			count++
		}
		return true
	})
	require.NoError(c.t, err)
	return count
}

func (c *testCluster) delayTierRequests(delay time.Duration) {
	c.beforeRequest.Store(new(func(request *http.Request) { _ = wait.Sleep(request.Context(), delay) }))
}

func TestUploadWaitsUntilItsOwnerHasArchivedItsIntent(t *testing.T) {
	for name, owner := range map[string]clustermap.SetID{"at rest": 1, "on a source": 2} {
		t.Run(name, func(t *testing.T) {
			runWithArchives(t, func(t *testing.T, c *testCluster) {
				c.putObject("key")
				if owner != 1 {
					c.HandOff(catalogtest.GetAllSlots(), owner)
				}
				c.extendArchive(3 - owner)
				c.putRules(newTransitionRule("", testTier))
				c.startLifecycle()
				time.Sleep(3 * time.Minute)
				require.Empty(t, c.stores[oldHost].ListKeys())
				require.LessOrEqual(t, c.countTasks(owner), 1, "an attempt that has uploaded nothing leaves no task")
				c.extendArchive(owner)
				time.Sleep(2 * maxRetryDelay)
				require.True(t, c.getLatest("key").IsTiered())
				require.Len(t, c.stores[oldHost].ListKeys(), 1)
			})
		})
	}
}

func TestSlowArchiveOnlyDelaysSmallTransitions(t *testing.T) {
	runWithArchives(t, func(_ *testing.T, c *testCluster) {
		c.StartService(pacedArchive{40 * time.Second}, c.WaitForLeader(1).Set)
		c.startTransitions(1)
		c.measureTransitions(1)
	})
}

func TestSetWhoseArchiveIsSuspendedFreesSpaceByTransitions(t *testing.T) {
	runWithArchives(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.WaitForLeader(1).Set.SuspendArchive(t.Context()))
		c.startLifecycle()
		c.putTieredObject("key")
	})
}

// startTransitions stores versionCount versions, and returns once the rule and the service are there.
func (c *testCluster) startTransitions(versionCount int) {
	for index := range versionCount {
		c.putObject(fmt.Sprint("key/", index))
	}
	c.putRules(newTransitionRule("", testTier))
	c.startLifecycle()
}

// measureTransitions returns the time until the tier has objectCount objects.
func (c *testCluster) measureTransitions(objectCount int) time.Duration {
	startTime := time.Now()
	for len(c.stores[oldHost].ListKeys()) < objectCount {
		require.Less(c.t, time.Since(startTime), 10*time.Minute)
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(startTime)
}

// With one intent for each running upload, the archive would allow maxTotalWeight transitions in 3 s.
func TestArchiveDoesNotLowerTheSustainedRateOfTransitions(t *testing.T) {
	const requestTime, rampCount, measuredCount = 250 * time.Millisecond, 1500, 1500
	const expectedTime = measuredCount * 2 * requestTime / maxTotalWeight // of each upload and its read-back
	runWithArchives(t, func(t *testing.T, c *testCluster) {
		c.extendArchive(1)
		c.delayTierRequests(requestTime)
		c.startTransitions(rampCount + measuredCount)
		rampTime := c.measureTransitions(rampCount)
		sustainedTime := c.measureTransitions(rampCount + measuredCount)
		t.Logf("%v for the first half and %v for the second; %v each without an archive", rampTime, sustainedTime, expectedTime)
		require.Less(t, sustainedTime, expectedTime*115/100)
		time.Sleep(time.Second)
		require.Zero(t, c.countTasks(1))
	})
}

func TestIntentsThatWereLoggedAheadLeakNoObject(t *testing.T) {
	const versionCount = 1000
	for name, interrupt := range map[string]func(*testCluster){
		"the tier slows down": func(c *testCluster) { c.delayTierRequests(uploadBaseTimeout / 4) },
		"the rule is deleted": func(c *testCluster) { c.putRules() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithArchives(t, func(t *testing.T, c *testCluster) {
				c.extendArchive(1)
				c.delayTierRequests(250 * time.Millisecond)
				c.startTransitions(versionCount)
				c.measureTransitions(versionCount / 3)
				require.Greater(t, c.countTasks(1), 2*maxTotalWeight)
				interrupt(c)
				time.Sleep(3 * time.Minute)
				tieredCount := int(c.WaitForLeader(1).Set.GetSummary().Stored.Tiered)
				require.Equal(t, len(c.bucket.Lifecycle) > 0, tieredCount == versionCount, "%d versions are tiered", tieredCount)
				require.Len(t, c.stores[oldHost].ListKeys(), tieredCount)
				require.Zero(t, c.countTasks(1))
			})
		})
	}
}
