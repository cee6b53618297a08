package control_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// replaceFirstDrive restarts s with a spare drive, and gives it the position of the first.
func replaceFirstDrive(c *nodetest.Cluster, s *nodetest.Server) {
	id := c.GetAgent().GetMap().GetSet(1).Members[c.GetAgent().GetMap().GetNodeByName(s.Name).ID-1].Drive
	c.CrashServers(s)
	s.Drives = append(s.Drives, drivetest.NewFS())
	c.StartServers(s)
	c.WaitUntilHealthy()
	c.RequireApplied(control.Request{Kind: control.KindDriveReplace, Name: fmt.Sprint(id),
		Replacement: fmt.Sprintf("%s:/d%d", s.Name, len(s.Drives))})
	time.Sleep(5 * time.Second)
	c.WaitUntilHealthy()
}

func TestControlReplicaLeavesAReplacedDrive(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers {
			replaceFirstDrive(c, s)
		}
		c.CrashServers(c.Servers...)
		for _, s := range c.Servers {
			s.Drives = s.Drives[1:]
		}
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "later"}))
		c.RequireObjectsReadable()
	})
}

func TestNodeOpensItsNewestControlReplica(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		var staleDrives []*drivetest.FS
		for _, s := range c.Servers[:2] {
			c.CrashServers(s)
			staleDrives = append(staleDrives, s.Drives[0].CrashClone(nil))
			s.Drives[0] = drivetest.NewFS() // which is adopted
			c.StartServers(s)
			time.Sleep(30 * time.Second)
			c.WaitUntilHealthy()
		}
		c.CrashServers(c.Servers...)
		for index, stale := range staleDrives {
			c.Servers[index].Drives = []*drivetest.FS{stale, c.Servers[index].Drives[0]}
		}
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		for _, stale := range staleDrives {
			c.WaitUntil("the stale replica is deleted", func() bool { return len(stale.ListFiles("control/voter")) == 0 })
		}
	})
}

func TestStatusIsNotHealthyBeforeASwappedVoterVotes(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		leader := c.GetLeader()
		s := c.Servers[leader.GetAgent().GetNodeID()%3]
		c.CrashServers(s)
		s.Drives[0] = drivetest.NewFS()
		s.Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
			if strings.HasPrefix(name, "control/voter/") {
				return syscall.ENOSPC
			}
			return nil
		})
		before, changed := leader.GetAgent().GetMap().LastIDs.Drive, leader.GetAgent().Changed()
		c.StartServers(s)
		for ; leader.GetAgent().GetMap().LastIDs.Drive == before; changed = leader.GetAgent().Changed() {
			<-changed
		}
		for range 200 {
			require.NotEqual(t, control.Healthy, c.GetStatus().Health)
			time.Sleep(100 * time.Millisecond)
		}
		s.Drives[0].SetFaultHook(nil)
		c.WaitUntilHealthy()
	})
}
