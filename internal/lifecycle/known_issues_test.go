package lifecycle

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
)

// slowRequestDelay is below every timeout of a tier request, so the delayed job succeeds at its first attempt.
const slowRequestDelay = 8 * time.Second

// delayNextRequest calls startJob, and returns once the first request with method has begun to wait for slowRequestDelay.
func (c *testCluster) delayNextRequest(method string, startJob func()) {
	var isDelayed atomic.Bool
	c.beforeRequest.Store(new(func(request *http.Request) {
		if request.Method == method && !isDelayed.Swap(true) {
			time.Sleep(slowRequestDelay)
		}
	}))
	startJob()
	require.Eventually(c.t, isDelayed.Load, time.Minute, 10*time.Millisecond)
}

// expectDelayedJob expects isDone to become true only after the request of delayNextRequest.
func (c *testCluster) expectDelayedJob(isDone func() bool) {
	time.Sleep(slowRequestDelay - time.Second)
	var violation error
	if !isDone() {
		violation = errors.New("the job waits for the slow job of another key")
	}
	time.Sleep(slowRequestDelay - time.Second)
	require.True(c.t, isDone(), "the job is not done after the slow job has ended")
	knownissue.ExpectFailure(c.t, "bug-long-tier-job-delays-the-next-pass.md", violation)
}

func TestKnownIssueLongRestoreDelaysLaterTasks(t *testing.T) {
	runAtEachFormat(t, func(_ *testing.T, c *testCluster) {
		c.startLifecycle()
		c.putTieredObject("slow")
		c.putTieredObject("restored")
		deleted := c.putTieredObject("deleted")
		c.delayNextRequest(http.MethodGet, func() { c.requestRestore("slow", 100) })
		c.requestRestore("restored", 100)
		c.deleteVersion("deleted", deleted)
		c.expectDelayedJob(func() bool { return c.getLatest("restored").IsRestored() && len(c.stores[oldHost].ListKeys()) == 2 })
	})
}

func TestKnownIssueLongTransitionDelaysLaterScans(t *testing.T) {
	runAtEachFormat(t, func(_ *testing.T, c *testCluster) {
		c.startLifecycle()
		c.putObject("slow")
		c.putObject("later")
		c.delayNextRequest(http.MethodPut, func() { c.putRules(newTransitionRule("slow", testTier)) })
		c.putRules(newTransitionRule("slow", testTier), newTransitionRule("later", testTier))
		c.expectDelayedJob(func() bool { return c.getLatest("later").IsTiered() })
	})
}
