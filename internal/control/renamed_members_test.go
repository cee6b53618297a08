package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestDriveReplaceTakesThePathAtWhichADriveIsNow(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(3)
		swapped := c.Servers[0]
		c.CrashServers(swapped)
		swapped.Drives = []*drivetest.FS{swapped.Drives[1], swapped.Drives[0], drivetest.NewFS()}
		c.StartServers(swapped)
		c.WaitUntilHealthy()
		drives := c.GetStatus().Drives
		named := drives[slices.IndexFunc(drives, func(drive control.DriveStatus) bool { return drive.Node == "node-1" && drive.Path == "/d1" })]
		operation := c.RequireApplied(control.Request{Kind: control.KindDriveReplace, Name: "node-1:/d1"})
		require.Equal(t, "node-1:/d1 with node-1:/d3", operation.Subject)
		require.Nil(t, c.GetAgent().GetMap().GetDrive(named.ID))
	})
}

func TestNodeReplacePrefersAnEvictedNamesakeThatStillHasDrives(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		reused := c.Servers[5]
		c.CrashServers(reused)
		c.RequireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{reused.Name}})
		reused.Drives[0] = drivetest.NewFS()
		c.StartServers(reused)
		c.AddServers(2)
		time.Sleep(10 * time.Second)
		c.RequireApplied(control.Request{Kind: control.KindPoolAdd})
		c.AddServers(1)
		time.Sleep(10 * time.Second)
		c.RequireApplied(control.Request{Kind: control.KindNodeReplace, Name: reused.Name})
		require.False(t, c.GetAgent().GetMap().GetNodeByName(reused.Name).Evicted)
		c.WaitUntilHealthy()
	})
}

func TestNodeAtANewAddressReachesALeaderThatItsMapLacks(t *testing.T) {
	nodetest.RunWithCluster(t, []int{12}, func(_ *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		wasVoter := map[*nodetest.Server]bool{}
		for _, voter := range c.GetAgent().GetMap().ControlVoters {
			wasVoter[c.Servers[voter.Node-1]] = true
		}
		c.JoinServers = slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return !wasVoter[s] })
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		moved := c.GetLeader()
		c.CrashServers(moved)
		for time.Sleep(time.Minute); wasVoter[c.GetLeader()]; time.Sleep(time.Minute) {
			leader := c.GetLeader()
			id := leader.GetAgent().GetNodeID()
			c.CrashServers(leader)
			c.WaitUntil("its vote has moved", func() bool {
				return !slices.ContainsFunc(c.GetAgent().GetMap().ControlVoters, func(voter clustermap.Member) bool { return voter.Node == id })
			})
			c.StartServers(leader)
		}
		c.Readdress(moved, "elsewhere:9001")
		c.StartServers(moved)
		c.WaitUntilHealthy()
	})
}
