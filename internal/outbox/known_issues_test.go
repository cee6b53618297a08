package outbox_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/webhook"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
)

func TestKnownIssueManyRefusedEventsHoldUpTheOthers(t *testing.T) {
	const timeout = time.Minute
	runWithTarget(t, []int{3}, func(t *testing.T, f *fixture) {
		f.Webhooks.SetResponder("/first", webhooktest.Refuse)
		refused, accepted := f.putKeys(200), f.putKeys(20)
		f.Webhooks.SetResponder("/first", func(_ *http.Request, messages []webhook.Message) int {
			if slices.ContainsFunc(describeMessages(messages), func(event string) bool { return slices.Contains(refused, event) }) {
				return http.StatusBadRequest
			}
			return http.StatusNoContent
		})
		time.Sleep(timeout)
		var violation error
		if count := len(f.Webhooks.ListMessages("/first")); count < len(accepted) {
			violation = fmt.Errorf("beside %d refused events, %d of %d others were delivered in %v", len(refused), count, len(accepted), timeout)
		}
		knownissue.ExpectFailure(t, "bug-bad-items-hold-up-other-work.md", violation)
	})
}
