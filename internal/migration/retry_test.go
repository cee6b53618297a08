package migration

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedFailuresStallTheWalk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newRetryTracker()
		attempts := p.newRetry(2)
		attempts.recordFailure(errors.New("worker is down"))
		time.Sleep(2 * stallDelay)
		require.Empty(t, p.describeStall())
		attempts.recordFailure(errors.New("target is full"))
		require.Equal(t, "moving to set 2: target is full", p.describeStall())
	})
}
