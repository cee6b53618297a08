package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRescanDelayIsProportionalToScanDuration(t *testing.T) {
	backoff := rescanBackoff{interval: time.Hour}
	for _, seconds := range []time.Duration{2, 4, 8, 16, 32, 60, 60} {
		require.Equal(t, seconds*time.Second, backoff.recordScan(time.Millisecond, true))
	}
	require.Zero(t, backoff.recordScan(time.Millisecond, false))
	require.Equal(t, minRetryDelay, backoff.recordScan(time.Millisecond, true))

	require.Zero(t, backoff.recordScan(2*time.Minute, false))
	require.Equal(t, 20*time.Minute, backoff.recordScan(time.Second, true), "a short scan fails after a long one")
	require.Equal(t, time.Hour, backoff.recordScan(30*time.Minute, true))
}

func TestLargeSetIsScannedOnceADay(t *testing.T) {
	startTime := time.Date(2030, time.March, 1, 1, 0, 0, 0, time.UTC)
	for duration, expectedDelay := range map[time.Duration]time.Duration{
		time.Second: time.Hour, 15 * time.Minute: 5 * time.Hour, 2 * time.Hour: 21 * time.Hour, 30 * time.Hour: time.Hour,
	} {
		service := New(Config{Now: func() time.Time { return startTime.Add(duration) }})
		require.Equal(t, expectedDelay, service.computePeriodicDelay(time.Hour, startTime, duration))
	}
}
