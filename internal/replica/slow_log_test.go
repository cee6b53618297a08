package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogIsSlowOnlyBesideQuickFollowers(t *testing.T) {
	var d slowLogDetector
	now := time.Now()
	// A commitDuration of zero means that the followers have not committed the write without the leader.
	runWrites := func(count int, duration, commitDuration time.Duration) {
		for range count {
			d.startWrite(7)
			if d.observeCommit(6, now); commitDuration > 0 {
				d.observeCommit(7, now.Add(commitDuration))
			}
			d.finishWrite(now, now.Add(duration))
		}
	}
	runWrites(20, 700*time.Millisecond, 0)
	runWrites(20, 700*time.Millisecond, 200*time.Millisecond)
	runWrites(100, 40*time.Millisecond, time.Millisecond)
	runWrites(1, 700*time.Millisecond, time.Millisecond)
	runWrites(1, time.Millisecond, time.Millisecond)
	runWrites(3, 100*time.Millisecond, 10*time.Millisecond)
	require.False(t, d.isSlow())
	runWrites(1, 100*time.Millisecond, 10*time.Millisecond)
	require.True(t, d.isSlow())

	runWrites(minQuickWriteCount-1, time.Millisecond, 0)
	runWrites(1, 60*time.Millisecond, 0)
	runWrites(minQuickWriteCount-1, time.Millisecond, 0)
	require.True(t, d.isSlow())
	runWrites(1, time.Millisecond, 0)
	require.False(t, d.isSlow())
}
