package lifecycle

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/tier"
)

// slowRequestDelay is below every timeout of a tier request, so the delayed job succeeds at its first attempt.
const slowRequestDelay = 8 * time.Second

// delayNextRequest calls startJob, and returns once the first request with method has begun to wait for slowRequestDelay.
// requestCount counts the objects' requests with method.
func (c *testCluster) delayNextRequest(method string, startJob func()) (requestCount *atomic.Int64) {
	requestCount = new(atomic.Int64)
	c.beforeRequest.Store(new(func(request *http.Request) {
		if request.Method == method && !request.URL.Query().Has("versioning") && requestCount.Add(1) == 1 {
			time.Sleep(slowRequestDelay)
		}
	}))
	startJob()
	require.Eventually(c.t, func() bool { return requestCount.Load() > 0 }, time.Minute, 10*time.Millisecond)
	return requestCount
}

// requireDoneBeforeSlowJob follows delayNextRequest, and returns after the delayed request has ended.
func (c *testCluster) requireDoneBeforeSlowJob(isDone func() bool) {
	time.Sleep(slowRequestDelay - time.Second)
	require.True(c.t, isDone(), "the job waits for the slow job of another key")
	time.Sleep(slowRequestDelay - time.Second)
}

func TestLongRestoreDelaysNoLaterTask(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		c.putTieredObject("slow")
		c.putTieredObject("restored")
		deleted := c.putTieredObject("deleted")
		getCount := c.delayNextRequest(http.MethodGet, func() { c.requestRestore("slow", 100) })
		c.requestRestore("restored", 100)
		c.deleteVersion("deleted", deleted)
		c.requireDoneBeforeSlowJob(func() bool { return c.getLatest("restored").IsRestored() && len(c.stores[oldHost].ListKeys()) == 2 })
		require.True(t, c.getLatest("slow").IsRestored())
		require.EqualValues(t, 2, getCount.Load(), "a poll has started a running restore again")
	})
}

func TestLongTransitionDelaysNoLaterScan(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		c.putObject("slow")
		c.putObject("later")
		c.delayNextRequest(http.MethodPut, func() { c.putRules(newTransitionRule("slow", testTier)) })
		c.putRules(newTransitionRule("slow", testTier), newTransitionRule("later", testTier))
		c.requireDoneBeforeSlowJob(func() bool { return c.getLatest("later").IsTiered() })
		require.True(t, c.getLatest("slow").IsTiered())
	})
}

func TestScansDoNotRepeatARunningTransition(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.startLifecycle()
		c.putObject("slow")
		putCount := c.delayNextRequest(http.MethodPut, func() { c.putRules(newTransitionRule("", testTier)) })
		time.Sleep(2 * slowRequestDelay)
		require.True(t, c.getLatest("slow").IsTiered())
		require.EqualValues(t, 1, putCount.Load())
	})
}

// largeBodyBytes gives a transition maxActionWeight.
const largeBodyBytes = 16 << 20

func TestLargeTransitionsDelayNoSmallOneNoOtherTierAndNoExpiration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeCount = maxTotalWeight/maxActionWeight + 1
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		c.putTier("OTHER", newHost)
		for index := range largeCount {
			c.putBody(fmt.Sprint("cold/", index), make([]byte, largeBodyBytes))
		}
		var largePutCount atomic.Int64
		c.beforeRequest.Store(new(func(request *http.Request) {
			if request.URL.Host == oldHost && request.ContentLength >= largeBodyBytes {
				largePutCount.Add(1)
				time.Sleep(time.Minute)
			}
		}))
		c.putRules(newTransitionRule("cold/", testTier), newTransitionRule("other/", "OTHER"),
			clustermap.LifecycleRule{Enabled: true, Prefix: "expired", NoncurrentExpiration: &clustermap.LifecycleAction{}})
		c.startLifecycle()
		time.Sleep(5 * time.Second)
		c.putObject("cold/small")
		c.putBody("other/large", make([]byte, largeBodyBytes))
		c.putObject("expired")
		c.putObject("expired")
		time.Sleep(10 * time.Second)
		require.True(t, c.getLatest("cold/small").IsTiered())
		require.True(t, c.getLatest("other/large").IsTiered())
		require.Len(t, c.listHistory("expired"), 1)
		require.EqualValues(t, largeCount-1, largePutCount.Load(), "the limit of concurrent uploads")
		time.Sleep(2 * time.Minute)
		require.Len(t, c.stores[oldHost].ListKeys(), largeCount+1)
	})
}

func TestLargeRestoresDelayNoSmallOneAndNoRemoteDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeCount, bodyBytes = 9, 8 << 20
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		c.startLifecycle()
		for index := range largeCount {
			c.putBody(fmt.Sprint(index), make([]byte, bodyBytes))
		}
		deleted := c.putObject("deleted")
		// Beside this restore, the large ones leave no weight free.
		c.putTieredObject("slow")
		c.putObject("small")
		time.Sleep(testDayLength)
		c.delayNextRequest(http.MethodGet, func() { c.requestRestore("slow", 100) })
		var largeGetCount atomic.Int64
		c.beforeRequest.Store(new(func(request *http.Request) {
			if request.Header.Get("Range") == fmt.Sprint("bytes=0-", bodyBytes+bodyBytes/tier.BlockBytes*4-1) {
				largeGetCount.Add(1)
				time.Sleep(slowRequestDelay)
			}
		}))
		for index := range largeCount {
			c.requestRestore(fmt.Sprint(index), 100)
		}
		time.Sleep(2 * time.Second)
		c.requestRestore("small", 100)
		c.deleteVersion("deleted", deleted)
		time.Sleep(3 * time.Second)
		require.True(t, c.getLatest("small").IsRestored())
		require.Len(t, c.stores[oldHost].ListKeys(), largeCount+2)
		require.EqualValues(t, 7, largeGetCount.Load(), "the limit of concurrent restores")
		time.Sleep(time.Minute)
		for index := range largeCount {
			require.True(t, c.getLatest(fmt.Sprint(index)).IsRestored())
		}
	})
}

func TestLongTransitionOfAMovingKeyDelaysNoOtherActionOfThatKey(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		for range 6 {
			c.putObject("key")
		}
		c.HandOff(catalog.GetAllSlots(), 2)
		c.putRules(clustermap.LifecycleRule{
			Enabled: true, NoncurrentTransitions: []clustermap.LifecycleAction{{Tier: testTier, NewerNoncurrentVersions: 2}},
		})
		c.delayNextRequest(http.MethodPut, func() { c.startLifecycle() })
		c.requireDoneBeforeSlowJob(func() bool { return len(c.stores[oldHost].ListKeys()) == 2 })
		require.Len(t, c.stores[oldHost].ListKeys(), 3)
	})
}

func TestBacklogOfASlowTierDelaysNoScanAndIsReadOnce(t *testing.T) {
	const versionCount, latency = 3 * maxQueuedJobs, time.Second
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		c.putTier("OTHER", newHost)
		for index := range versionCount {
			c.putObject(fmt.Sprint("cold/", index))
		}
		var putCount atomic.Int64
		c.beforeRequest.Store(new(func(request *http.Request) {
			if request.URL.Host == oldHost && request.Method == http.MethodPut {
				putCount.Add(1)
				time.Sleep(latency)
			}
		}))
		c.putRules(newTransitionRule("cold/", testTier))
		// With calendar days, no periodic scan follows the first.
		leader := c.WaitForLeader(1)
		service := New(Config{View: c.view, Objects: c.newObjectService(leader), Reports: leader.Client.ReportClient, Tiers: c.tiers})
		c.StartService(service, leader.Set)
		time.Sleep(5 * latency)

		otherBucket := clustermap.Bucket{ID: 2, Name: "other", Lifecycle: []clustermap.LifecycleRule{newTransitionRule("", "OTHER")}}
		c.PutBucket(clustermap.Bucket{ID: otherBucket.ID, Name: otherBucket.Name})
		c.bucket.ID = otherBucket.ID
		c.putObject("key")
		c.PutBucket(otherBucket)
		time.Sleep(2 * latency)
		require.Len(t, c.stores[newHost].ListKeys(), 1)
		require.Less(t, putCount.Load(), int64(maxQueuedJobs))

		time.Sleep(2 * versionCount / maxTotalWeight * latency)
		require.Len(t, c.stores[oldHost].ListKeys(), versionCount)
		require.EqualValues(t, versionCount, putCount.Load())
		require.LessOrEqual(t, testutil.ToFloat64(service.scannedRecords), float64(2*versionCount+1))
	})
}
