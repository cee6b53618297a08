package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// drainOntoOverriddenSet completes a decommission whose target loses some moved versions in an override.
// It applies laterRequests after that override.
func drainOntoOverriddenSet(t *testing.T, c *nodetest.Cluster, laterRequests ...control.Request) control.RunStatus {
	c.PutObjects(40, 100_000)
	time.Sleep(time.Minute)
	target, backups := c.Servers[3:], map[*nodetest.Server]*drivetest.FS{}
	for _, s := range target {
		backups[s] = s.SSD.CrashClone(nil)
	}
	c.SetThrottle(20_000)
	c.RequireApplied(startDecommission)
	c.WaitUntil("a version has moved", func() bool { return c.GetStatus().Run.MovedVersions > 0 })
	c.RequireApplied(pauseMigration)
	time.Sleep(time.Minute)
	c.CrashServers(target...)
	for s, backup := range backups {
		s.SSD = backup
	}
	c.StartServers(target...)
	time.Sleep(time.Minute)
	require.NoError(t, c.GetAgent().ForceRecovery(t.Context(), 2, nodetest.AccessKey))
	time.Sleep(time.Minute) // the other voters rejoin
	for _, request := range laterRequests {
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(request).State)
		time.Sleep(10 * time.Second)
	}
	c.SetThrottle(0)
	c.RequireApplied(resumeMigration)
	c.WaitUntil("the run completes", func() bool { return c.GetStatus().Run.State == control.RunCompleted })
	return *c.GetStatus().Run
}

func TestReportNamesASetThatWasOverriddenDuringTheRun(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		require.Contains(t, drainOntoOverriddenSet(t, c).Message, "override of set 2")
	})
}

func TestReportNamesASetThatWasOverriddenDuringAnEarlierRunOfThePool(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		stopDecommission := control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"}
		require.Contains(t, drainOntoOverriddenSet(t, c, stopDecommission, startDecommission).Message, "override of set 2")
		runs, err := c.GetAgent().ListRuns(t.Context(), control.RunQuery{})
		require.NoError(t, err)
		drain := runs[0].Drain
		require.Equal(t, []bool{false, false, true}, []bool{drain.Balanced, drain.Runs[0].Account.Balanced, drain.Runs[1].Account.Balanced})
	})
}

func TestAccountDoesNotBalanceAfterAnOverrideHasLostMovedVersions(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		run, storedCount := drainOntoOverriddenSet(t, c), int64(0)
		for path := range c.Objects {
			if c.GetGateway().SendS3Request(http.MethodHead, path, nil).Code == http.StatusOK {
				storedCount++
			}
		}
		require.Greater(t, run.MovedVersions, storedCount)
		require.False(t, run.Account.Balanced)
	})
}

func TestMovedCountsDoNotFallAfterAnOverrideOfTheSource(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(40, 100_000)
		c.SetThrottle(20_000)
		c.RequireApplied(pauseMigration)
		requireAccepted(c, startDecommission)
		time.Sleep(time.Minute)
		restoreSSDs := copySSDs(c, c.Servers[:3])
		c.RequireApplied(resumeMigration)
		c.WaitUntil("a version has moved", func() bool { return c.GetStatus().Run.MovedVersions > 0 })
		c.RequireApplied(pauseMigration)
		time.Sleep(time.Minute)
		before := c.GetStatus().Run

		restoreSSDs()
		time.Sleep(time.Minute)
		require.NoError(t, c.GetAgent().ForceRecovery(t.Context(), 1, nodetest.AccessKey))
		time.Sleep(time.Minute)
		after := c.GetStatus().Run
		require.Equal(t, before.MovedVersions, after.MovedVersions)
		require.Equal(t, before.MovedBytes, after.MovedBytes)
		require.False(t, after.Account.Balanced)
	})
}
