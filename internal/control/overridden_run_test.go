package control_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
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
	require.NoError(t, c.GetGateway().RecoverGroup(2))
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
		require.Positive(t, drain.Missing.Versions)
		require.Equal(t, drain.Runs[0].Account.Missing, drain.Missing)
		require.Equal(t, []bool{false, false, true}, []bool{drain.Balanced, drain.Runs[0].Account.Balanced, drain.Runs[1].Account.Balanced})
	})
}

func countStoredObjects(c *nodetest.Cluster) (storedCount int64) {
	for path := range c.Objects {
		if c.GetGateway().SendS3Request(http.MethodHead, path, nil).Code == http.StatusOK {
			storedCount++
		}
	}
	return storedCount
}

// moveMoreVersions lets the paused run move at least one version, and pauses it again.
func moveMoreVersions(c *nodetest.Cluster) {
	movedCount := c.GetStatus().Run.MovedVersions
	c.RequireApplied(resumeMigration)
	c.WaitUntil("a version has moved", func() bool { return c.GetStatus().Run.MovedVersions > movedCount })
	c.RequireApplied(pauseMigration)
	time.Sleep(time.Minute)
}

func preparePausedDrain(c *nodetest.Cluster) {
	c.PutObjects(40, 100_000)
	c.SetThrottle(20_000)
	c.RequireApplied(pauseMigration)
	time.Sleep(time.Minute)
}

func startDrain(c *nodetest.Cluster) {
	requireAccepted(c, startDecommission)
	time.Sleep(time.Minute)
}

func stopDrain(c *nodetest.Cluster) {
	requireAccepted(c, control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"})
	time.Sleep(time.Minute)
}

// copySetSSDs copies the SSDs of a set in pools of three servers. restoreAndOverride continues from that copy.
func copySetSSDs(c *nodetest.Cluster, set clustermap.SetID) (restoreAndOverride func()) {
	restoreSSDs := copySSDs(c, c.Servers[3*set-3:3*set])
	return func() {
		restoreSSDs()
		time.Sleep(time.Minute)
		require.NoError(c.T, c.GetGateway().RecoverGroup(set))
		time.Sleep(time.Minute)
	}
}

func completeDrain(c *nodetest.Cluster) control.RunStatus {
	c.SetThrottle(0)
	c.RequireApplied(resumeMigration)
	c.WaitUntil("the run completes", func() bool { return c.GetStatus().Run.State == control.RunCompleted })
	runs, err := c.GetAgent().ListRuns(c.T.Context(), control.RunQuery{})
	require.NoError(c.T, err)
	return runs[0]
}

func TestReportCountsTheLostVersionsOfAnEarlierRun(t *testing.T) {
	t.Parallel()
	for name, isBetweenRuns := range map[string]bool{"between the runs": true, "in the second run": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				preparePausedDrain(c)
				restoreAndOverride := copySetSSDs(c, 2)
				startDrain(c)
				moveMoreVersions(c)
				stopDrain(c)
				if isBetweenRuns {
					restoreAndOverride()
					startDrain(c)
				} else {
					startDrain(c)
					moveMoreVersions(c)
					restoreAndOverride()
				}
				drain, storedCount := completeDrain(c).Drain, countStoredObjects(c)
				require.Equal(t, int64(len(c.Objects))-storedCount, drain.Missing.Versions)
				require.Equal(t, storedCount, drain.Moved.Versions)
				require.Positive(t, drain.Runs[0].Account.Missing.Versions)
				require.False(t, drain.Runs[0].Account.Balanced)
			})
		})
	}
}

func TestVersionsOfARunThatEndedBeforeAnOverrideAreUnchecked(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		preparePausedDrain(c)
		startDrain(c)
		moveMoreVersions(c)
		survivingCount, restoreAndOverride := c.GetStatus().Run.MovedVersions, copySetSSDs(c, 2)
		for range 2 {
			moveMoreVersions(c)
			stopDrain(c)
			startDrain(c)
		}
		restoreAndOverride()
		drain := completeDrain(c).Drain
		require.Equal(t, int64(len(c.Objects))-countStoredObjects(c), drain.Missing.Versions)
		require.Equal(t, survivingCount, drain.Unchecked.Versions)
		require.Equal(t, drain.Runs[0].Account.Moved, drain.Unchecked)
	})
}

func TestVersionsThatAnOverriddenSourceMovesAgainAreNotMissing(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		preparePausedDrain(c)
		startDrain(c)
		restoreAndOverride := copySetSSDs(c, 1)
		moveMoreVersions(c)
		stopDrain(c)
		startDrain(c)
		restoreAndOverride()
		run := completeDrain(c)
		c.RequireObjectsReadable()
		require.Zero(t, run.Account.Missing)
		require.Zero(t, run.Drain.Missing)
	})
}

func TestAccountDoesNotBalanceAfterAnOverrideHasLostMovedVersions(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		run, storedCount := drainOntoOverriddenSet(t, c), countStoredObjects(c)
		require.Greater(t, run.MovedVersions, storedCount)
		require.Equal(t, storedCount, run.Account.Moved.Versions)
		require.Equal(t, int64(len(c.Objects))-storedCount, run.Account.Missing.Versions)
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
		require.NoError(t, c.GetGateway().RecoverGroup(1))
		time.Sleep(time.Minute)
		after := c.GetStatus().Run
		require.Equal(t, before.MovedVersions, after.MovedVersions)
		require.Equal(t, before.MovedBytes, after.MovedBytes)
		require.False(t, after.Account.Balanced)
		c.SetThrottle(0)
		c.RequireApplied(resumeMigration)
		require.Zero(t, c.RequireRunCompletes().Account.Missing)
	})
}

// restoreTargetOfPausedRun leaves set 2, which has no control majority, waiting for an override.
func restoreTargetOfPausedRun(c *nodetest.Cluster) {
	time.Sleep(time.Minute)
	restoreSSDs := copySSDs(c, c.Servers[5:])
	c.RequireApplied(pauseMigration)
	requireAccepted(c, startRebalance)
	time.Sleep(time.Minute)
	restoreSSDs()
	time.Sleep(20 * time.Second)
}

func listActorsOfSecondSetOverrides(c *nodetest.Cluster) (actors []string) {
	operations, err := c.GetAgent().ListOperations(c.T.Context(), "")
	require.NoError(c.T, err)
	for _, operation := range operations {
		if operation.Kind == control.KindForcedRecovery && operation.Subject == "set 2" {
			actors = append(actors, operation.Actor)
		}
	}
	return actors
}

func TestOverrideWithoutAControlQuorumEntersTheHistoryAndTheReport(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		restoreTargetOfPausedRun(c)
		c.CrashServers(c.Servers[:5]...)
		c.RecoverWithoutMajority(c.GetGateway(), 2)
		c.StartServers(c.Servers[:5]...)
		time.Sleep(time.Minute)
		require.Equal(t, []string{control.ClusterActor}, listActorsOfSecondSetOverrides(c))
		c.RequireApplied(resumeMigration)
		run := c.RequireRunCompletes()
		require.Contains(t, run.Message, "override of set 2")
		require.False(t, run.Account.Balanced)
	})
}

func TestInterruptedOverrideEntersTheHistoryWithItsActor(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		restoreTargetOfPausedRun(c)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c.SetRequestObserver(func(_ string, _ rpc.Method, payload []byte) {
			if bytes.Contains(payload, []byte(`{"fenced":`)) {
				time.AfterFunc(time.Millisecond, cancel)
			}
		})
		c.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond}) // The replies come after the interruption.
		_, err := c.Servers[0].GetAgent().ForceRecovery(ctx, control.RecoveryRequest{Set: 2, DiscardsArchive: true})
		require.Error(t, ctx.Err())
		time.Sleep(time.Minute)
		require.ElementsMatch(t, []string{control.ClusterActor, control.ClusterSecretActor}, listActorsOfSecondSetOverrides(c))
		require.NoError(t, err)
	})
}

// changeVersionsInMidMove tags a third of the objects and deletes another third, whether or not they have moved.
func changeVersionsInMidMove(c *nodetest.Cluster) {
	for index, path := range slices.Sorted(maps.Keys(c.Objects)) {
		switch gateway := c.GetGateway(); index % 3 {
		case 0:
			tags := []byte("<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>")
			require.Equal(c.T, http.StatusOK, gateway.SendS3Request(http.MethodPut, path+"?tagging", tags).Code)
		case 1:
			versionID := gateway.SendS3Request(http.MethodHead, path, nil).Header().Get("X-Amz-Version-Id")
			require.Equal(c.T, http.StatusNoContent, gateway.SendS3Request(http.MethodDelete, path+"?versionId="+versionID, nil).Code)
			delete(c.Objects, path)
		}
	}
}

// After a power loss one of three voters stays off, and the other two cannot confirm each other without an override.
func TestAccountBalancesAfterAnOverrideThatKeptAQuorum(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]clustermap.SetID{"source": 1, "target": 2} {
		for _, runCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("%s in run %d", name, runCount), func(t *testing.T) {
				nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
					preparePausedDrain(c)
					startDrain(c)
					moveMoreVersions(c)
					if runCount == 2 {
						stopDrain(c)
						startDrain(c)
						moveMoreVersions(c)
					}
					changeVersionsInMidMove(c)
					pool := c.Servers[3*set-3 : 3*set]
					c.CrashServers(pool...)
					c.StartServers(pool[1:]...)
					time.Sleep(time.Minute)
					require.NoError(t, c.GetGateway().RecoverGroup(set, pool[0].Name))
					c.StartServers(pool[0])
					time.Sleep(time.Minute)
					run := completeDrain(c)
					c.RequireObjectsReadable()
					require.Positive(t, run.Account.Deleted.Versions)
					require.True(t, run.Account.Balanced, "%+v", run.Account)
					require.True(t, runCount == 1 || run.Drain.Balanced, "%+v", run.Drain)
					require.Empty(t, run.Message)
				})
			})
		}
	}
}

// A quorum that was rolled back by less than its commit marks reveal is beyond the fault model.
func TestAccountShowsTheLossOfAnOverrideThatKeptAQuorum(t *testing.T) {
	s := &controlstate.State{Operations: []controlstate.Operation{{Kind: control.KindForcedRecovery, Subject: "set 2",
		Actor: control.ClusterActor, Time: time.Unix(2, 0), Message: controlstate.HadQuorumSuffix}}}
	for receivedCount, isBalanced := range map[int64]bool{10: true, 7: false} {
		moved := clustermap.VersionCounts{Versions: 10}
		s.Runs = []controlstate.RunRecord{{Run: clustermap.Run{ID: 1, StartTime: time.Unix(1, 0)}, State: control.RunCompleted,
			Total: clustermap.WalkReport{Sealed: moved, Moved: moved, Received: clustermap.VersionCounts{Versions: receivedCount}, IsReceivedCounted: true}}}
		account := s.DescribeRunAccount(&s.Runs[0])
		require.Equal(t, isBalanced, account.Balanced)
		require.Equal(t, 10-receivedCount, account.Missing.Versions)
	}
	s.Operations = append(s.Operations, controlstate.Operation{Kind: control.KindForcedRecovery, Subject: "set 2",
		Actor: control.ClusterSecretActor, Time: time.Unix(3600, 0)})
	require.NotEmpty(t, s.ListSetsThatLostAQuorum(time.Time{}, time.Time{}), "the set has not reported on the later override yet")
}

func TestAccountShowsTheLossOfAnOverrideAfterTheRun(t *testing.T) {
	for name, isLossy := range map[string]bool{"copy from the run": true, "copy from after the run": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				preparePausedDrain(c)
				requireAccepted(c, control.Request{Kind: control.KindDecommissionStart,
					Drain: clustermap.Drain{Pools: []string{"pool-1"}, Targets: []string{"pool-2"}}})
				moveMoreVersions(c)
				restoreAndOverride := copySetSSDs(c, 2)
				run := completeDrain(c)
				if !isLossy {
					time.Sleep(time.Minute)
					restoreAndOverride = copySetSSDs(c, 2)
					putVersion(c, "/archive/later", nil)
				}
				time.Sleep(time.Minute)
				restoreAndOverride()
				c.WaitUntil("the settings record the override", func() bool { return c.GetAgent().GetSettings().GetTombstoneLossEpoch() > 0 })
				missingCount := int64(len(c.Objects)) - countStoredObjects(c)
				require.Equal(t, isLossy, missingCount > 0)
				for range 2 { // The second time, a later run has started.
					runs, err := c.GetAgent().ListRuns(t.Context(), control.RunQuery{ID: run.RunID})
					require.NoError(t, err)
					require.Equal(t, !isLossy, runs[0].Account.Balanced)
					require.Equal(t, missingCount, runs[0].Account.Missing.Versions)
					require.Equal(t, isLossy, strings.Contains(runs[0].Message, "an override of set 2 after this run"))
					c.ExecuteCommand(startRebalance)
					time.Sleep(time.Minute)
				}
			})
		})
	}
}
