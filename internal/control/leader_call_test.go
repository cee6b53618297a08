package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestLeaderOfAnEarlierReleaseIsNotReportedAsUnavailable(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers {
			err := s.GetAgent().QueryUnknownMethod(t.Context())
			require.ErrorIs(t, err, rpc.ErrUnknownMethod)
			require.NotErrorIs(t, err, control.ErrUnavailable)
			require.ErrorContains(t, err, "earlier release")
		}
	})
}

// returnToEarlierAddress starts a node at the address in its own map, after the cluster's map has
// received another one and every other node has moved. It reports whether the node rejoins.
func returnToEarlierAddress(c *nodetest.Cluster) bool {
	returning, others := c.Servers[0], c.Servers[1:]
	hasAddress := func(s *nodetest.Server) bool {
		return slices.ContainsFunc(c.GetAgent().GetMap().Nodes, func(node clustermap.Node) bool { return node.Address == s.Address })
	}
	startAtNewAddress := func(s *nodetest.Server) {
		c.Readdress(s, "moved-"+s.Address)
		c.StartServers(s)
		c.WaitUntil("the map has the new address", func() bool { return hasAddress(s) })
	}
	c.WaitUntilHealthy()
	c.CrashServers(returning)
	firstAddress, outdatedDrive := returning.Address, returning.Drives[0].CrashClone(nil)
	startAtNewAddress(returning)
	c.CrashServers(returning)
	for _, s := range others {
		time.Sleep(5 * time.Second)
		c.CrashServers(s)
		startAtNewAddress(s)
	}
	time.Sleep(time.Minute) // the address claims expire
	c.JoinServers = others
	returning.Drives[0] = outdatedDrive
	c.Readdress(returning, firstAddress)
	c.StartServers(returning)
	time.Sleep(3 * time.Minute)
	return hasAddress(returning)
}

func TestNodeAtAnEarlierAddressRejoins(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		require.True(t, returnToEarlierAddress(c))
		c.WaitUntilHealthy()
	})
}

func TestMemberIgnoresEvictedNodeAtItsJoinAddress(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		members, evicted := c.Servers[:2], c.Servers[2]
		c.CrashServers(evicted)
		time.Sleep(10 * time.Second)
		c.RequireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{evicted.Name}})
		c.CrashServers(members...)
		c.StartServers(evicted)
		time.Sleep(15 * time.Second)
		// An override of its own gives the evicted node the newer view.
		c.RecoverWithoutMajority(evicted, 0, "node-1", "node-2")
		c.JoinServers = []*nodetest.Server{evicted}
		c.StartServers(members[0])
		expected := members[0].GetAgent().GetMap().Epoch
		time.Sleep(time.Minute)
		require.Greater(t, evicted.GetAgent().GetMap().Epoch, expected)
		require.Equal(t, expected, members[0].GetAgent().GetMap().Epoch)
	})
}
