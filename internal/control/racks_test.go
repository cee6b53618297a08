package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

func (c *testCluster) listRackServers(rack string) []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s.rack != rack })
}

func TestRunSurvivesTheLossOfARack(t *testing.T) {
	for rackNumber := 1; rackNumber <= 3; rackNumber++ {
		runWithNetwork(t, func(t *testing.T, c *testCluster) {
			c.rackCount = 3
			c.createCluster(6, 6, 6)
			c.putObjects(40, 100_000)
			c.requireApplied(control.Request{Kind: control.KindThrottle,
				Throttle: clustermap.Throttle{BytesPerSecond: 200_000}})
			c.requireApplied(startDecommission)
			time.Sleep(8 * time.Second)
			require.True(t, c.getStatus().Run.IsActive())
			lost := c.listRackServers(fmt.Sprint("rack-", rackNumber))
			c.crashServers(lost...)
			c.putObjects(10, 100_000)
			c.waitUntil("the run continues", func() bool {
				return c.waitForProblem(control.ProblemNodeDown).Run == control.RunContinues
			})
			require.True(t, c.requireRunCompletes().SafeToPowerOff)
			c.startServers(lost...)
			c.waitUntilHealthy()
		})
	}
}

func TestVotesMoveOnceRacksAreLabelled(t *testing.T) {
	runWithCluster(t, []int{6, 6}, func(t *testing.T, c *testCluster) {
		voters := c.listVoterNames()
		for index, s := range c.servers {
			c.crashServers(s)
			if s.rack = fmt.Sprint("Rack-", index%3+2); slices.Contains(voters[:3], s.name) {
				s.rack = "RACK-1"
			}
			c.startServers(s)
			c.waitUntilHealthy()
		}
		time.Sleep(10 * time.Second)
		advice := c.waitForProblem(control.ProblemRackLayout)
		require.Equal(t, "losing rack rack-1 would take 3 drives of a set of pool-1, whose parity is 2", advice.Cause)
		require.Contains(t, advice.Remedy, "at least 3 racks")
		require.Equal(t, control.Healthy, c.getStatus().Health)

		c.crashServers(c.listRackServers("RACK-1")...)
		c.requireApplied(control.Request{Kind: control.KindThrottle}) // the control group has its quorum
		_, err := c.getGateway().GetServices().Catalog.GetSummary(t.Context(), 1)
		require.NoError(t, err, "so has the catalog")
	})
}

func TestPoolAddSaysWhatWouldSurviveARacksLoss(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, c *testCluster) {
		c.rackCount = 3
		c.createCluster(6)
		c.rackCount = 2
		c.addServers(6)
		operation := c.executeCommand(control.Request{Kind: control.KindPoolAdd,
			Pool: control.PoolRequest{NodeCount: 6}})
		require.Equal(t, control.OperationApplied, operation.State)
		require.Contains(t, operation.Message,
			"3 drives of a set of pool-2, whose parity is 2; spread the pool's nodes evenly over at least 3 racks")
	})
}

func TestClusterReturnsAfterEveryAddressHasChanged(t *testing.T) {
	for name, getAddress := range map[string]func(c *testCluster, index int) string{
		"new": func(_ *testCluster, index int) string { return fmt.Sprintf("moved-%d:9001", index) },
		"rotated": func(c *testCluster, index int) string {
			return fmt.Sprintf("node-%d:9001", (index+1)%len(c.servers)+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, []int{6, 5}, func(_ *testing.T, c *testCluster) {
				c.crashServers(c.servers...)
				for index, s := range c.servers {
					s.address = getAddress(c, index)
				}
				c.startServers(c.servers...)
				c.waitUntilHealthy()
				c.waitUntil("the map has the new addresses", func() bool {
					return slices.EqualFunc(c.getStatus().Nodes, c.servers,
						func(node control.NodeStatus, s *server) bool { return node.Address == s.address })
				})
				c.requireApplied(startDecommission)
				c.requireRunCompletes()
			})
		})
	}
}

func TestPoolPlanShowsTheLayoutAndRackWarningAndChangesNothing(t *testing.T) {
	runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
		c.rackCount = 2
		c.addServers(7)
		before := c.getAgent().GetMap()
		plan, err := c.getAgent().PlanPool(t.Context(), control.PoolRequest{})
		require.NoError(t, err)
		require.Equal(t, []int{7, 1, 5, 2}, []int{len(plan.Servers), plan.SetCount, plan.DataShards, plan.ParityShards})
		require.Contains(t, plan.Warning, "rack")
		require.Equal(t, "rack-2", plan.Servers[0].Rack)
		require.Equal(t, plan.Servers, c.getStatus().WaitingServers)
		_, err = c.getAgent().PlanPool(t.Context(), control.PoolRequest{NodeCount: 8})
		require.ErrorContains(t, err, "expected 8 waiting servers and found 7")
		c.requireUnchanged(before)

		require.Equal(t, plan.Warning, c.executeCommand(control.Request{Kind: control.KindPoolAdd}).Message)
		require.Equal(t, plan.CapacityBytes, c.getStatus().Pools[1].CapacityBytes)
	})
}
