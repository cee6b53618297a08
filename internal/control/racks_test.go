package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func listRackServers(c *nodetest.Cluster, rack string) []*nodetest.Server {
	return slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return s.Rack != rack })
}

func TestRunSurvivesTheLossOfARack(t *testing.T) {
	for rackNumber := 1; rackNumber <= 3; rackNumber++ {
		nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
			c.RackCount = 3
			c.CreateCluster(6, 6, 6)
			c.PutObjects(40, 100_000)
			c.RequireApplied(control.Request{Kind: control.KindThrottle,
				Throttle: clustermap.Throttle{BytesPerSecond: 200_000}})
			c.RequireApplied(startDecommission)
			time.Sleep(8 * time.Second)
			require.True(t, c.GetStatus().Run.IsActive())
			lost := listRackServers(c, fmt.Sprint("rack-", rackNumber))
			c.CrashServers(lost...)
			c.PutObjects(10, 100_000)
			c.WaitUntil("the run continues", func() bool {
				return c.WaitForProblem(control.ProblemNodeDown).Run == control.RunContinues
			})
			require.True(t, c.RequireRunCompletes().SafeToPowerOff)
			c.StartServers(lost...)
			c.WaitUntilHealthy()
		})
	}
}

func TestVotesMoveOnceRacksAreLabelled(t *testing.T) {
	nodetest.RunWithCluster(t, []int{7, 6}, func(t *testing.T, c *nodetest.Cluster) {
		voters := listVoterNames(c)
		for index, s := range c.Servers {
			c.CrashServers(s)
			if s.Rack = fmt.Sprint("Rack-", index%3+2); slices.Contains(voters[:3], s.Name) {
				s.Rack = "RACK-1"
			}
			c.StartServers(s)
			c.WaitUntilHealthy()
		}
		time.Sleep(10 * time.Second)
		advice := c.WaitForProblem(control.ProblemRackLayout)
		require.Equal(t, "losing rack rack-1 would take 3 drives of a set of pool-1, whose parity is 2", advice.Cause)
		require.Contains(t, advice.Remedy, "at least 4 racks")
		require.Equal(t, control.Healthy, c.GetStatus().Health)

		c.CrashServers(listRackServers(c, "RACK-1")...)
		c.RequireApplied(control.Request{Kind: control.KindThrottle}) // the control group has its quorum
		_, err := c.GetGateway().GetServices().Catalog.GetSummary(t.Context(), 1)
		require.NoError(t, err, "so has the catalog")
	})
}

func TestPoolAddSaysWhatWouldSurviveARacksLoss(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.RackCount = 3
		c.CreateCluster(6)
		c.RackCount = 2
		c.AddServers(6)
		operation := c.ExecuteCommand(control.Request{Kind: control.KindPoolAdd,
			Pool: control.PoolRequest{NodeCount: 6}})
		require.Equal(t, control.OperationApplied, operation.State)
		require.Contains(t, operation.Message,
			"3 drives of a set of pool-2, whose parity is 2; spread the pool's nodes evenly over at least 3 racks")
	})
}

func TestClusterReturnsAfterEveryAddressHasChanged(t *testing.T) {
	t.Parallel()
	for name, getAddress := range map[string]func(c *nodetest.Cluster, index int) string{
		"new": func(_ *nodetest.Cluster, index int) string { return fmt.Sprintf("moved-%d:9001", index) },
		"rotated": func(c *nodetest.Cluster, index int) string {
			return fmt.Sprintf("node-%d:9001", (index+1)%len(c.Servers)+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{6, 5}, func(_ *testing.T, c *nodetest.Cluster) {
				c.CrashServers(c.Servers...)
				for index, s := range c.Servers {
					c.Readdress(s, getAddress(c, index))
				}
				c.StartServers(c.Servers...)
				c.WaitUntilHealthy()
				c.WaitUntil("the map has the new addresses", func() bool {
					return slices.EqualFunc(c.GetStatus().Nodes, c.Servers,
						func(node control.NodeStatus, s *nodetest.Server) bool { return node.Address == s.Address })
				})
				c.RequireApplied(startDecommission)
				c.RequireRunCompletes()
			})
		})
	}
}

func TestPoolPlanShowsTheLayoutAndRackWarningAndChangesNothing(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RackCount = 2
		c.AddServers(7)
		before := c.GetAgent().GetMap()
		plan, err := c.GetAgent().PlanPool(t.Context(), control.PoolRequest{})
		require.NoError(t, err)
		require.Equal(t, []int{7, 1, 5, 2}, []int{len(plan.Servers), plan.SetCount, plan.DataShards, plan.ParityShards})
		require.Contains(t, plan.Warning, "rack")
		require.Equal(t, "rack-2", plan.Servers[0].Rack)
		require.Equal(t, plan.Servers, c.GetStatus().WaitingServers)
		_, err = c.GetAgent().PlanPool(t.Context(), control.PoolRequest{NodeCount: 8})
		require.ErrorContains(t, err, "expected 8 waiting servers and found 7")
		c.RequireUnchanged(before)

		require.Equal(t, plan.Warning, c.ExecuteCommand(control.Request{Kind: control.KindPoolAdd}).Message)
		require.Equal(t, plan.CapacityBytes, c.GetStatus().Pools[1].CapacityBytes)
	})
}
