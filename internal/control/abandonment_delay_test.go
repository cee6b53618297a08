package control_test

import (
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// requireAbandonedWithin times the dry run and the command together, as `pool abandon` runs them.
func requireAbandonedWithin(c *nodetest.Cluster, pool string, timeout time.Duration) control.AbandonmentPlan {
	c.T.Helper()
	startTime := time.Now()
	plan := abandonPool(c, pool)
	require.Less(c.T, time.Since(startTime), timeout)
	return plan
}

func TestAbandonmentDuringAMoveOfControlVotesWaitsForNoElection(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 6}, func(t *testing.T, c *nodetest.Cluster) {
		successors := slices.DeleteFunc(listPoolServers(c, "pool-2"), func(s *nodetest.Server) bool {
			return slices.ContainsFunc(c.GetAgent().GetMap().ControlVoters, func(voter clustermap.Member) bool { return c.Servers[voter.Node-1] == s })
		})
		blockControlReplicas(successors...) // The map gives them votes, and the group does not.
		c.SetThrottle(1000)
		c.RequireApplied(startDecommission)
		time.Sleep(3 * time.Second)
		losePool(c, "pool-1")
		for _, s := range successors {
			s.Drives[0].SetFaultHook(nil)
		}
		time.Sleep(30 * time.Second) // Their replicas start at the next retry. An override refuses a voter whose replica does not run.
		require.True(t, requireAbandonedWithin(c, "pool-1", 10*time.Second).OverridesControlGroup)
	})
}

func TestAbandonmentDoesNotWaitForASetWhoseNodesAreAllOff(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		losePool(c, "pool-3")
		require.False(t, requireAbandonedWithin(c, "pool-3", 5*time.Second).OverridesControlGroup)
	})
}

func TestSetWhoseLostDrivesHeldTheControlQuorumIsAbandonedWhileItsNodesRun(t *testing.T) {
	runWithTwoDrives(t, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers[1:6] {
			s.Drives[0].SetFaultHook(func(drivetest.Operation, string) error { return syscall.EIO })
		}
		time.Sleep(time.Minute)
		require.Error(t, c.GetAgent().Sync(t.Context()))
		plan := abandonTargets(c, control.AbandonmentTargets{Sets: []clustermap.SetID{1}})
		require.True(t, plan.OverridesControlGroup)
		require.Empty(t, plan.EvictedNodes)
		forgetLostObjects(c)
		requireFullService(c)
	})
}

func TestAbandonmentNamesTheOverrideForWhichAnotherSetWaits(t *testing.T) {
	runWithTwoDrives(t, func(t *testing.T, c *nodetest.Cluster) {
		loseSetDrives(c, 1) // Set 2 restarts with it.
		targets := control.AbandonmentTargets{Sets: []clustermap.SetID{1}}
		_, err := c.GetAgent().PlanAbandonment(t.Context(), targets)
		require.Error(t, err)
		match := regexp.MustCompile("cluster recover control --fence ([^`]+)").FindStringSubmatch(err.Error())
		require.NotNil(t, match, err)
		_, err = c.GetAgent().ForceRecovery(t.Context(), control.RecoveryRequest{Fence: strings.Split(match[1], ",")})
		require.NoError(t, err)
		abandonTargets(c, targets)
		forgetLostObjects(c)
		requireFullService(c)
	})
}
