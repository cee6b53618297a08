package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestNodeWithAnOutdatedMapReclaimsItsAddressSoonAfterAFailedFetch(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		s := c.Servers[0]
		hasAddress := func() bool { return c.GetAgent().GetMap().Nodes[0].Address == s.Address }
		c.CrashServers(s)
		formerAddress, outdatedDrive := s.Address, s.Drives[0].CrashClone(nil)
		c.Readdress(s, "moved:9001")
		c.StartServers(s)
		c.WaitUntil("the map has the new address", hasAddress)
		c.WaitUntilHealthy()
		c.CrashServers(s)

		s.Drives[0] = outdatedDrive
		c.Readdress(s, formerAddress)
		c.Pause(s.Address)
		c.StartServers(s)
		time.Sleep(10 * time.Second)
		c.Resume(s.Address)
		startTime := time.Now()
		c.WaitUntil("the map has the former address", hasAddress)
		require.Less(t, time.Since(startTime), 12*time.Second, "in simulated time")
		c.WaitUntilHealthy()
	})
}
