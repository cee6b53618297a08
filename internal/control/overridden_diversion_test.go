package control_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestAlignedSetDivertsWhileAnUnrelatedSetIsDown(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		c.WaitUntil("the rebalance completes", func() bool { return c.GetStatus().Run.State == control.RunCompleted })
		c.CrashServers(c.Servers[5:7]...)
		time.Sleep(5 * time.Second)
		require.NoError(t, c.GetGateway().RecoverGroup(2, "node-6", "node-7"))
		c.StartServers(c.Servers[5:7]...)
		c.ReleaseDeletionHolds()
		c.WaitUntilHealthy()
		time.Sleep(20 * time.Second)

		gateway, key := c.Servers[0], "key"
		isOwnedBySet2 := func() bool {
			_, owner := gateway.GetServices().Objects.GetOwner(c.GetAgent().GetSettings().GetBucket(nodetest.BucketName).ID, key)
			return owner == 2
		}
		for index := 0; !isOwnedBySet2(); index++ {
			require.Less(t, index, 1000)
			key = fmt.Sprint("key-", index)
		}
		leader, crashCount := c.GetLeader(), 0
		for _, s := range c.Servers[8:] {
			if s != leader && crashCount < 2 {
				c.CrashServers(s)
				crashCount++
			}
		}
		for _, s := range c.Servers[5:8] {
			s.Drives[0].SetCapacity(16 << 20)
		}
		time.Sleep(20 * time.Second) // The drives cache their usage.
		response := gateway.SendS3Request(http.MethodPut, "/archive/"+key, make([]byte, 70<<20))
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		require.False(t, isOwnedBySet2())
	})
}

// overrideSecondSet overrides set 2, on servers 5 to 7, without a loss.
func overrideSecondSet(c *nodetest.Cluster) {
	c.CrashServers(c.Servers[5:7]...)
	time.Sleep(5 * time.Second)
	require.NoError(c.T, c.Servers[0].RecoverGroup(2, "node-6", "node-7"))
	c.StartServers(c.Servers[5:7]...)
	time.Sleep(30 * time.Second)
}

// requireFullSecondSetKeepsItsSlots fills the drives of set 2, and requires that it still serves a key.
func requireFullSecondSetKeepsItsSlots(c *nodetest.Cluster) {
	gateway, path := c.Servers[0], listPathsOwnedBy(c, 2, 1)[0]
	require.Equal(c.T, http.StatusOK, gateway.SendS3Request(http.MethodPut, path, []byte("body")).Code)
	assignments := gateway.GetAgent().GetMap().Assignments
	for _, s := range c.Servers[5:8] {
		s.Drives[0].SetCapacity(16 << 20)
	}
	time.Sleep(20 * time.Second) // The drives cache their usage.
	require.NoError(c.T, gateway.GetAgent().DivertFullSets(2, 0))
	require.Equal(c.T, http.StatusOK, gateway.SendS3Request(http.MethodGet, path, nil).Code)
	require.Equal(c.T, assignments, gateway.GetAgent().GetMap().Assignments)
}

func waitForDiversionOfSecondSet(c *nodetest.Cluster) {
	c.WaitUntil("set 2 owns no slot", func() bool {
		require.NoError(c.T, c.GetAgent().DivertFullSets(2, 0))
		return !slices.ContainsFunc(c.GetAgent().GetMap().Assignments, func(a clustermap.Assignment) bool { return a.Owner == 2 })
	})
}

func TestUnalignedSetDoesNotDivertWhileAnotherSetIsDown(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		c.CrashServers(c.Servers[8:10]...)
		time.Sleep(15 * time.Second)
		overrideSecondSet(c)
		requireFullSecondSetKeepsItsSlots(c)
		c.StartServers(c.Servers[8:10]...)
		waitForDiversionOfSecondSet(c)
	})
}
