package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestClusterInitIsRefusedOnServersThatWaitToJoinACluster(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		pool := control.PoolRequest{NodeCount: 3}
		operation, err := c.AddServers(3)[0].GetAgent().Execute(t.Context(), control.Request{ID: "second",
			Kind: control.KindClusterInit, Pool: pool, Key: clustermap.AccessKey{ID: nodetest.AccessKey, Secret: nodetest.SecretKey}})
		require.NoError(t, err)
		require.Equal(t, control.OperationRefused, operation.State)
		require.Regexp(t, "node-1:9001.*poolstore pool add", operation.Message)
		c.RequireApplied(control.Request{Kind: control.KindPoolAdd, Pool: pool})
		c.RequireObjectsReadable()
	})
}

func TestPoolAddExplainsServersOfASecondCluster(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		first, added := c.GetAgent(), c.AddServers(3)
		pool := control.PoolRequest{NodeCount: 3}
		c.Partition(nodetest.ListAddresses(c.Servers[:3]), nodetest.ListAddresses(added))
		operation, err := added[0].GetAgent().Execute(t.Context(), control.Request{ID: "second",
			Kind: control.KindClusterInit, Pool: pool, Key: clustermap.AccessKey{ID: nodetest.AccessKey, Secret: nodetest.SecretKey}})
		require.NoError(t, err)
		require.Equal(t, control.OperationApplied, operation.State)
		c.Heal()
		operation, err = first.Execute(t.Context(), control.Request{ID: "add", Kind: control.KindPoolAdd, Pool: pool})
		require.NoError(t, err)
		require.Regexp(t, "`cluster init`.*erase", operation.Message)
		c.CrashServers(added...)
		c.RequireObjectsReadable()
	})
}

func TestClusterInitIsRefusedWhileTheClusterToJoinHasNoLeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		survivor := c.GetLeader()
		c.CrashServers(slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return s == survivor })...)
		time.Sleep(10 * time.Second)
		added := c.AddServers(3)
		for _, phase := range []string{"with the former leader's address", "after a restart"} {
			operation, err := added[0].GetAgent().Execute(t.Context(), control.Request{ID: "second", Kind: control.KindClusterInit,
				Pool: control.PoolRequest{NodeCount: 3}, Key: clustermap.AccessKey{ID: nodetest.AccessKey, Secret: nodetest.SecretKey}})
			require.NoError(t, err)
			require.Equal(t, control.OperationRefused, operation.State, phase)
			require.Contains(t, operation.Message, survivor.Address)
			c.CrashServers(survivor)
			c.StartServers(survivor)
			time.Sleep(time.Second)
		}
	})
}
