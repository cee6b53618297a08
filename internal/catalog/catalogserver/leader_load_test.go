package catalogserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderLoadShowsOnlyALastingDelay(t *testing.T) {
	var meter loadMeter
	now := time.Unix(1000, 0)
	runLoad := func(duration, latency time.Duration) {
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(10 * time.Millisecond) {
			meter.recordSample(now, latency)
		}
	}
	runLoad(28*time.Second, 10*time.Millisecond)
	require.Zero(t, meter.summarizeWindows(now))
	runLoad(4*time.Second, 70*time.Millisecond)
	load := meter.summarizeWindows(now)
	require.InEpsilon(t, 10*time.Millisecond, load.MinLatency, 0.01)
	require.InEpsilon(t, 50*time.Millisecond, load.MeanLatency, 0.01)
	require.InEpsilon(t, 100*stageSampleDivisor, load.RequestRate, 0.01)
	require.Zero(t, meter.summarizeWindows(now.Add(loadWindowDuration)), "the leader is idle")
}

func TestCommitTailShowsFrequentStallsAndIgnoresABurst(t *testing.T) {
	var meter loadMeter
	now := time.Unix(1000, 0)
	runLoad := func(duration, stallPerSecond time.Duration) time.Duration {
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(time.Millisecond) {
			latency := 4 * time.Millisecond
			if time.Duration(now.Nanosecond()) < stallPerSecond {
				latency = 30 * time.Millisecond
			}
			meter.recordSample(now, latency)
			meter.recordCommit(now, latency)
		}
		return meter.summarizeWindows(now).CommitTailLatency
	}
	require.Equal(t, 4*time.Millisecond, runLoad(30*time.Second, 0))
	require.Equal(t, 4*time.Millisecond, runLoad(14*time.Second, time.Second))
	require.Equal(t, 30*time.Millisecond, runLoad(30*time.Second, 150*time.Millisecond))
}
