package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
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

func TestKnownIssueOneHungUploadEndsTheConcurrencyOfAnIdleSet(t *testing.T) {
	limiter := newUploadLimiter()
	require.NoError(t, limiter.acquireWeight(t.Context(), 1))
	limiter.recordUpload(1000, time.Now().Add(-uploadBaseTimeout), uploadBaseTimeout, context.DeadlineExceeded)
	var violation error
	if limiter.getReductionFactor() == maxTotalWeight {
		violation = errors.New("one upload that ran alone and timed out has lowered the concurrency to 1")
	}
	knownissue.ExpectFailure(t, "bug-hung-upload-slows-later-transitions.md", violation)
}
