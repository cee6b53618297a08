package lifecycle

import (
	"bytes"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

func TestSilentTierDelaysNoTaskOfAnother(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putTier("SILENT", newHost)
		silent, deleted := c.putObject("silent"), c.putObject("working/deleted")
		c.putObject("working/restored")
		c.putRules(newTransitionRule("silent", "SILENT"), newTransitionRule("working/", testTier))
		c.startLifecycle()
		time.Sleep(testDayLength)
		require.Len(t, c.stores[newHost].ListKeys(), 1)

		release := c.holdRequests("", newHost)
		c.deleteVersion("silent", silent)
		time.Sleep(3 * time.Second)
		c.deleteVersion("working/deleted", deleted)
		c.requestRestore("working/restored", 1)
		time.Sleep(3 * time.Second)
		require.True(t, c.getLatest("working/restored").IsRestored())
		require.Len(t, c.stores[oldHost].ListKeys(), 1)
		time.Sleep(testDayLength + 3*time.Second)
		require.False(t, c.getLatest("working/restored").IsRestored())

		release()
		time.Sleep(time.Minute)
		require.Empty(t, c.stores[newHost].ListKeys())
	})
}

func TestExpiryOfADeletedVersionsRestoreDoesNotUseItsTier(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		isInUse := func() bool {
			isInUse, err := c.Gateway.Client.IsTierInUse(t.Context(), testTier)
			require.NoError(t, err)
			return isInUse
		}
		c.startLifecycle()
		version := c.putTieredObject("key")
		for _, days := range []int{365, 366} { // each queues an expiry
			c.requestRestore("key", days)
			time.Sleep(5 * time.Second)
		}
		require.True(t, isInUse())
		c.stores[oldHost].IsDown.Store(true)
		c.deleteVersion("key", version)
		time.Sleep(5 * time.Second)
		require.True(t, isInUse(), "the remote delete is pending")
		c.stores[oldHost].IsDown.Store(false)
		time.Sleep(time.Minute)
		require.False(t, isInUse())
	})
}

func TestRestoreReportsALostObjectOnlyIfItsVersionExists(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		runAtEachFormat(t, func(t *testing.T, c *testCluster) {
			var log bytes.Buffer
			c.logger = slog.New(slog.NewTextHandler(&log, nil))
			stop := c.startLifecycle()
			version := c.putTieredObject("key")
			release := c.holdRequests(http.MethodGet, oldHost)
			c.requestRestore("key", 1)
			time.Sleep(3 * time.Second)
			if isDeleted {
				c.deleteVersion("key", version)
			}
			c.stores[oldHost].SetObjects(map[string][]byte{}) // as another leader or set does for the pending delete
			release()
			time.Sleep(time.Minute)
			stop()
			require.Equal(t, !isDeleted, strings.Contains(log.String(), "the remote object is lost"), log.String())
			require.Equal(t, !isDeleted, strings.Contains(log.String(), "level=ERROR"), log.String())
		})
	}
}

func TestObjectOfAnInterruptedTransitionStaysUntilItsIntentTimesOut(t *testing.T) {
	const sizeMiB, intentTimeout = 4, (30 + 4*16) * time.Second
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putBody("key", make([]byte, sizeMiB<<20))
		c.beforeRequest.Store(new(func(request *http.Request) {
			if request.Method == http.MethodGet { // the first transition stops for good at its read-back, as in a crash
				c.beforeRequest.Store(nil)
				<-t.Context().Done()
			}
		}))
		c.putRules(newTransitionRule("", testTier))
		c.startLifecycle()
		time.Sleep(time.Second)
		c.startLifecycle() // the successor
		time.Sleep(intentTimeout - 5*time.Second)
		require.Len(t, c.stores[oldHost].ListKeys(), 2)
		time.Sleep(10 * time.Second)
		require.Len(t, c.stores[oldHost].ListKeys(), 1)
		require.NoError(t, c.readBody("key", make([]byte, sizeMiB<<20)))
	})
}

func TestRestoreDaysCountFromTheCopy(t *testing.T) {
	const days = 2
	for name, dayLength := range map[string]time.Duration{"short days": testDayLength, "calendar days": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, clustermap.FormatVersion4)
				c.startLifecycle()
				c.putTieredObject("key")
				c.stores[oldHost].IsDown.Store(true)
				// The leader's clock skips the outage, which is longer than the days.
				_, err := c.gateway.RequestRestore(t.Context(), c.getTarget("key"), catalog.Selector{}, objects.AddDays(time.Now(), days, dayLength))
				require.NoError(t, err)
				const outage = (days + 1) * 24 * time.Hour
				c.WaitForLeader(1).ClockSkew.Store(int64(outage))
				c.stores[oldHost].IsDown.Store(false)
				// An expiry is stored in whole milliseconds.
				getExpiry := func() int64 { return objects.AddDays(time.Now().Add(outage), days, dayLength).UnixMilli() }
				earliestExpiry := getExpiry()
				time.Sleep(10 * time.Second)
				version := c.getLatest("key")
				require.True(t, version.IsRestored())
				require.GreaterOrEqual(t, version.RestoreExpiry, earliestExpiry)
				require.LessOrEqual(t, version.RestoreExpiry, getExpiry())
			})
		})
	}
}

func TestQueuedIntentIsKeptWhileAnotherSetMayHaveLostItsCommit(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putRules(newTransitionRule("", testTier))
		transition := catalog.Transition{Intent: catalog.Task{
			Target: c.getTarget("key"), Version: c.putObject("key"), Remote: record.Remote{Tier: testTier, Object: "object"},
		}}
		require.NoError(t, c.gateway.BeginTransition(t.Context(), &transition, catalog.Guard{SettingsRevision: c.View.GetSettings().Revision}))
		service := New(Config{View: c.view, Objects: c.gateway, Reports: c.Gateway.Client.ReportClient, Tiers: c.tiers})
		queued := service.newTaskJob(&transition.Intent)
		for _, member := range c.View.GetMap().GetSet(2).Members {
			c.CrashNode(member.Node)
		}
		require.ErrorIs(t, queued.run(t.Context()), errCommitsMayBeLost)
		isPending, err := c.gateway.IsTaskPending(t.Context(), &transition.Intent)
		require.NoError(t, err)
		require.True(t, isPending)
	})
}

// The leader of a source sets the DueTime of its intents, and the leader of the owner abandons them.
func TestOwnerWhoseClockIsAheadLetsASourceTransition(t *testing.T) {
	const owner, clockSkew = 2, 5 * time.Minute
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putObject("key")
		c.HandOff(catalogtest.GetAllSlots(), owner)
		c.delayTierRequests(3 * minTaskPollInterval)
		c.putRules(newTransitionRule("", testTier))
		c.runOnLeaders(func(leader *catalogtest.Node) catalogtest.SetService {
			config := Config{View: c.view, Objects: c.newObjectService(leader), Reports: leader.Client.ReportClient, Tiers: c.tiers}
			if leader.Set.ID() == owner {
				config.Now = func() time.Time { return time.Now().Add(clockSkew) }
			}
			return New(config)
		})
		time.Sleep(time.Minute)
		require.True(t, c.getLatest("key").IsTiered())
		require.Len(t, c.stores[oldHost].ListKeys(), 1)
		require.NoError(t, c.readLatest("key"))
	})
}

func TestTransitionWhoseIntentWasAbandonedIsRetriedBeforeThePeriodicScan(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putObject("key")
		release := c.holdRequests(http.MethodGet, oldHost)
		c.putRules(newTransitionRule("", testTier))
		c.runOnLeaders(func(leader *catalogtest.Node) catalogtest.SetService { // with one periodic scan an hour
			return New(Config{View: c.view, Objects: c.newObjectService(leader), Reports: leader.Client.ReportClient, Tiers: c.tiers})
		})
		time.Sleep(time.Second)
		var intents []*catalog.Task
		_, err := c.WaitForLeader(1).Set.ScanTasks([]byte{}, func(task *catalog.Task) bool { intents = append(intents, task); return true })
		require.NoError(t, err)
		require.Len(t, intents, 1)
		require.NoError(t, c.gateway.AbandonTransition(t.Context(), intents[0], 0))
		release()
		time.Sleep(time.Minute)
		require.True(t, c.getLatest("key").IsTiered())
		require.Len(t, c.stores[oldHost].ListKeys(), 1)
		require.NoError(t, c.readLatest("key"))
	})
}
