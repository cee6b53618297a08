package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func listServersExcept(c *nodetest.Cluster, excluded ...*nodetest.Server) []*nodetest.Server {
	return slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return slices.Contains(excluded, s) })
}

func TestNodeWithoutItsLinkToTheControlLeaderChangesBuckets(t *testing.T) {
	for _, delay := range []time.Duration{15 * time.Second, time.Minute} {
		nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
			time.Sleep(10 * time.Second)
			gateway := c.Servers[5]
			cutLink(c, gateway, c.GetLeader())
			time.Sleep(delay)
			requireS3Success(t, gateway, http.MethodPut, "/another", "")
			requireS3Success(t, gateway, http.MethodPut, "/another?versioning",
				"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
			requireS3Success(t, gateway, http.MethodDelete, "/another", "")
		})
	}
}

func TestBucketChangeThatLosesItsReplyIsNotRepeatedThroughARelay(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		gateway, leader := c.Servers[5], c.GetLeader()
		require.NoError(t, gateway.GetAgent().Sync(t.Context()))
		c.Block(leader.Address, gateway.Address)
		result := make(chan error, 1)
		go func() { result <- gateway.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "another"}) }()
		time.Sleep(time.Second)
		requireS3Success(t, leader, http.MethodDelete, "/another", "")
		require.NoError(t, <-result)
		require.NoError(t, leader.GetAgent().Sync(t.Context()))
		require.Nil(t, leader.GetAgent().GetSettings().GetBucket("another"))
	})
}

func TestStatusShowsOnlyTheFailedLinkOfTheControlLeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		leaderName := c.GetStatus().Sets[1].Leader
		index := slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool { return s.Name == leaderName })
		cutLink(c, c.GetLeader(), c.Servers[index])
		time.Sleep(time.Minute)
		status := c.GetStatus()
		require.Equal(t, control.Degraded, status.Health)
		require.Equal(t, control.Healthy, status.Sets[1].State)
		require.Equal(t, control.HealthUp, status.Nodes[index].State)
		for _, problem := range status.ProblemDetails {
			require.Equal(t, fault.LinkDown, problem.Kind, problem)
		}
		require.Contains(t, fmt.Sprint(status.ProblemDetails), c.Servers[index].Address)
		c.Heal()
		c.WaitUntilHealthy()
	})
}

func TestControlVoteLeavesANodeWithoutItsLinkToTheControlLeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{7}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		leader := c.GetLeader()
		index := slices.IndexFunc(c.GetStatus().Nodes, func(node control.NodeStatus) bool {
			return node.ControlVoter && node.Name != leader.Name
		})
		cutLink(c, leader, c.Servers[index])
		time.Sleep(time.Minute)
		node := c.GetStatus().Nodes[index]
		require.Equal(t, control.HealthUp, node.State)
		require.False(t, node.ControlVoter)
	})
}

func TestNodeCheckDoesNotRelyOnAVoterWithoutItsLinkToTheControlLeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		leader := c.GetLeader()
		followers := listServersExcept(c, leader)
		cutLink(c, leader, followers[1])
		time.Sleep(time.Minute)
		response := leader.SendS3Request(http.MethodPost, admin.PathPrefix+"v1/check-nodes", fmt.Appendf(nil, `{"nodes":[%q]}`, followers[0].Name))
		require.Equal(t, http.StatusOK, response.Code, response.Body)
		require.Contains(t, response.Body.String(), "control group")
	})
}

func TestRelayedNodeMustAcknowledgeAStartAndAStop(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(300, 5000)
		c.SetThrottle(5000)
		relayed := c.Servers[6]
		cutLink(c, relayed, c.GetLeader())
		time.Sleep(time.Minute)
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		require.NotNil(t, relayed.GetAgent().GetMap().Run)
		c.Pause(relayed.Address)
		stop := c.ExecuteCommand(control.Request{Kind: control.KindRebalanceStop})
		require.Equal(t, control.OperationRefused, stop.State)
		require.Contains(t, stop.Message, relayed.Name)
		require.NotNil(t, c.GetAgent().GetMap().Run)
	})
}

func TestSetStartsColdWithoutItsLinksToTheControlLeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		leader := c.GetLeader()
		set, pool := clustermap.SetID(3), c.Servers[8:]
		if slices.Contains(pool, leader) {
			set, pool = 2, c.Servers[5:8]
		}
		c.CrashServers(pool...)
		for _, s := range pool {
			cutLink(c, s, leader)
		}
		c.StartServers(pool...)
		time.Sleep(20 * time.Second)
		_, err := pool[0].GetServices().Catalog.GetSummary(t.Context(), set)
		require.NoError(t, err)
	})
}

func TestCloneOfARelayedNodeStops(t *testing.T) {
	for _, isCloneRelayed := range []bool{false, true} {
		nodetest.RunWithCluster(t, []int{5}, func(_ *testing.T, c *nodetest.Cluster) {
			time.Sleep(10 * time.Second)
			leader := c.GetLeader()
			original := listServersExcept(c, leader, c.ListCatalogVoters()[0])[2]
			cutLink(c, original, leader)
			time.Sleep(time.Minute)
			clone := addClone(c, original)
			cutLink(c, original, clone)
			if isCloneRelayed {
				cutLink(c, leader, clone)
			}
			requireOriginalOutlastsClone(c, original, clone)
		})
	}
}
