package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

func TestRunReportsFailureDuringALongOutageAndThenCompletes(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(1000, 10000)
		c.setThrottle(100 << 10)
		c.requireApplied(startRebalance)
		time.Sleep(15 * time.Second)
		before := c.getStatus().Run
		require.InEpsilon(t, 100<<10, before.BytesPerSecond, 0.2)

		// The control voters are in the first pool.
		c.crashServers(c.servers[5:]...)
		time.Sleep(10 * time.Second)
		stalled := c.getStatus().Run
		require.Equal(t, control.RunStalled, stalled.State)
		require.Zero(t, stalled.BytesPerSecond+stalled.VersionsPerSecond)
		require.Nil(t, stalled.ETASeconds)

		time.Sleep(clustermap.ProgressDeadline + 20*time.Second)
		failed := c.getStatus().Run
		require.Equal(t, control.RunFailed, failed.State)
		require.True(t, failed.Retrying)
		require.Equal(t, failed.TotalVersions-failed.MovedVersions, failed.WaitingVersions)
		require.Zero(t, failed.FailedVersions)
		require.Contains(t, failed.Message, "waiting for a quorum in set 2")
		require.Equal(t, []clustermap.SetID{1}, failed.SourceSets)

		c.startServers(c.servers[5:]...)
		c.waitUntil("the run resumes", func() bool { return c.getStatus().Run.ETASeconds != nil })
		resumed := c.getStatus().Run
		require.InEpsilon(t, before.BytesPerSecond, resumed.BytesPerSecond, 0.2)
		completed := c.requireRunCompletes()
		require.Zero(t, completed.FailedVersions)
		require.InEpsilon(t, completed.ElapsedSeconds-resumed.ElapsedSeconds, *resumed.ETASeconds, 0.2)
	})
}

func TestOutageOfASourceIsReportedAsWaitingAndUnavailable(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(200, 10000)
		c.requireApplied(startRebalance)
		c.requireRunCompletes()
		c.setThrottle(10 << 10)
		c.requireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		time.Sleep(15 * time.Second)
		c.crashServers(c.servers[5:]...)
		time.Sleep(clustermap.ProgressDeadline + 30*time.Second)
		run := c.getStatus().Run
		require.Equal(t, control.RunFailed, run.State)
		require.NotContains(t, run.Message, "readable")
		require.Contains(t, run.Message, "requests fail for the keys")
		require.Equal(t, run.TotalVersions-run.MovedVersions, run.WaitingVersions)
		require.Zero(t, run.FailedVersions)
	})
}

func TestProgressAndETAFollowMixedSizesAcrossPauses(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(1500, 100)
		c.putObjects(8, 4<<20)
		c.setThrottle(512 << 10)
		c.requireApplied(startDecommission)
		var samples []control.RunStatus // one for each second of running time
		for run := c.getStatus().Run; run.IsActive(); run = c.getStatus().Run {
			if samples = append(samples, *run); len(samples) == 20 {
				c.requireApplied(pauseMigration)
				time.Sleep(30 * time.Second)
				c.requireApplied(resumeMigration)
			}
			time.Sleep(time.Second)
		}
		c.requireRunCompletes()
		totalSeconds := float64(len(samples))
		for second := len(samples) / 10; second < len(samples); second++ {
			run, remainingSeconds := samples[second], totalSeconds-float64(second)
			// One body is an eighth of the work.
			require.InDelta(t, float64(second)/totalSeconds, run.Progress, 0.2, "second %d", second)
			if run.Progress < 0.99 {
				require.Greater(t, run.Progress, samples[second-3].Progress, "second %d, while a body is copied", second)
			}
			require.NotNil(t, run.ETASeconds, "second %d", second)
			require.InDelta(t, remainingSeconds, *run.ETASeconds, max(0.2*remainingSeconds, 2), "second %d", second)
		}
	})
}
