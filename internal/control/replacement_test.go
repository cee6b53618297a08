package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// A 4+2 set keeps its quorum without two voters and the member that has no vote, but not its data.
func TestUnmountedDrivesOfASetWithTooFewShardsAreReplacedOnlyByForce(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, c *testCluster) {
		c.driveCount = 2
		c.createCluster(6)
		c.waitUntilHealthy()
		before := c.getAgent().GetMap()
		set := before.Sets[1]
		voters := before.GetVoters(set.ID)
		members := slices.DeleteFunc(slices.Clone(set.Members), func(member clustermap.Member) bool {
			return slices.Contains(voters[:3], member)
		})
		for _, member := range members {
			server, path := c.servers[member.Node-1], before.GetDrive(member.Drive).Path
			c.crashServers(server)
			server.drives[path[len(path)-1]-'1'] = drivetest.NewFS()
		}
		for _, member := range members {
			c.startServers(c.servers[member.Node-1])
		}
		time.Sleep(time.Minute)
		require.Equal(t, set.Members, c.getAgent().GetMap().GetSet(set.ID).Members)
		require.Regexp(t, "^mount the original.*drive replace --force", c.waitForProblem(control.ProblemDriveFailed).Remedy)

		request := control.Request{Kind: control.KindDriveReplace, Name: fmt.Sprint(members[0].Drive)}
		c.requireRefused(request, "--force")
		request.Force = true
		c.requireApplied(request)
		c.waitUntil("the other two drives are adopted", func() bool {
			return !slices.ContainsFunc(c.getStatus().Drives, func(drive control.DriveStatus) bool {
				return drive.State != control.HealthUp
			})
		})
	})
}

func TestWorkingMemberOfADegradedSetIsReplacedOnlyByForce(t *testing.T) {
	for _, request := range []control.Request{
		{Kind: control.KindDriveReplace, Name: "node-1:/d1"}, {Kind: control.KindNodeReplace, Name: "node-1"},
	} {
		runWithCluster(t, []int{6}, func(_ *testing.T, c *testCluster) {
			for _, s := range []*server{c.servers[0], c.servers[5]} {
				c.crashServers(s)
				s.drives = append(s.drives, drivetest.NewFS())
				c.startServers(s)
				c.waitUntilHealthy()
			}
			c.addServers(1)
			c.servers[5].drives[0].FailOperations()
			c.putObjects(5, 1<<20)
			c.waitForProblem(control.ProblemDriveFailed)
			time.Sleep(time.Minute)
			c.requireRefused(request, "set 1 already lacks")
			request.Force = true
			c.requireApplied(request)
		})
	}
}

// The files of the fenced drive may be the only copy of the writes that the override has lost.
func TestFilesOfAReplacedDriveStayWhileItsSetKeepsExtents(t *testing.T) {
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		fenced, emptied := c.servers[0], c.servers[1]
		c.crashServers(c.servers...)
		logs := listCatalogFiles(fenced, "/log/")
		catalogDirectory, _, _ := strings.Cut(listCatalogFiles(emptied, "/log/")[0], "/")
		require.NoError(t, emptied.ssd.RemoveAll(catalogDirectory))
		c.startServers(c.servers[1:]...)
		time.Sleep(time.Minute)
		require.NoError(t, c.getAgent().ForceRecovery(t.Context(), 1, accessKey, fenced.name))
		fenced.drives[0] = drivetest.NewFS()
		c.startServers(fenced)
		c.waitUntilHealthy()
		time.Sleep(2 * time.Minute)
		require.Subset(t, listCatalogFiles(fenced, "/log/"), logs)

		require.NoError(t, c.getGateway().GetServices().Repair.ReleaseKeptExtents(t.Context(), 1))
		c.waitUntil("the former replica is deleted", func() bool { return len(listCatalogFiles(fenced, logs[0])) == 0 })
	})
}
