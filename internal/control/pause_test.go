package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

var (
	pauseMigration  = control.Request{Kind: control.KindPause}
	resumeMigration = control.Request{Kind: control.KindResume}
)

func TestPausedRunHasNoDeadlineAndNamesUnconfirmedSets(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(300, 10000)
		c.setThrottle(100 << 10)
		c.requireApplied(startRebalance)
		time.Sleep(3 * time.Second)
		c.crashServers(c.servers[5:]...)
		operation := c.executeCommand(pauseMigration)
		require.Equal(t, control.OperationApplied, operation.State)
		require.Contains(t, operation.Message, "not confirmed by set 2 of")
		require.NotContains(t, operation.Message, "set 1")

		time.Sleep(clustermap.ProgressDeadline + 20*time.Second)
		paused := c.getStatus().Run
		require.Equal(t, control.RunPaused, paused.State)
		require.Zero(t, paused.FailedVersions+paused.WaitingVersions)
		c.executeCommand(resumeMigration)
		require.Equal(t, control.RunStalled, c.getStatus().Run.State, "the pause must not count towards the deadline")

		c.executeCommand(pauseMigration)
		c.startServers(c.servers[5:]...)
		c.waitUntilHealthy()
		require.Equal(t, paused.MovedVersions, c.getStatus().Run.MovedVersions)
		c.requireApplied(resumeMigration)
		c.requireRunCompletes()
	})
}

func TestRunMovesDataOnlyWithinTheWindow(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(300, 10000)
		c.setThrottle(20 << 10)
		openTime := time.Now().UTC().Add(90 * time.Second).Truncate(time.Minute)
		closeTime := openTime.Add(time.Minute)
		window, err := clustermap.ParseWindow(openTime.Format("15:04-") + closeTime.Format("15:04"))
		require.NoError(t, err)
		c.executeCommand(control.Request{Kind: control.KindWindow, Window: window})
		require.Contains(t, c.executeCommand(startRebalance).Message, "outside its window of "+window.String())

		time.Sleep(time.Until(openTime) - 2*time.Second)
		run := c.getStatus().Run
		require.Equal(t, control.RunPaused, run.State)
		require.Positive(t, run.TotalVersions)
		require.Zero(t, run.MovedVersions)
		time.Sleep(4 * time.Second)
		require.Equal(t, control.RunRunning, c.getStatus().Run.State)

		time.Sleep(time.Until(closeTime) + 3*time.Second)
		run = c.getStatus().Run
		require.Equal(t, control.RunPaused, run.State)
		require.Positive(t, run.MovedVersions)
		time.Sleep(10 * time.Second)
		require.Equal(t, run.MovedVersions, c.getStatus().Run.MovedVersions)

		c.requireApplied(control.Request{Kind: control.KindWindow})
		c.requireRunCompletes()
	})
}
