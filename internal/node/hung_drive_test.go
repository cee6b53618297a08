package node_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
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
func requireOnlyHungDrive(c *nodetest.Cluster, s *nodetest.Server, path string) {
	c.T.Helper()
	require.Contains(c.T, c.WaitForProblem(fault.DriveHung).Cause, fmt.Sprintf("%s: %s", path, s.Name))
	time.Sleep(10 * time.Second)
	status := c.GetStatus()
	require.Len(c.T, status.Problems, 1)
	for _, reported := range status.Drives {
		require.Equal(
			c.T,
			reported.Node != s.Name || reported.Path != path,
			reported.State == control.HealthUp,
			"%+v",
			reported,
		)
	}
	c.PutObjects(20, 100_000)
	c.RequireObjectsReadable()
}

func TestKnownIssueEmptyDriveAtThePathOfAHungOneWaitsForIt(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		filesystem := c.Servers[1].Drives[0]
		thaw := freezeDrive(filesystem)
		defer thaw()
		c.PutObjects(5, 1<<20)
		c.WaitForProblem(fault.DriveHung)
		filesystem.SetFaultHook(nil) // Only the operations on the old filesystem stay blocked.
		names, err := filesystem.List(".")
		require.NoError(t, err)
		for _, name := range names {
			require.NoError(t, filesystem.RemoveAll(name))
		}
		time.Sleep(5 * time.Minute)
		var violation error
		if status := c.GetStatus(); status.Health != control.Healthy {
			violation = fmt.Errorf("the empty drive is not adopted: %v", status.Problems)
		}
		c.RequireObjectsReadable()

		thaw()
		c.CrashServers(c.Servers[1])
		c.Servers[1].Drives[0] = drivetest.NewFS()
		c.StartServers(c.Servers[1])
		c.WaitUntilHealthy()
		knownissue.ExpectFailure(t, "bug-hung-drive-blocks-its-path.md", violation)
	})
}

func TestHungDriveIsNamedAndBlocksNothingElse(t *testing.T) {
	t.Parallel()
	for index := range 6 { // Some of these drives hold the leader of a set or of the control group.
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			nodetest.RunWithNetwork(t, func(_ *testing.T, c *nodetest.Cluster) {
				c.DriveCount = 2
				c.CreateCluster(3, 3)
				c.WaitUntilHealthy()
				s := c.Servers[index/2]
				thaw := freezeDrive(s.Drives[index%2])
				defer thaw()
				requireOnlyHungDrive(c, s, fmt.Sprint("/d", index%2+1))
				c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
				c.RequireRunCompletes()
				thaw()
				c.WaitUntilHealthy()
			})
		})
	}
}

func TestNodeStartsWithAHungDrive(t *testing.T) {
	nodetest.RunWithNetwork(t, func(_ *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(3)
		c.WaitUntilHealthy()
		s := c.Servers[1]
		c.CrashServers(s)
		thaw := freezeDrive(s.Drives[0])
		defer thaw()
		c.StartServers(s)
		requireOnlyHungDrive(c, s, "/d1")
		thaw()
		c.WaitUntilHealthy()
	})
}

func TestLeaderKeepsItsReplicaThroughAHang(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		leader := c.ListCatalogVoters()[0]
		require.True(t, leader.GetServices().CatalogServer.GetSet(1).Group().IsLeader())
		require.Contains(t, leader.Drives[0].ListFiles("catalog"), "catalog/founder")
		thaw := freezeDrive(leader.Drives[0])
		defer thaw()
		c.WaitForProblem(fault.DriveHung)
		c.PutObjects(5, 100)
		thaw()
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
		require.Contains(t, leader.Drives[0].ListFiles("catalog"), "catalog/founder", "the replica was deleted")
	})
}

// replaceHungDrive freezes the drive of node-1, and replaces it with a spare of that node.
func replaceHungDrive(c *nodetest.Cluster) (thaw func()) {
	s := c.Servers[0]
	c.CrashServers(s)
	s.Drives = append(s.Drives, drivetest.NewFS())
	c.StartServers(s)
	c.WaitUntilHealthy()
	thaw = freezeDrive(s.Drives[0])
	c.WaitForProblem(fault.DriveHung)
	time.Sleep(time.Minute)
	c.RequireApplied(control.Request{Kind: control.KindDriveReplace, Name: "node-1:/d1"})
	time.Sleep(time.Minute)
	return thaw
}

func TestSpareOfAHungDriveTakesItsControlVote(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		defer replaceHungDrive(c)()
		c.CrashServers(c.Servers[1])
		time.Sleep(time.Minute)
		require.NoError(t, c.Servers[2].GetAgent().Sync(t.Context()))
	})
}

func TestReplacedDriveThatResumesLosesItsControlReplica(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		thaw := replaceHungDrive(c)
		thaw()
		c.WaitUntilHealthy()
		c.WaitUntil("the former replica is deleted", func() bool { return len(c.Servers[0].Drives[0].ListFiles("control/voter")) == 0 })
		c.CrashServers(c.Servers[1])
		time.Sleep(time.Minute)
		require.NoError(t, c.Servers[2].GetAgent().Sync(t.Context()))
		c.RequireObjectsReadable()
	})
}

// requireSpareServes checks that the spare of node-1 has its shards and its vote: without node-2, the set needs both.
func requireSpareServes(c *nodetest.Cluster) {
	c.WaitUntil("the set is healthy", func() bool { return c.GetStatus().Sets[0].State == control.Healthy })
	c.CrashServers(c.Servers[1])
	time.Sleep(time.Minute)
	c.RequireObjectsReadable()
	c.StartServers(c.Servers[1])
	c.WaitUntil("the set is healthy", func() bool { return c.GetStatus().Sets[0].State == control.Healthy })
}

func TestSpareOfAHungDriveJoinsItsSet(t *testing.T) {
	for name, run := range map[string]func(*testing.T, []int, func(*testing.T, *nodetest.Cluster)){
		"catalog on the drive": nodetest.RunWithCluster, "catalog on an SSD": nodetest.RunWithSSDs,
	} {
		t.Run(name, func(t *testing.T) {
			run(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				c.PutObjects(5, 1<<20)
				defer replaceHungDrive(c)()
				require.Equal(t, control.Healthy, c.GetStatus().Sets[0].State, "a minute after the replacement")
				require.Contains(t, c.WaitForProblem(fault.DriveHung).Remedy, "No set uses it")
				c.PutObjects(5, 1<<20)
				requireSpareServes(c)
			})
		})
	}
}

// Each case blocks the drive from its first operation on a file with the prefix, so at another step of its
// attachment. The empty prefix blocks it while it serves. It resumes after its spare has joined.
func TestReplacedDriveThatResumesLeavesItsSpareAlone(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"", "extents", "peers.mark", "catalog.created", "catalog/log"} {
		for _, result := range []error{nil, syscall.EIO} {
			t.Run(fmt.Sprintf("%q resumes with %v", prefix, result), func(t *testing.T) {
				nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
					c.PutObjects(5, 1<<20)
					s, thawed := c.Servers[0], make(chan struct{})
					thaw := sync.OnceFunc(func() { close(thawed) })
					defer thaw()
					var isFrozen, isControlOpen atomic.Bool
					freezeAtPrefix := func(_ drivetest.Operation, name string) error {
						if strings.HasPrefix(name, "control") && !isControlOpen.Load() {
							return nil // TestSpareTakesTheControlVoteOfADriveThatHungAtTheStart covers that
						}
						if strings.HasPrefix(name, "catalog/db/") || !isFrozen.Load() && !strings.HasPrefix(name, prefix) {
							return nil // Pebble performs its I/O with a mutex held, which would stop the simulated clock
						}
						isFrozen.Store(true)
						<-thawed
						return result
					}
					c.CrashServers(s)
					s.Drives = append(s.Drives, drivetest.NewFS())
					if prefix != "" {
						s.Drives[0].SetFaultHook(freezeAtPrefix)
					}
					c.StartServers(s)
					time.Sleep(time.Second)
					isControlOpen.Store(true)
					if prefix == "" {
						c.WaitUntilHealthy()
						s.Drives[0].SetFaultHook(freezeAtPrefix)
						c.PutObjects(5, 1<<20)
					}
					c.WaitForProblem(fault.DriveHung)
					time.Sleep(time.Minute)
					c.RequireApplied(control.Request{Kind: control.KindDriveReplace, Name: "node-1:/d1"})
					c.WaitUntil("the set is healthy", func() bool { return c.GetStatus().Sets[0].State == control.Healthy })
					spareReplica := s.GetServices().CatalogServer.GetSet(1)
					require.NotNil(t, spareReplica)

					thaw()
					time.Sleep(time.Minute)
					require.Same(t, spareReplica, s.GetServices().CatalogServer.GetSet(1))
					require.Equal(t, control.Healthy, c.GetStatus().Sets[0].State)
					c.PutObjects(5, 1<<20)
					requireSpareServes(c)
				})
			})
		}
	}
}

func TestSpareTakesTheControlVoteOfADriveThatHungAtTheStart(t *testing.T) {
	for _, result := range []error{nil, syscall.EIO} {
		nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			c.PutObjects(5, 1<<20)
			s, thawed := c.Servers[0], make(chan struct{})
			thaw := sync.OnceFunc(func() { close(thawed) })
			defer thaw()
			var isFrozen atomic.Bool
			c.CrashServers(s)
			s.Drives = append(s.Drives, drivetest.NewFS())
			s.Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
				if strings.HasPrefix(name, "catalog/db/") || !isFrozen.Load() && name != "control/voter/state" {
					return nil
				}
				isFrozen.Store(true)
				<-thawed
				return result
			})
			c.StartServers(s)
			c.WaitForProblem(fault.DriveHung)
			time.Sleep(time.Minute)
			c.RequireApplied(control.Request{Kind: control.KindDriveReplace, Name: "node-1:/d1"})
			time.Sleep(2 * time.Minute)
			for _, drive := range c.GetStatus().Drives {
				if drive.Path == "/d2" {
					require.Equal(t, control.HealthUp, drive.State)
				}
			}
			spareReplica := s.GetServices().CatalogServer.GetSet(1)
			require.NotNil(t, spareReplica)

			thaw()
			time.Sleep(time.Minute)
			require.Same(t, spareReplica, s.GetServices().CatalogServer.GetSet(1))
			c.PutObjects(5, 1<<20)
			requireSpareServes(c)
		})
	}
}

func TestSpareReplacesAHungDriveOfItsNodeAfterARestart(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		s := c.Servers[0]
		thaw := replaceHungDrive(c)
		defer thaw()
		c.WaitForProblem(fault.DriveHung)
		require.NotEqual(t, control.Healthy, c.GetStatus().Health)

		time.AfterFunc(time.Second, thaw) // only the crashed node's goroutines still use that filesystem
		c.CrashServers(s)
		defer freezeDrive(s.Drives[0])()
		c.StartServers(s)
		time.Sleep(time.Minute)
		c.CrashServers(c.Servers[1])
		c.GetStatus() // needs the vote on the spare
		c.RequireObjectsReadable()
	})
}
