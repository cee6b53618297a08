package objects

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadTimeoutCountsOnlyWaitsInTheServer(t *testing.T) {
	const admissionWait = 2 * time.Second
	for name, testCase := range map[string]struct {
		advance           func(*uploadTimer)
		expectedRemaining time.Duration
	}{
		"admission": {func(*uploadTimer) {}, maxUploadWait - admissionWait},
		"slow client": {func(timer *uploadTimer) {
			time.Sleep(time.Second)
			timer.enterStage(stageReceive)
			time.Sleep(10 * maxUploadWait)
			timer.enterStage(stageCommit)
		}, maxUploadWait - admissionWait - time.Second},
		"progress": {func(timer *uploadTimer) {
			time.Sleep(maxUploadWait / 2)
			timer.recordProgress(progressBytes)
		}, maxUploadWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, timer, stop := startUploadTimer(t.Context(), nil, time.Now().Add(-admissionWait))
			defer stop()
			testCase.advance(timer)
			start := time.Now()
			<-ctx.Done()
			require.Equal(t, testCase.expectedRemaining, time.Since(start), name)
			require.ErrorIs(t, context.Cause(ctx), errUploadTimeout, name)
		})
	}
}
