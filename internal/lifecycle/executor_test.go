package lifecycle

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestSilentTierDelaysOtherTransitionsOnlyUntilItsUploadsTimeOut(t *testing.T) {
	const versionCount = 2 * maxTotalWeight
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putTier("SILENT", newHost)
		for index := range versionCount {
			c.putObject(fmt.Sprint("silent/", index))
			c.putObject(fmt.Sprint("working/", index))
		}
		c.holdRequests("", newHost)
		c.putRules(newTransitionRule("silent/", "SILENT"), newTransitionRule("working/", testTier))
		c.startLifecycle()
		time.Sleep(2*uploadBaseTimeout + 5*time.Second)
		require.Len(t, c.stores[oldHost].ListKeys(), versionCount)
	})
}

func TestTierWhoseUploadsHangIsSkippedAsSoonAtALowConcurrency(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putTier("HUNG", newHost)
		for index := range 2 * maxTotalWeight {
			c.putObject(fmt.Sprint("hung/", index))
		}
		c.putObject("working/key")
		c.holdRequests(http.MethodPut, newHost)
		c.putRules(newTransitionRule("hung/", "HUNG"))
		c.startLifecycle()
		time.Sleep(10 * time.Minute) // The concurrency falls to 1.
		c.putRules(newTransitionRule("hung/", "HUNG"), newTransitionRule("working/", testTier))
		time.Sleep(8 * uploadBaseTimeout)
		require.Len(t, c.stores[oldHost].ListKeys(), 1)
	})
}

func TestOneHungUploadKeepsTheConcurrencyOfAnIdleSet(t *testing.T) {
	limiter := newUploadLimiter()
	limiter.addWeight(1)
	limiter.recordUpload(1000, time.Now().Add(-uploadBaseTimeout), uploadBaseTimeout, context.DeadlineExceeded)
	require.EqualValues(t, maxTotalWeight/4, limiter.getMaxWeight())
}

// checkTransitionsBesideHungUploads fails unless 600 small versions are tiered within deadline,
// after the PUTs of hungCount versions of hungBytes have timed out for minutes.
func checkTransitionsBesideHungUploads(t *testing.T, hungCount int, hungBytes int64, deadline time.Duration) (violation error) {
	const versionCount = 600
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.FormatVersion4)
		c.beforeRequest.Store(new(func(request *http.Request) {
			if request.ContentLength == hungBytes {
				<-request.Context().Done()
			} else if request.Method == http.MethodPut {
				time.Sleep(200 * time.Millisecond)
			}
		}))
		for index := range hungCount {
			c.putBody(fmt.Sprint("hung/", index), make([]byte, hungBytes))
		}
		c.putRules(newTransitionRule("hung/", testTier))
		c.startLifecycle()
		time.Sleep(10 * time.Minute)
		for index := range versionCount {
			c.putBody(fmt.Sprint("working/", index), make([]byte, 3000))
		}
		c.putRules(newTransitionRule("", testTier))
		time.Sleep(deadline)
		if count := len(c.stores[oldHost].ListKeys()); count != versionCount {
			violation = fmt.Errorf("%d of %d versions are tiered after %v", count, versionCount, deadline)
		}
	})
	return violation
}

func TestConcurrencyRecoversBesideUploadsThatAlwaysHang(t *testing.T) {
	for _, hungCount := range []int{3, 10} {
		require.NoError(t, checkTransitionsBesideHungUploads(t, hungCount, 7777, time.Minute))
	}
}

func TestHungLargeUploadsDoNotStarveLaterKeys(t *testing.T) {
	// The pass in progress can first wait for two timeouts of 276 s.
	require.NoError(t, checkTransitionsBesideHungUploads(t, 10, 1<<20, 12*time.Minute))
}
