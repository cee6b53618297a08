package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestRunReportsFailureDuringALongOutageAndThenCompletes(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(1000, 10000)
		c.SetThrottle(100 << 10)
		c.RequireApplied(startRebalance)
		time.Sleep(15 * time.Second)
		before := c.GetStatus().Run
		require.InEpsilon(t, 100<<10, before.BytesPerSecond, 0.2)

		// The control majority is in the first pool.
		c.CrashServers(c.Servers[5:]...)
		time.Sleep(10 * time.Second)
		stalled := c.GetStatus().Run
		require.Equal(t, control.RunStalled, stalled.State)
		require.Zero(t, stalled.BytesPerSecond+stalled.VersionsPerSecond)
		require.Nil(t, stalled.ETASeconds)

		time.Sleep(clustermap.ProgressDeadline + 20*time.Second)
		failed := c.GetStatus().Run
		require.Equal(t, control.RunFailed, failed.State)
		require.True(t, failed.Retrying)
		require.Equal(t, failed.TotalVersions-failed.MovedVersions, failed.WaitingVersions)
		require.Zero(t, failed.FailedVersions)
		require.Contains(t, failed.Message, "waiting for a quorum in set 2")
		require.Equal(t, []clustermap.SetID{1}, failed.SourceSets)

		c.StartServers(c.Servers[5:]...)
		c.WaitUntil("the run resumes", func() bool { return c.GetStatus().Run.ETASeconds != nil })
		resumed := c.GetStatus().Run
		require.InEpsilon(t, before.BytesPerSecond, resumed.BytesPerSecond, 0.2)
		completed := c.RequireRunCompletes()
		require.Zero(t, completed.FailedVersions)
		require.InEpsilon(t, completed.ElapsedSeconds-resumed.ElapsedSeconds, *resumed.ETASeconds, 0.2)
	})
}

func TestOutageOfASourceIsReportedAsWaitingAndUnavailable(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(200, 10000)
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		c.SetThrottle(10 << 10)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		time.Sleep(15 * time.Second)
		c.CrashServers(c.Servers[5:]...)
		time.Sleep(clustermap.ProgressDeadline + 30*time.Second)
		run := c.GetStatus().Run
		require.Equal(t, control.RunFailed, run.State)
		require.NotContains(t, run.Message, "readable")
		require.Contains(t, run.Message, "requests fail for the keys")
		require.Equal(t, run.TotalVersions-run.MovedVersions, run.WaitingVersions)
		require.Zero(t, run.FailedVersions)
	})
}

func TestProgressAndETAFollowMixedSizesAcrossPauses(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(1500, 100)
		c.PutObjects(8, 4<<20)
		c.SetThrottle(512 << 10)
		c.RequireApplied(startDecommission)
		var samples []control.RunStatus // one for each second of running time
		for run := c.GetStatus().Run; run.IsActive(); run = c.GetStatus().Run {
			if samples = append(samples, *run); len(samples) == 20 {
				c.RequireApplied(pauseMigration)
				time.Sleep(30 * time.Second)
				c.RequireApplied(resumeMigration)
			}
			time.Sleep(time.Second)
		}
		c.RequireRunCompletes()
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
