package control_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestRefusedStopsDoNotHaltTheRun(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(400, 10000)
		c.SetThrottle(30 << 10)
		c.RequireApplied(startDecommission)
		down := c.Servers[2]
		c.CrashServers(down)
		time.Sleep(15 * time.Second)
		before, stop := c.GetStatus().Run.MovedVersions, control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"}
		for range 8 {
			require.Contains(t, c.ExecuteCommand(stop).Message, "1 of 6 nodes did not acknowledge the new state within 5s: node-3")
		}
		require.Greater(t, c.GetStatus().Run.MovedVersions, before+60, "the throttle allows 120 versions in 40 s")

		time.AfterFunc(time.Second, func() { c.StartServers(down) })
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(stop).State, "a node that returns in time acknowledges")
	})
}

func TestProgressOfADecommissionAdvancesWhileAStopWaitsForANode(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(400, 10000)
		c.SetThrottle(100 << 10)
		c.RequireApplied(startDecommission)
		time.Sleep(5 * time.Second) // pool-2 takes the control majority
		c.CrashServers(c.Servers[2])
		time.Sleep(5 * time.Second)
		var stop sync.WaitGroup
		defer stop.Wait()
		stop.Go(func() { c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"}) })
		time.Sleep(1500 * time.Millisecond)
		before := c.GetStatus().Run.MovedVersions
		time.Sleep(3 * time.Second)
		require.Greater(t, c.GetStatus().Run.MovedVersions, before)
	})
}
