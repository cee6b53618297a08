package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

var (
	pauseMigration  = control.Request{Kind: control.KindPause}
	resumeMigration = control.Request{Kind: control.KindResume}
)

func TestPausedRunHasNoDeadlineAndNamesUnconfirmedSets(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(300, 10000)
		c.SetThrottle(100 << 10)
		c.RequireApplied(startRebalance)
		time.Sleep(3 * time.Second)
		c.CrashServers(c.Servers[5:]...)
		operation := c.ExecuteCommand(pauseMigration)
		require.Equal(t, control.OperationApplied, operation.State)
		require.Contains(t, operation.Message, "not confirmed by set 2 of")
		require.NotContains(t, operation.Message, "set 1")

		time.Sleep(clustermap.ProgressDeadline + 20*time.Second)
		paused := c.GetStatus().Run
		require.Equal(t, control.RunPaused, paused.State)
		require.Zero(t, paused.FailedVersions+paused.WaitingVersions)
		c.ExecuteCommand(resumeMigration)
		require.Equal(t, control.RunStalled, c.GetStatus().Run.State, "the pause must not count towards the deadline")

		c.ExecuteCommand(pauseMigration)
		c.StartServers(c.Servers[5:]...)
		c.WaitUntilHealthy()
		require.Equal(t, paused.MovedVersions, c.GetStatus().Run.MovedVersions)
		c.RequireApplied(resumeMigration)
		c.RequireRunCompletes()
	})
}

func TestRunMovesDataOnlyWithinTheWindow(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(300, 10000)
		c.SetThrottle(20 << 10)
		openTime := time.Now().UTC().Add(90 * time.Second).Truncate(time.Minute)
		closeTime := openTime.Add(time.Minute)
		window, err := clustermap.ParseWindow(openTime.Format("15:04-") + closeTime.Format("15:04"))
		require.NoError(t, err)
		c.ExecuteCommand(control.Request{Kind: control.KindWindow, Window: window})
		require.Contains(t, c.ExecuteCommand(startRebalance).Message, "outside its window of "+window.String())

		time.Sleep(time.Until(openTime) - 2*time.Second)
		run := c.GetStatus().Run
		require.Equal(t, control.RunPaused, run.State)
		require.Positive(t, run.TotalVersions)
		require.Zero(t, run.MovedVersions)
		time.Sleep(4 * time.Second)
		require.Equal(t, control.RunRunning, c.GetStatus().Run.State)

		time.Sleep(time.Until(closeTime) + 3*time.Second)
		run = c.GetStatus().Run
		require.Equal(t, control.RunPaused, run.State)
		require.Positive(t, run.MovedVersions)
		time.Sleep(10 * time.Second)
		require.Equal(t, run.MovedVersions, c.GetStatus().Run.MovedVersions)

		c.RequireApplied(control.Request{Kind: control.KindWindow})
		c.RequireRunCompletes()
	})
}
