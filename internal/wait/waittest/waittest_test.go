package waittest

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// failureRecorder ends its goroutine at a failure, as testing.T does.
type failureRecorder struct {
	testing.TB
	message string
}

func (r *failureRecorder) Fatalf(format string, arguments ...any) {
	r.message = fmt.Sprintf(format, arguments...)
	runtime.Goexit()
}

func TestWaitEndsAtSuccessOrAtTheTimeout(t *testing.T) {
	for _, test := range []struct {
		successDelay, expectedDuration time.Duration
		expectedMessage                string
	}{
		{0, 0, ""},
		{2500 * time.Millisecond, 3 * time.Second, ""},
		{5500 * time.Millisecond, 5 * time.Second, "timeout after 5s while waiting until it is late: observed [5s]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			recorder, startTime := &failureRecorder{TB: t}, time.Now()
			var waiter sync.WaitGroup
			waiter.Go(func() {
				WaitUntil(recorder, 5*time.Second, time.Second, "it is late", func() error {
					return Check(time.Since(startTime) >= test.successDelay, time.Since(startTime))
				})
			})
			waiter.Wait()
			require.Equal(t, test.expectedDuration, time.Since(startTime))
			require.Equal(t, test.expectedMessage, recorder.message)
		})
	}
}
