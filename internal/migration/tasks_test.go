package migration

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func beginTestAttempt(tracker *taskTracker, t *task) *attempt {
	a := &attempt{task: t}
	a.ctx, a.cancel = context.WithCancelCause(context.Background())
	tracker.beginAttempt(a)
	return a
}

func newTestTask() *task { return &task{slotRange: &slotRange{Fence: catalog.Fence{Target: 2}}} }

func TestOnlyRepeatedFailuresStallTheWalk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, task := &taskTracker{}, newTestTask()
		tracker.recordFailure(beginTestAttempt(tracker, task), errors.New("worker is down"))
		time.Sleep(2 * stallDelay)
		require.Empty(t, tracker.describeStall())
		tracker.recordFailure(beginTestAttempt(tracker, task), errors.New("target is full"))
		require.Equal(t, "moving to set 2: target is full", tracker.describeStall())
	})
}

func TestRetryAfterShortFailuresIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, task := &taskTracker{}, newTestTask()
		for range 2 {
			tracker.recordFailure(beginTestAttempt(tracker, task), errors.New("target is in run 0"))
			time.Sleep(time.Second)
		}
		retry := beginTestAttempt(tracker, task)
		for range 10 {
			tracker.recordRequest(retry, 0)() // it repeats the copy of the first attempt
			time.Sleep(time.Second)
			require.Empty(t, tracker.describeStall())
		}
	})
}

func TestOnlyNewWorkCountsAsProgress(t *testing.T) {
	for _, gainedBytes := range []int64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			tracker, task := &taskTracker{}, newTestTask()
			for index := range int64(4) {
				a := beginTestAttempt(tracker, task)
				time.Sleep(clustermap.ProgressDeadline / 2)
				tracker.recordRequest(a, 1000+index*gainedBytes)()
				tracker.recordFailure(a, errors.New("import failed"))
			}
			require.Equal(t, gainedBytes == 0, tracker.findBlockedWork().isOverdue)
		})
	}
}

func TestAttemptIsCancelledIfItHangsButNotWhileItIsThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := &taskTracker{}
		hung, throttled := beginTestAttempt(tracker, newTestTask()), beginTestAttempt(tracker, newTestTask())
		defer tracker.recordRequest(throttled, 0)()
		time.Sleep(attemptTimeout)
		tracker.cancelInactiveAttempts()
		require.ErrorIs(t, context.Cause(hung.ctx), errInactive)
		require.NoError(t, throttled.ctx.Err())
	})
}

func TestStallEndsWhileTheRetryWaitsForTheThrottle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker, task := &taskTracker{}, newTestTask()
		for range 2 {
			tracker.recordFailure(beginTestAttempt(tracker, task), errors.New("target is down"))
		}
		retry := beginTestAttempt(tracker, task)
		time.Sleep(2 * stallDelay)
		require.NotEmpty(t, tracker.describeStall(), "the retry hangs")
		defer tracker.recordRequest(retry, 0)()
		time.Sleep(2 * stallDelay)
		require.Empty(t, tracker.describeStall())
	})
}
