package control_test

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

// gatewayIndex is a server that leads no set and no control group.
const gatewayIndex = 7

func requirePoolRead(t *testing.T, status control.ClusterStatus) {
	t.Helper()
	require.False(t, status.Run.SafeToPowerOff)
	require.True(t, slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool { return fault.IsPoolRead(node.Faults, "pool-1") }))
}

// drainDuringRead ends a decommission just after a node has begun a GET of a version that is then overwritten.
func drainDuringRead(t *testing.T, c *nodetest.Cluster, gateway *nodetest.Server) (finishRead func()) {
	finishRead = readInPausedDecommission(t, c, gateway)
	c.RequireApplied(resumeMigration)
	waittest.WaitUntil(t, time.Minute, 10*time.Millisecond, "the run has ended", func() error { return waittest.Check(!c.GetStatus().Run.State.IsActive()) })
	return finishRead
}

func readInPausedDecommission(t *testing.T, c *nodetest.Cluster, gateway *nodetest.Server) (finishRead func()) {
	require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "unversioned"}))
	const path = "/unversioned/key"
	body := generateSlowBody()[:4<<20]
	require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, path, body).Code)
	c.RequireApplied(pauseMigration)
	require.Equal(t, control.OperationApplied, c.ExecuteCommand(startDecommission).State)
	time.Sleep(time.Minute) // the pool's extents are closed
	read := startSlowRequest(gateway, http.MethodGet, path, nil)
	time.Sleep(20 * time.Millisecond)
	require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, path, []byte("new")).Code)
	return func() { require.True(t, bytes.Equal(body, (<-read).Body.Bytes()), "the response is incomplete") }
}

func TestPoolIsNotSafeToPowerOffDuringAGetThatHasJustBegun(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		finishRead := drainDuringRead(t, c, c.Servers[gatewayIndex])
		requirePoolRead(t, c.GetStatus())
		finishRead()
		c.WaitUntil("the pool is safe to power off", func() bool { return c.GetStatus().Run.SafeToPowerOff })
	})
}

func TestPoolIsNotSafeToPowerOffWhileTheGatewayOfAGetIsSilent(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		finishRead := drainDuringRead(t, c, c.Servers[gatewayIndex])
		time.Sleep(5 * time.Second)
		c.Pause(c.Servers[gatewayIndex].Address)
		time.Sleep(30 * time.Second)
		requirePoolRead(t, c.GetStatus())
		c.Resume(c.Servers[gatewayIndex].Address)
		finishRead()
	})
}

func TestDecommissionWaitsForTheReadLeaseOfASilentGateway(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		finishRead := readInPausedDecommission(t, c, c.Servers[gatewayIndex])
		c.Pause(c.Servers[gatewayIndex].Address) // before it has learned of the deletion
		c.ExecuteCommand(resumeMigration)
		time.Sleep(30 * time.Second)
		isSafe := c.GetStatus().Run.SafeToPowerOff
		finishRead()
		require.False(t, isSafe)
		c.WaitUntil("the lease has ended", func() bool { return c.GetStatus().Run.SafeToPowerOff })
	})
}

func TestPoolIsNotSafeToPowerOffDuringAGetThroughARetiredNode(t *testing.T) {
	for _, index := range []int{2, gatewayIndex} { // a node of pool-1 itself, and one of a pool that was retired before
		nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
			c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-3"})
			c.RequireRunCompletes()
			finishRead := drainDuringRead(t, c, c.Servers[index])
			requirePoolRead(t, c.GetStatus())
			finishRead()
			c.WaitUntil("the pool is safe to power off", func() bool { return c.GetStatus().Run.SafeToPowerOff })
		})
	}
}

func TestPoolIsNotRemovedDuringAGet(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		finishRead := drainDuringRead(t, c, c.Servers[gatewayIndex])
		removePool := control.Request{Kind: control.KindPoolRemove, Name: "pool-1"}
		c.RequireRefused(removePool, "a GET is still reading")
		finishRead()
		c.WaitUntil("the pool is safe to power off", func() bool { return c.GetStatus().Run.SafeToPowerOff })
		c.RequireApplied(removePool)
	})
}

func TestPoolIsNotRemovedInAnotherLetterCaseDuringAGet(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		finishRead := drainDuringRead(t, c, c.Servers[gatewayIndex])
		defer finishRead()
		c.RequireRefused(control.Request{Kind: control.KindPoolRemove, Name: "POOL-1"}, "a GET is still reading")
	})
}

func TestNewControlLeaderKnowsOfTheGetOfASilentGateway(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		finishRead := drainDuringRead(t, c, c.Servers[gatewayIndex])
		defer finishRead()
		time.Sleep(5 * time.Second)
		leader := c.GetLeader()
		c.Pause(c.Servers[gatewayIndex].Address)
		defer c.Resume(c.Servers[gatewayIndex].Address)
		require.NoError(t, leader.GetAgent().Resign(t.Context()))
		time.Sleep(10 * time.Second)
		require.NotEqual(t, leader.Name, c.GetStatus().ControlLeader)
		requirePoolRead(t, c.GetStatus())
	})
}
