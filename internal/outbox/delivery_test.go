package outbox_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/webhook"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
)

func TestBacklogSurvivesAnOutageAndAPowerLoss(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		expected := f.putKeys(300)
		f.CrashServers(f.Servers...)
		f.StartServers(f.Servers...)
		problem := f.WaitForProblem(fault.EventBacklog)
		require.Regexp(t, `300 events wait .* HTTP status 503`, fmt.Sprint(problem))
		target := f.getTarget("first")
		require.EqualValues(t, 300, target.Count)
		require.InDelta(t, 35, target.AgeSeconds, 10)
		require.Equal(t, target.BacklogInfo, target.Buckets[0].BacklogInfo)
		var metrics string
		for _, s := range f.Servers {
			metrics += s.ScrapeMetrics()
		}
		require.Contains(t, metrics, `poolstore_outbox_backlog{set="1",target="first"} 300`)

		requestCount := f.Webhooks.CountRequests()
		time.Sleep(time.Minute)
		require.Less(t, f.Webhooks.CountRequests()-requestCount, 20, "requests in a minute of an outage")
		f.Webhooks.SetResponder("/first", nil)
		f.requireEvents("first", expected...)
		require.Empty(t, f.GetStatus().Problems)
		require.Zero(t, f.getTarget("first").Count)
	})
}

func TestBacklogBeyondTheBufferIsDeliveredOnce(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.Webhooks.SetResponder("/first", webhooktest.Hang)
		const batchCount, batchSize = 10, 1000
		var requests sync.WaitGroup
		for batch := range batchCount {
			requests.Go(func() {
				var document strings.Builder
				for index := range batchSize {
					fmt.Fprintf(&document, "<Object><Key>%d-%d</Key></Object>", batch, index)
				}
				assert.NotContains(t, f.sendRequest(http.MethodPost, bucketPath+"?delete", "<Delete><Quiet>true</Quiet>"+document.String()+"</Delete>").Body.String(), "Error")
			})
		}
		requests.Wait()
		require.EqualValues(t, batchCount*batchSize, f.getTarget("first").Count)
		f.Webhooks.SetResponder("/first", nil)
		f.WaitUntil("the backlog is delivered", func() bool { return f.countStored(1) == 0 })
		descriptions := describeMessages(f.Webhooks.ListMessages("/first"))
		require.Len(t, descriptions, batchCount*batchSize)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(descriptions))), batchCount*batchSize)
	})
}

func TestBacklogMovesAndBlocksNoRetirement(t *testing.T) {
	runWithTarget(t, []int{3, 3}, func(t *testing.T, f *fixture) {
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		expected := f.putKeys(200)
		f.addTarget("first", func(target *settings.Target) { target.MaxBacklog = 10 })
		f.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		require.True(t, f.RequireRunCompletes().Account.Balanced)
		require.EqualValues(t, 200, f.countStored(2))
		f.Webhooks.SetResponder("/first", nil)
		f.requireEvents("first", expected...)
	})
}

// Without the reclaimer, the crash always finds the sealed records.
func TestRestartedSourceDeliversItsSealedRecordsWhileTheRunIsPaused(t *testing.T) {
	nodetest.RunWithoutReclaimer(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		f := newFixtureWithTarget(c)
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		expected := f.putKeys(200)
		f.startStalledDecommission()
		require.EqualValues(t, 200, f.getTarget("first").Count)
		f.Webhooks.SetResponder("/first", nil)
		f.requireEvents("first", expected...)
		require.EqualValues(t, 200, f.countStored(1), "a sealed record stays until the walk removes it")

		f.CrashServers(f.Servers[:3]...)
		f.StartServers(f.Servers[:3]...)
		time.Sleep(time.Minute)
		require.Zero(t, f.getTarget("first").Count)
		require.NotContains(t, fmt.Sprint(f.GetStatus().ProblemDetails), fault.EventBacklog)
		f.RequireApplied(control.Request{Kind: control.KindResume})
		f.RequireRunCompletes()
		f.requireEvents("first", expected...)
		require.Zero(t, f.countStored(2))
	})
}

func TestSourceDeliversWhileTheRunIsPaused(t *testing.T) {
	runWithTarget(t, []int{3, 3}, func(t *testing.T, f *fixture) {
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		expected := f.putKeys(200)
		f.startStalledDecommission()
		require.EqualValues(t, 200, f.getTarget("first").Count)
		f.Webhooks.SetResponder("/first", nil)
		f.WaitUntil("the events are delivered", func() bool { return f.getTarget("first").Count == 0 })

		f.CrashServers(f.Servers[:3]...) // usually before the reclaimer has removed the sealed records
		f.StartServers(f.Servers[:3]...)
		time.Sleep(time.Minute)
		f.requireEvents("first", expected...)
		require.Zero(t, f.countStored(1), "the reclaimer removes delivered events during a pause")
		require.Zero(t, f.getTarget("first").Count)
		require.NotContains(t, fmt.Sprint(f.GetStatus().ProblemDetails), fault.EventBacklog)
		f.RequireApplied(control.Request{Kind: control.KindResume})
		f.RequireRunCompletes()
		f.requireEvents("first", expected...)
		require.Zero(t, f.countStored(2))
	})
}

func TestHangingTargetDelaysNoOther(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.addTarget("second", nil)
		f.putRules(bucketPath, formatRule("first", "", "", allEvents...), formatRule("second", "", "", allEvents...))
		f.Webhooks.SetResponder("/first", webhooktest.Hang)
		expected := f.putKeys(500)
		time.Sleep(100 * time.Millisecond)
		require.Len(t, f.Webhooks.ListMessages("/second"), len(expected))
		time.Sleep(11 * time.Second)
		require.Contains(t, f.getTarget("first").LastError, "did not answer within 10s")
	})
}

func TestRefusedEventHoldsUpNoOther(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		expected := f.putKeys(300)
		f.Webhooks.SetResponder("/first", func(_ *http.Request, messages []webhook.Message) int {
			if slices.Contains(describeMessages(messages), expected[0]) {
				return http.StatusBadRequest
			}
			return http.StatusNoContent
		})
		f.requireEvents("first", expected[1:]...)
		require.EqualValues(t, 1, f.getTarget("first").Count)
	})
}

func TestTargetGetsAtMostItsBudget(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.addTarget("first", func(target *settings.Target) { target.BatchSize, target.Concurrency = 3, 2 })
		slots := make(chan struct{}, 2)
		f.Webhooks.SetResponder("/first", func(_ *http.Request, messages []webhook.Message) int {
			assert.LessOrEqual(t, len(messages), 3)
			assert.Less(t, len(slots), cap(slots))
			slots <- struct{}{}
			time.Sleep(time.Second)
			<-slots
			return http.StatusOK
		})
		f.requireEvents("first", f.putKeys(100)...)
	})
}

func TestFullBacklogRefusesOnlyWritesThatAddToIt(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.addTarget("first", func(target *settings.Target) { target.MaxBacklog = 5 })
		f.putRules(bucketPath, formatRule("first", "new-", "", allEvents...))
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		version := f.requireSuccess(http.MethodPut, bucketPath+"/new-0", "").Header().Get("X-Amz-Version-Id")
		expected := append(f.putKeys(4), "ObjectCreated:Put new-0", "ObjectRemoved:Delete new-0")
		for _, request := range [][3]string{{http.MethodPut, "/new-9"}, {http.MethodDelete, "/new-1"}, {http.MethodPut, "/new-1?tagging", tagging}} {
			require.Regexp(t, "SlowDown.*5 undelivered events for target first", f.sendRequest(request[0], bucketPath+request[1], request[2]).Body.String())
		}
		f.requireSuccess(http.MethodPut, bucketPath+"/other", "")
		f.requireSuccess(http.MethodDelete, bucketPath+"/new-0?versionId="+version, "")
		require.Contains(t, fmt.Sprint(f.WaitForProblem(fault.EventBacklog)), "SlowDown")
		require.NotEqual(t, control.Healthy, f.GetStatus().Health)
		f.Webhooks.SetResponder("/first", nil)
		f.requireEvents("first", expected...)
		f.putKeys(1)
	})
}

func TestDropDiscardsOnlyEarlierEventsOfItsTargetAndBucket(t *testing.T) {
	runWithTarget(t, []int{3, 3}, func(_ *testing.T, f *fixture) {
		f.addTarget("second", nil)
		f.requireSuccess(http.MethodPut, "/other", "")
		f.putRules("/other", formatRule("first", "", "", allEvents...))
		f.putRules(bucketPath, formatRule("first", "", "", allEvents...), formatRule("second", "", "", allEvents...))
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		f.Webhooks.SetResponder("/second", webhooktest.Refuse)
		f.requireSuccess(http.MethodPut, "/other/key", "")
		earlier := f.putKeys(300)
		f.startStalledDecommission()
		earlier = append(earlier, f.putKeys(300)...)
		f.RequireApplied(f.newRequest(settings.DropBacklog{Name: "first", Bucket: "archive"}))
		later := f.putKeys(10)
		f.WaitUntil("the dropped events are deleted while the target is down", func() bool {
			target := f.getTarget("first")
			return len(target.Buckets) == 2 && target.Buckets[0].Count == 10
		})
		f.RequireApplied(control.Request{Kind: control.KindResume})
		f.RequireRunCompletes()
		f.Webhooks.SetResponder("/first", nil)
		f.Webhooks.SetResponder("/second", nil)
		f.requireEvents("first", append(later, "ObjectCreated:Put key")...)
		f.requireEvents("second", append(earlier, later...)...)
	})
}

func TestBacklogOutlivesItsRuleBucketAndTarget(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		f.putRules(bucketPath)
		f.requireSuccess(http.MethodPut, "/brief", "")
		f.putRules("/brief", formatRule("first", "", "", allEvents...))
		f.requireSuccess(http.MethodPut, "/brief/key", "")
		f.requireSuccess(http.MethodDelete, "/brief/key", "")
		f.requireSuccess(http.MethodDelete, "/brief", "")
		f.RequireApplied(f.newRequest(settings.RemoveTarget{Name: "first"}))
		require.Contains(t, fmt.Sprint(f.WaitForProblem(fault.EventBacklog)), "target first does not exist")
		require.EqualValues(t, 2, f.getTarget("first").Count)
		f.addTarget("first", func(target *settings.Target) { target.URL = "http://receiver.invalid/moved" })
		require.Equal(t, "brief", f.requireEvents("moved", "ObjectCreated:Put key", "ObjectRemoved:Delete key")[0].S3.Bucket.Name)
	})
}
