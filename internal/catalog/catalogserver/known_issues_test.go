package catalogserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/knownissue"
)

func TestKnownIssueFailedSourceWithManyRecentRetriesBlocksNewCalls(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		signingTime := time.Now()
		f.requireAttempts(pagedCallCount, 2, signingTime, nil)
		handoffs := f.beginHandoff()
		f.pauseSet(1)
		require.NoError(t, f.client.Acquire(t.Context(), 2, 2, handoffs))
		violation := f.sendAttempt(2*pagedCallCount, 1, signingTime)
		if violation != nil {
			require.ErrorIs(t, violation, catalog.ErrUnavailable)
		}
		knownissue.ExpectFailure(t, "bug-valid-requests-are-refused.md", violation)
	})
}
