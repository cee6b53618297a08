package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func checkNode(c *nodetest.Cluster, stopped *nodetest.Server) (check admin.NodeCheck) {
	response := c.GetLeader().SendS3Request(http.MethodPost, admin.PathPrefix+"v1/check-nodes", fmt.Appendf(nil, `{"nodes":[%q]}`, stopped.Name))
	require.Equal(c.T, http.StatusOK, response.Code, response.Body)
	require.NoError(c.T, json.Unmarshal(response.Body.Bytes(), &check))
	return check
}

// overwriteFiles restores the files of image into a filesystem that is in use, and removes the newer ones.
func overwriteFiles(t *testing.T, filesystem, image *drivetest.FS) {
	names, err := filesystem.List(".")
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, filesystem.ReplaceDirectory(name, image))
	}
}

// slowDownShardWrites keeps a rebuild of the drive pending for the next commands.
func slowDownShardWrites(filesystem *drivetest.FS) {
	filesystem.SetFaultHook(func(operation drivetest.Operation, name string) error {
		if operation == drivetest.OperationSync && strings.HasPrefix(name, format.ShardsDirectory) {
			time.Sleep(3 * time.Second)
		}
		return nil
	})
}

func TestDriveThatLosesFilesUnderItsNodeDoesNotCount(t *testing.T) {
	for name, test := range map[string]struct {
		hasSSDs    bool
		writeDelay time.Duration // after which the bodies have left the journals
		loseFiles  func(t *testing.T, faulty, image *nodetest.Server)
	}{
		"rollback of the drive": {loseFiles: func(t *testing.T, faulty, image *nodetest.Server) {
			overwriteFiles(t, faulty.Drives[0], image.Drives[0])
		}},
		"rollback of the SSD": {hasSSDs: true, loseFiles: func(t *testing.T, faulty, image *nodetest.Server) { overwriteFiles(t, faulty.SSD, image.SSD) }},
		"deleted shards": {writeDelay: 90 * time.Second, loseFiles: func(t *testing.T, faulty, _ *nodetest.Server) {
			for _, name := range faulty.Drives[0].ListFiles(format.ShardsDirectory) {
				require.NoError(t, faulty.Drives[0].Remove(name))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
				c.HasSSDs = test.hasSSDs
				c.CreateCluster(3)
				time.Sleep(10 * time.Second)
				followers := listServersExcept(c, c.GetLeader())
				faulty, stopped := followers[0], followers[1]
				faulty.Drives[0].SyncAll()
				image := &nodetest.Server{Drives: []*drivetest.FS{faulty.Drives[0].CrashClone(nil)}}
				if test.hasSSDs {
					faulty.SSD.SyncAll()
					image.SSD = faulty.SSD.CrashClone(nil)
				}
				c.PutObjects(4, 100_000)
				time.Sleep(test.writeDelay)
				require.Empty(t, checkNode(c, stopped).Reasons)
				test.loseFiles(t, faulty, image)
				slowDownShardWrites(faulty.Drives[0])
				require.False(t, checkNode(c, stopped).Safe)
				c.WaitUntil("the drive has caught up", func() bool { return checkNode(c, stopped).Safe })
				c.CrashServers(stopped)
				c.RequireObjectsReadable()
				require.NoError(t, c.GetAgent().Sync(t.Context()))
			})
		})
	}
}

func TestReplacementNeedsAFreshComparison(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(90 * time.Second)
		c.AddServers(1)
		faulty := c.Servers[2].Drives[0]
		require.NoError(t, faulty.RemoveAll(format.ShardsDirectory))
		faulty.SetCapacity(1) // It cannot be rebuilt.
		c.RequireRefused(control.Request{Kind: control.KindNodeReplace, Name: c.Servers[1].Name}, "would lose access to its data")
	})
}

// No comparison finds damaged frames, and no replacement can rule out that another drive fails during its rebuild.
func TestReplacedDriveIsReadUntilItsRebuildHasEnded(t *testing.T) {
	for _, kind := range []control.OperationKind{control.KindNodeReplace, control.KindDriveReplace} {
		for _, hasSSDs := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, hasSSDs), func(t *testing.T) {
				t.Parallel()
				nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
					c.HasSSDs = hasSSDs
					c.CreateCluster(3)
					replaced, damaged := c.Servers[1], c.Servers[2]
					request := control.Request{Kind: kind, Name: replaced.Name}
					if kind == control.KindNodeReplace {
						c.AddServers(1)
					} else {
						c.CrashServers(replaced)
						replaced.Drives, request.Name = append(replaced.Drives, drivetest.NewFS()), replaced.Name+":/d1"
						c.StartServers(replaced)
					}
					c.PutObjects(3, 1<<20)
					c.WaitUntil("the bodies have left the journals", func() bool {
						require.NoError(t, c.Servers[0].GetServices().Repair.CloseSharedExtents(t.Context(), 1))
						status, err := c.Servers[0].GetServices().Repair.GetStatus(t.Context(), 1)
						return err == nil && status.Extents.Open == 0 && len(status.IncompleteMembers)+status.PendingExtents == 0
					})
					for _, name := range damaged.Drives[0].ListFiles(format.ShardsDirectory) {
						require.True(t, damaged.Drives[0].FlipBit(name, 0))
					}
					c.PutObjects(3, 1<<20) // These are staged.
					c.RequireApplied(request)
					c.RequireObjectsReadable()
					c.WaitUntilHealthy()
					time.Sleep(2 * time.Minute)
					if kind == control.KindNodeReplace {
						c.CrashServers(replaced)
					} else {
						replaced.Drives[0].FailOperations(drivetest.OperationRead)
					}
					c.RequireObjectsReadable()
				})
			})
		}
	}
}

func TestEvictedNodeIsReadAsALastResort(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(3, 1<<20)
		time.Sleep(2 * time.Minute)
		c.RequireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{c.Servers[1].Name}, Force: true})
		for _, name := range c.Servers[2].Drives[0].ListFiles(format.ShardsDirectory) {
			require.True(t, c.Servers[2].Drives[0].FlipBit(name, 0))
		}
		c.RequireObjectsReadable()
	})
}

func TestStagedBodiesAreReadFromAReplacedNode(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		c.AddServers(1)[0].Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
			if strings.HasPrefix(name, format.ShardsDirectory+"/") {
				time.Sleep(5 * time.Second)
			}
			return nil
		})
		c.PutObjects(3, 1<<20)
		c.RequireApplied(control.Request{Kind: control.KindNodeReplace, Name: c.Servers[1].Name})
		for _, name := range c.Servers[2].SSD.ListFiles(".") {
			if content, _ := c.Servers[2].SSD.ReadRawFile(name); strings.HasPrefix(name, "staging-") {
				for offset := 0; offset < len(content); offset += 4096 {
					c.Servers[2].SSD.FlipBit(name, int64(offset)+2048)
				}
			}
		}
		time.Sleep(2 * time.Minute)
		c.RequireObjectsReadable()
	})
}

func TestNodeCheckWaitsForTheRebuildOfTheArchive(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(time.Minute)
		faulty, stopped := c.Servers[1], c.Servers[2]
		c.CrashServers(faulty)
		require.NoError(t, faulty.Drives[0].RemoveAll(archive.Directory))
		faulty.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.HasPrefix(name, archive.Directory+"/") {
				return syscall.ENOSPC
			}
			return nil
		})
		c.StartServers(faulty)
		time.Sleep(30 * time.Second)
		require.False(t, checkNode(c, stopped).Safe)
		faulty.Drives[0].SetFaultHook(nil)
		c.WaitUntil("the archive is rebuilt", func() bool { return checkNode(c, stopped).Safe })
	})
}

func TestNodeCheckDoesNotCountAFollowerThatLags(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		leader := c.ListCatalogVoters()[0]
		followers := listServersExcept(c, leader)
		slow, stopped := followers[0], listServersExcept(c, leader, followers[0])[0]
		slow.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationSync && strings.HasPrefix(name, "catalog/log") {
				time.Sleep(6 * time.Second) // It has received the entries, so it sees no lag of its own.
			}
			return nil
		})
		require.Equal(t, http.StatusNoContent, leader.SendS3Request(http.MethodDelete, "/archive/key-0", nil).Code)
		time.Sleep(3 * time.Second)
		require.False(t, checkNode(c, stopped).Safe)
	})
}

func TestNodeCheckDoesNotCountANodeThatIsShuttingDown(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		followers := listServersExcept(c, c.GetLeader())
		followers[0].Resign(t.Context())
		time.Sleep(5 * time.Second)
		require.False(t, checkNode(c, followers[1]).Safe)
		require.True(t, checkNode(c, followers[0]).Safe)
	})
}

func TestNodeCheckTestsTheLinksBetweenTheSurvivors(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		leader := c.GetLeader()
		followers := listServersExcept(c, leader)
		cutLink(c, followers[0], followers[1])
		require.Contains(t, fmt.Sprint(checkNode(c, leader).Reasons), "cannot open a connection")
	})
}

func TestVoterThatCannotDialDoesNotCount(t *testing.T) {
	nodetest.RunWithCluster(t, []int{4}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		others := listServersExcept(c, c.GetLeader(), c.ListCatalogVoters()[0])
		c.BlockDials(others[0].Address)
		require.False(t, checkNode(c, others[1]).Safe)
		time.Sleep(5 * time.Second)
		status := c.GetStatus()
		require.Equal(t, control.Degraded, status.Health)
		require.Zero(t, status.Sets[0].FailuresTolerated+status.ControlFailuresTolerated)
		c.Heal()
		c.WaitUntilHealthy()
	})
}

func TestNodeThatCannotDialHoldsUpNoRetirement(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 7}, func(_ *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		c.RequireApplied(control.Request{Kind: control.KindPause})
		c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		time.Sleep(10 * time.Second)
		for _, s := range listServersExcept(c, slices.Concat(c.ListControlVoters(), c.Servers[:4], c.Servers[9:])...)[:1] {
			c.BlockDials(s.Address)
		}
		c.ExecuteCommand(control.Request{Kind: control.KindResume})
		c.WaitUntil("the pool is retired", func() bool { return c.GetStatus().Run.SafeToPowerOff })
	})
}

func TestControlVoterWithAFailedDriveIsNotCounted(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		require.Equal(t, 2, c.GetStatus().ControlFailuresTolerated)
		listServersExcept(c, c.GetLeader())[0].Drives[0].FailOperations(drivetest.OperationSync)
		c.PutObjects(1, 100)
		c.WaitForProblem(control.ProblemDriveFailed)
		require.Equal(t, 1, c.GetStatus().ControlFailuresTolerated)
	})
}

func TestRefusedWritesAreCritical(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.Servers[0].GetFaults().SetReport(fault.Report{Kind: fault.WritesRefused})
		require.Equal(t, control.SeverityCritical, c.WaitForProblem(fault.WritesRefused).Severity)
	})
}

func TestStalledDriveDoesNotAnswerForItsSuccessor(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{7}, func(t *testing.T, c *nodetest.Cluster) {
		replaced := listServersExcept(c, c.ListCatalogVoters()...)[0]
		c.CrashServers(replaced)
		replaced.Drives = append(replaced.Drives, drivetest.NewFS())
		c.StartServers(replaced)
		c.PutObjects(3, 1<<20)
		time.Sleep(time.Minute)
		c.WaitUntilHealthy()
		slowDownShardWrites(replaced.Drives[1])
		var isStalled atomic.Bool
		replaced.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationSync && strings.HasPrefix(name, archive.Directory+"/") && !isStalled.Swap(true) {
				time.Sleep(7 * time.Second)
			}
			return nil
		})
		for deadline := time.Now().Add(10 * time.Minute); !isStalled.Load(); time.Sleep(200 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "no block of the archive was written")
			c.PutObjects(1, 100)
		}
		c.RequireApplied(control.Request{Kind: control.KindDriveReplace, Name: replaced.Name + ":/d1"})
		time.Sleep(time.Second)
		status, err := c.GetAgent().GetCurrentStatus(t.Context())
		require.NoError(t, err)
		require.NotEqual(t, control.Healthy, status.Sets[0].State)
		shards, err := replaced.GetServices().Repair.GetStatus(t.Context(), 1)
		require.NoError(t, err)
		require.Len(t, shards.IncompleteMembers, 1)
		c.WaitUntilHealthy()
	})
}

func TestWorkingDriveIsKeptUntilReadableBodiesHaveLeftADamagedStripe(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.AddServers(1)
		c.PutObjects(1, 4<<20)
		time.Sleep(2 * time.Minute)
		for _, server := range c.Servers[:3] {
			for _, name := range server.Drives[0].ListFiles(format.ShardsDirectory) {
				require.True(t, server.Drives[0].FlipBit(name, 0))
			}
		}
		repairs := c.Servers[0].GetServices().Repair
		require.NoError(t, repairs.StartScrub(t.Context(), 1))
		c.WaitUntil("the extent is unrecoverable", func() bool {
			status, err := repairs.GetStatus(t.Context(), 1)
			return err == nil && status.UnrecoverableCount > 0
		})
		request := control.Request{Kind: control.KindNodeReplace, Name: c.Servers[1].Name}
		c.RequireRefused(request, "has copied the readable versions")
		time.Sleep(time.Minute)
		c.RequireApplied(request)
	})
}
