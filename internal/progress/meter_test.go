package progress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// job is observed once a second.
type job struct {
	Meter
	now         time.Time
	done, total Amount
}

func (j *job) runFor(duration time.Duration, versionsPerSecond int64, isStalled bool) Forecast {
	for range duration / time.Second {
		j.now = j.now.Add(time.Second)
		j.done = j.done.addDifference(Amount{}, Amount{versionsPerSecond, 1000 * versionsPerSecond})
		j.AddObservation(j.now, j.done, isStalled)
	}
	return j.GetForecast(j.now, j.total)
}

func newJob() *job { return &job{now: time.Unix(1e9, 0), total: Amount{10_000, 10_000_000}} }

func TestRateIsZeroDuringAStallAndTrueAfterIt(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		j := newJob()
		require.Equal(t, Forecast{100, 100_000, new(80.0)}, j.runFor(20*time.Second, 100, false))
		require.Zero(t, j.runFor(6*time.Second, 0, isReported))
		require.Zero(t, j.runFor(84*time.Second, 0, isReported))
		require.Equal(t, 90*time.Second, j.GetIdleTime(j.now))
		require.Equal(t, Forecast{100, 100_000, new(79.0)}, j.runFor(time.Second, 100, false))
	}
}

func TestPartialStallShowsWhatStillMovesAndIsForgotten(t *testing.T) {
	j := newJob()
	j.runFor(20*time.Second, 100, false)
	require.Equal(t, Forecast{10, 10_000, nil}, j.runFor(100*time.Second, 10, true))
	require.Equal(t, Forecast{100, 100_000, new(68.0)}, j.runFor(2*time.Second, 100, false))
}

func TestJobThatBecomesSlowGetsItsNewRate(t *testing.T) {
	j := newJob()
	j.runFor(20*time.Second, 100, false)
	for range 100 {
		j.runFor(19*time.Second, 0, false)
		j.runFor(time.Second, 20, false)
	}
	require.Equal(t, Forecast{1, 1000, new(5990.0)}, j.runFor(10*time.Second, 0, false))
}

func TestHistoryOfALongJobStaysSmall(t *testing.T) {
	j := newJob()
	j.total = Amount{1e6, 1e9}
	require.Equal(t, Forecast{1, 1000, new(1e6 - 5*86400)}, j.runFor(5*24*time.Hour, 1, false))
	require.Less(t, len(j.history), historyResolution)
}

func TestLimitThatTheJobDoesNotReachIsIgnored(t *testing.T) {
	j := newJob()
	j.SetLimit(Limit{BytesPerSecond: 500 << 20, VersionBytes: 256})
	require.Equal(t, Forecast{100, 100_000, new(90.0)}, j.runFor(10*time.Second, 100, false))
	require.False(t, j.IsLimited())
	require.InDelta(t, 0.1, j.GetFraction(j.total), 1e-9)
}

func TestSteadyDeviationFromTheLimitDoesNotAccumulate(t *testing.T) {
	j := newJob()
	j.SetLimit(Limit{BytesPerSecond: 108_000})
	require.InEpsilon(t, 5, *j.runFor(95*time.Second, 100, false).RemainingSeconds, 0.1)
}

func TestPauseAffectsNoFigure(t *testing.T) {
	j := newJob()
	for range 4 {
		j.runFor(5*time.Second, 100, false)
		j.SetPaused(j.now, true)
		j.now = j.now.Add(3 * time.Second)
		require.Zero(t, j.GetIdleTime(j.now))
		j.SetPaused(j.now, false)
	}
	require.Equal(t, Forecast{100, 100_000, new(80.0)}, j.GetForecast(j.now, j.total))
}
