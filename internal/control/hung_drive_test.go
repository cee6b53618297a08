package control_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
)

// freezeDrive blocks every change, as fsfreeze does. It leaves out Pebble's
// files, because Pebble holds mutexes during I/O, which would stop simulated time.
func freezeDrive(filesystem *drivetest.FS) (thaw func()) {
	thawed := make(chan struct{})
	filesystem.SetFaultHook(func(operation drivetest.Operation, name string) error {
		isRead := operation == drivetest.OperationRead || operation == drivetest.OperationOpen
		if !isRead && !strings.HasPrefix(name, "catalog/db/") {
			<-thawed
		}
		return nil
	})
	return sync.OnceFunc(func() { close(thawed) })
}

// requireOnlyHungDrive checks that the status names one drive, and that the cluster works without it.
func (c *testCluster) requireOnlyHungDrive(s *server, path string) {
	c.t.Helper()
	require.Contains(c.t, c.waitForProblem(fault.DriveHung).Cause, fmt.Sprintf("%s: %s", path, s.name))
	time.Sleep(10 * time.Second)
	status := c.getStatus()
	require.Len(c.t, status.Problems, 1)
	for _, reported := range status.Drives {
		require.Equal(
			c.t,
			reported.Node != s.name || reported.Path != path,
			reported.State == control.HealthUp,
			"%+v",
			reported,
		)
	}
	c.putObjects(20, 100_000)
	c.requireObjectsReadable()
}

func TestHungDriveIsNamedAndBlocksNothingElse(t *testing.T) {
	for index := range 6 { // Some of these drives hold the leader of a set or of the control group.
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runWithNetwork(t, func(_ *testing.T, c *testCluster) {
				c.driveCount = 2
				c.createCluster(3, 3)
				c.waitUntilHealthy()
				s := c.servers[index/2]
				thaw := freezeDrive(s.drives[index%2])
				defer thaw()
				c.requireOnlyHungDrive(s, fmt.Sprint("/d", index%2+1))
				c.requireApplied(control.Request{Kind: control.KindRebalanceStart})
				c.requireRunCompletes()
				thaw()
				c.waitUntilHealthy()
			})
		})
	}
}

func TestNodeStartsWithAHungDrive(t *testing.T) {
	runWithNetwork(t, func(_ *testing.T, c *testCluster) {
		c.driveCount = 2
		c.createCluster(3)
		c.waitUntilHealthy()
		s := c.servers[1]
		c.crashServers(s)
		thaw := freezeDrive(s.drives[0])
		defer thaw()
		c.startServers(s)
		c.requireOnlyHungDrive(s, "/d1")
		thaw()
		c.waitUntilHealthy()
	})
}

func TestLeaderKeepsItsReplicaThroughAHang(t *testing.T) {
	runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
		c.waitUntilHealthy()
		leader := c.listCatalogVoters()[0]
		require.True(t, leader.GetServices().CatalogServer.GetSet(1).Group().IsLeader())
		require.Contains(t, leader.drives[0].ListFiles("catalog"), "catalog/founder")
		thaw := freezeDrive(leader.drives[0])
		defer thaw()
		c.waitForProblem(fault.DriveHung)
		c.putObjects(5, 100)
		thaw()
		c.waitUntilHealthy()
		c.requireObjectsReadable()
		require.Contains(t, leader.drives[0].ListFiles("catalog"), "catalog/founder", "the replica was deleted")
	})
}
