package outbox_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/webhook"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
)

// refuseBadEvents answers each request that has a key under bad- with status, or not at all if that is zero.
func (f *fixture) refuseBadEvents(status int) {
	f.Webhooks.SetResponder("/first", func(request *http.Request, messages []webhook.Message) int {
		switch {
		case !slices.ContainsFunc(messages, func(message webhook.Message) bool { return strings.HasPrefix(message.S3.Object.Key, "bad-") }):
			return http.StatusNoContent
		case status == 0:
			return webhooktest.Hang(request, messages)
		}
		return status
	})
}

// putBadEvents returns the result of describeMessages for count events that refuseBadEvents refuses.
func (f *fixture) putBadEvents(count int) (descriptions []string) {
	for count > 0 {
		var document strings.Builder
		for range min(count, 1000) {
			f.keyCount, count = f.keyCount+1, count-1
			fmt.Fprintf(&document, "<Object><Key>bad-%d</Key></Object>", f.keyCount)
			descriptions = append(descriptions, fmt.Sprint("ObjectRemoved:DeleteMarkerCreated bad-", f.keyCount))
		}
		assert.NotContains(f.T, f.sendRequest(http.MethodPost, bucketPath+"?delete", "<Delete><Quiet>true</Quiet>"+document.String()+"</Delete>").Body.String(), "Error")
	}
	return descriptions
}

func TestRefusedEventsOfABacklogHoldUpNoOther(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusInternalServerError} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
				f.Webhooks.SetResponder("/first", webhooktest.Refuse)
				refused, accepted := f.putBadEvents(200), f.putKeys(20)
				f.CrashServers(f.Servers...) // The scan then reads the refused events first.
				f.StartServers(f.Servers...)
				f.refuseBadEvents(status)
				time.Sleep(25 * time.Second)
				require.ElementsMatch(t, accepted, describeMessages(f.Webhooks.ListMessages("/first")))

				accepted = append(accepted, f.putKeys(1)...)
				time.Sleep(time.Second)
				require.Len(t, f.Webhooks.ListMessages("/first"), len(accepted))
				require.Contains(t, f.getTarget("first").LastError, fmt.Sprint("status ", status), "a success hides no failure")
				requestCount := f.Webhooks.CountRequests()
				time.Sleep(time.Minute)
				require.LessOrEqual(t, f.Webhooks.CountRequests()-requestCount, 601, "retries in a minute")

				f.Webhooks.SetResponder("/first", nil)
				time.Sleep(11 * time.Second)
				require.ElementsMatch(t, append(accepted, refused...), describeMessages(f.Webhooks.ListMessages("/first")))
			})
		})
	}
}

// A timeout or 503 does not tell whether the receiver or an event is the cause.
func TestEventsThatFailLikeAnOutageDelayANewOneByOneRetry(t *testing.T) {
	for _, status := range []int{0, http.StatusServiceUnavailable} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
				f.refuseBadEvents(status)
				f.putBadEvents(1000)
				time.Sleep(time.Minute)
				accepted := f.putKeys(1)
				time.Sleep(21 * time.Second)
				require.ElementsMatch(t, accepted, describeMessages(f.Webhooks.ListMessages("/first")))
			})
		})
	}
}

func TestMoreRefusedEventsThanTheRetriesHoldAreKeptAndHoldUpNoOther(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.refuseBadEvents(http.StatusBadRequest)
		refused := f.putBadEvents(9000)
		time.Sleep(time.Second)
		accepted := f.putKeys(20)
		time.Sleep(time.Second)
		require.Len(t, f.Webhooks.ListMessages("/first"), len(accepted))
		f.Webhooks.SetResponder("/first", nil)
		f.WaitUntil("the backlog is delivered", func() bool { return f.countStored(1) == 0 })
		delivered := slices.Sorted(slices.Values(describeMessages(f.Webhooks.ListMessages("/first"))))
		require.Equal(t, slices.Sorted(slices.Values(append(accepted, refused...))), delivered)
	})
}

func TestKnownIssueEventsThatFailLikeAnOutageHoldUpTheirBacklog(t *testing.T) {
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		f.putBadEvents(200)
		accepted := f.putKeys(20)
		f.CrashServers(f.Servers...)
		f.StartServers(f.Servers...)
		f.refuseBadEvents(http.StatusServiceUnavailable)
		time.Sleep(time.Minute)
		var violation error
		if count := len(f.Webhooks.ListMessages("/first")); count < len(accepted) {
			violation = fmt.Errorf("%d of %d acceptable events were delivered in a minute", count, len(accepted))
		}
		knownissue.ExpectFailure(t, "bug-bad-items-hold-up-other-work.md", violation)
	})
}

func TestBacklogOfRefusedEventsIsDeliveredInFullBatchesOnceTheyAreAccepted(t *testing.T) {
	const eventCount, requestDuration = 20_000, 500 * time.Millisecond
	// The receiver recovers during a traversal of the backlog, or between two.
	for _, outage := range []time.Duration{5 * time.Second, 90 * time.Second} {
		runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
			var status atomic.Int64
			f.Webhooks.SetResponder("/first", func(*http.Request, []webhook.Message) int {
				time.Sleep(requestDuration)
				return int(status.Load())
			})
			status.Store(http.StatusInternalServerError)
			f.putBadEvents(eventCount)
			time.Sleep(outage)
			status.Store(http.StatusNoContent)
			requestCount := f.Webhooks.CountRequests()
			time.Sleep(80 * time.Second)
			require.Equal(t, eventCount, len(f.Webhooks.ListMessages("/first")))
			require.Less(t, f.Webhooks.CountRequests()-requestCount, eventCount/30)
		})
	}
}
