package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// A 4+2 set keeps its quorum without two voters and the member that has no vote, but not its data.
func TestUnmountedDrivesOfASetWithTooFewShardsAreReplacedOnlyByForce(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(7)
		c.WaitUntilHealthy()
		before := c.GetAgent().GetMap()
		set := before.Sets[1]
		voters := before.GetVoters(set.ID)
		members := slices.DeleteFunc(slices.Clone(set.Members), func(member clustermap.Member) bool {
			return slices.Contains(voters[:4], member)
		})
		for _, member := range members {
			server, path := c.Servers[member.Node-1], before.GetDrive(member.Drive).Path
			c.CrashServers(server)
			server.Drives[path[len(path)-1]-'1'] = drivetest.NewFS()
		}
		for _, member := range members {
			c.StartServers(c.Servers[member.Node-1])
		}
		time.Sleep(time.Minute)
		require.Equal(t, set.Members, c.GetAgent().GetMap().GetSet(set.ID).Members)
		require.Regexp(t, "^mount the original.*drive replace --force", c.WaitForProblem(control.ProblemDriveFailed).Remedy)

		request := control.Request{Kind: control.KindDriveReplace, Name: fmt.Sprint(members[0].Drive)}
		c.RequireRefused(request, "--force")
		request.Force = true
		c.RequireApplied(request)
		c.WaitUntil("the other two drives are adopted", func() bool {
			return !slices.ContainsFunc(c.GetStatus().Drives, func(drive control.DriveStatus) bool {
				return drive.State != control.HealthUp
			})
		})
	})
}

func TestWorkingMemberOfADegradedSetIsReplacedOnlyByForce(t *testing.T) {
	for _, request := range []control.Request{
		{Kind: control.KindDriveReplace, Name: "node-1:/d1"}, {Kind: control.KindNodeReplace, Name: "node-1"},
	} {
		nodetest.RunWithCluster(t, []int{6}, func(_ *testing.T, c *nodetest.Cluster) {
			for _, s := range []*nodetest.Server{c.Servers[0], c.Servers[5]} {
				c.CrashServers(s)
				s.Drives = append(s.Drives, drivetest.NewFS())
				c.StartServers(s)
				c.WaitUntilHealthy()
			}
			c.AddServers(1)
			c.Servers[5].Drives[0].FailOperations()
			c.PutObjects(5, 1<<20)
			c.WaitForProblem(control.ProblemDriveFailed)
			time.Sleep(time.Minute)
			c.RequireRefused(request, "set 1 already lacks")
			request.Force = true
			c.RequireApplied(request)
		})
	}
}

// The files of the fenced drive may be the only copy of the writes that the override has lost.
func TestFilesOfAReplacedDriveStayWhileItsSetKeepsExtents(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		fenced, emptied := c.Servers[0], c.Servers[1]
		c.CrashServers(c.Servers...)
		logs := nodetest.ListCatalogFiles(fenced, "/log/")
		catalogDirectory, _, _ := strings.Cut(nodetest.ListCatalogFiles(emptied, "/log/")[0], "/")
		require.NoError(t, emptied.SSD.RemoveAll(catalogDirectory))
		c.StartServers(c.Servers[1:]...)
		time.Sleep(time.Minute)
		require.NoError(t, c.GetGateway().RecoverGroup(1, fenced.Name))
		fenced.Drives[0] = drivetest.NewFS()
		c.StartServers(fenced)
		c.ReleaseDeletionHolds()
		c.WaitUntilHealthy()
		time.Sleep(2 * time.Minute)
		require.Subset(t, nodetest.ListCatalogFiles(fenced, "/log/"), logs)

		require.NoError(t, c.GetGateway().GetServices().Repair.ReleaseRetainedExtentsForKey(t.Context(), 1, nodetest.AccessKey))
		c.WaitUntil("the former replica is deleted", func() bool { return len(nodetest.ListCatalogFiles(fenced, logs[0])) == 0 })
	})
}

func TestEvictionOfAHealthyNodeNeedsForce(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(_ *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		request := control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-4", "node-5"}}
		c.RequireRefused(request, "node-4, node-5")
		request.Force = true
		c.RequireApplied(request)
	})
}

func TestControlGroupSurvivesTheRemovalOfAWorkingNodeOfThree(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		for _, request := range []control.Request{
			{Kind: control.KindNodeReplace, Name: name}, {Kind: control.KindNodeEvict, Nodes: []string{name}, Force: true},
		} {
			t.Run(fmt.Sprint(request.Kind, " ", name), func(t *testing.T) {
				nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
					c.WaitUntilHealthy()
					gateway := c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool { return s.Name != name })]
					c.AddServers(1)
					request.ID = "removal"
					operation, err := gateway.GetAgent().Execute(t.Context(), request)
					require.NoError(t, err)
					require.Equal(t, control.OperationApplied, operation.State, operation.Message)
					if request.Kind == control.KindNodeReplace {
						require.Len(t, gateway.GetAgent().GetMap().ControlVoters, 3)
					}
					time.Sleep(time.Minute)
					require.NoError(t, gateway.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "second"}))
				})
			})
		}
	}
}

// The second command names the drive that the first adds, so whichever is decided later must see the other's map.
func TestConcurrentDriveReplacementsUseTheCurrentMap(t *testing.T) {
	for range 8 { // either may be first
		nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			s := c.Servers[0]
			c.CrashServers(s)
			s.Drives = append(s.Drives, drivetest.NewFS())
			c.StartServers(s)
			c.WaitUntilHealthy()
			var commands errgroup.Group
			for _, name := range []string{"node-1:/d2", "node-1:/d1"} {
				commands.Go(func() error {
					_, err := c.GetAgent().Execute(t.Context(), control.Request{ID: name, Kind: control.KindDriveReplace, Name: name})
					return err
				})
			}
			require.NoError(t, commands.Wait())
			c.WaitUntilHealthy()
			c.RequireObjectsReadable()
		})
	}
}

func TestReplacementThatCannotHoldTheShardsNeedsForce(t *testing.T) {
	for _, request := range []control.Request{
		{Kind: control.KindDriveReplace, Name: "node-1:/d1"}, {Kind: control.KindNodeReplace, Name: "node-1"},
	} {
		nodetest.RunWithCluster(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
			c.PutObjects(10, 4<<20) // 20 MiB on each drive
			s := c.Servers[0]
			c.CrashServers(s)
			s.Drives = append(s.Drives, drivetest.NewFS())
			c.StartServers(s)
			for _, small := range []*drivetest.FS{s.Drives[1], c.AddServers(1)[0].Drives[0]} {
				small.SetCapacity(16 << 20)
			}
			c.WaitUntilHealthy()
			time.Sleep(time.Minute)
			c.RequireRefused(request, "has 16 MiB, and each drive of set 1 holds at least 20 MiB")
			request.Force = true
			c.RequireApplied(request)
		})
	}
}

func TestReplacementNeedsRoomForTheDriveReserve(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		c.PutObjects(10, 4<<20) // 20 MiB on each drive
		c.AddServers(1)[0].Drives[0].SetCapacity(24 << 20)
		time.Sleep(time.Minute)
		c.RequireRefused(control.Request{Kind: control.KindNodeReplace, Name: "node-1"}, "reserve of 6.0 MiB")
	})
}
