package lifecycle

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRescanDelayIsProportionalToScanDuration(t *testing.T) {
	backoff, failure := newRescanBackoff(time.Hour), errors.New("failure")
	for _, seconds := range []float64{2, 4, 8, 16, 32, 60, 60} {
		require.InDelta(t, 0.75*seconds, backoff.recordScan(time.Millisecond, failure).Seconds(), 0.25*seconds)
	}
	require.Zero(t, backoff.recordScan(time.Millisecond, nil))
	require.InDelta(t, 0.75*minRetryDelay.Seconds(), backoff.recordScan(time.Millisecond, failure).Seconds(),
		0.25*minRetryDelay.Seconds())
	require.Equal(t, minRetryDelay, backoff.getMinDelay())

	require.Zero(t, backoff.recordScan(2*time.Minute, nil))
	require.Equal(t, 20*time.Minute, backoff.recordScan(time.Second, failure), "a short scan fails after a long one")
	require.Equal(t, 20*time.Minute, backoff.getMinDelay())
	require.Equal(t, time.Hour, backoff.recordScan(30*time.Minute, failure))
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
