package control_test

import (
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// listRetainedDirectories returns the kept replicas directly below parent.
func listRetainedDirectories(t *testing.T, filesystem *drivetest.FS, parent string) []string {
	names, err := filesystem.List(parent)
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, ".kept-") })
}

// listReportedKeepers returns the nodes that `status` names for a kept replica, once it is healthy. remedy selects the group.
func listReportedKeepers(c *nodetest.Cluster, remedy string) (names []string) {
	c.WaitUntilHealthy()
	time.Sleep(15 * time.Second)
	for _, problem := range c.GetStatus().ProblemDetails {
		if problem.Kind == fault.ReplicaRetained && strings.Contains(problem.Remedy, remedy) {
			names = append(names, problem.Nodes...)
		}
	}
	return names
}

func releaseExtents(c *nodetest.Cluster, group string) {
	response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"execute",
		[]byte(`{"operation_id":"`+control.NewOperationID()+`","command":"cluster release-extents","name":"`+group+`"}`))
	require.Equal(c.T, http.StatusOK, response.Code, response.Body)
}

// overrideBesideARunningMajority states falsely that two of three nodes are off. They acknowledge writes before and after the override.
func overrideBesideARunningMajority(c *nodetest.Cluster, set clustermap.SetID) (majority []*nodetest.Server) {
	isolated, majority := c.Servers[0], c.Servers[1:]
	isolateServer(c, isolated)
	time.Sleep(10 * time.Second)
	c.PutObjects(3, 100_000)
	require.ErrorContains(c.T, isolated.RecoverGroup(set, "node-2", "node-3"), "--powered-off")
	c.RecoverWithoutMajority(isolated, set, "node-2", "node-3")
	if set != 0 {
		c.PutObjects(2, 100)
		c.PutObjects(1, 70<<20) // It takes extents that the other side has never opened.
	}
	c.Heal()
	time.Sleep(time.Minute)
	return majority
}

func TestCatalogsOfAFencedMajorityThatStillRunsAreKept(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		majority := overrideBesideARunningMajority(c, 1)
		c.ReleaseDeletionHolds()
		require.ElementsMatch(t, []string{"node-2", "node-3"}, listReportedKeepers(c, "release-extents 1"))
		require.Equal(t, http.StatusNotFound, c.GetGateway().SendS3Request(http.MethodGet, "/archive/key-25", nil).Code)
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		time.Sleep(time.Hour) // Repair has had time to delete whatever it would.
		require.Len(t, listReportedKeepers(c, "release-extents 1"), 2)

		// These are the steps of docs/procedures/disaster-recovery.md that bring the writes back.
		c.CrashServers(c.Servers...)
		for _, s := range c.Servers {
			directory, _, _ := strings.Cut(nodetest.ListCatalogFiles(s, "/db/")[0], "/")
			directory, _, _ = strings.Cut(directory, ".")
			require.NoError(t, s.SSD.Rename(directory, "saved"))
			if slices.Contains(majority, s) {
				require.NoError(t, s.SSD.Rename(listRetainedDirectories(t, s.SSD, ".")[0], directory))
			}
			s.SSD.SyncAll()
		}
		c.StartServers(c.Servers...)
		time.Sleep(30 * time.Second)
		require.NoError(t, c.GetGateway().RecoverGroup(1))
		c.ReleaseDeletionHolds()
		require.Empty(t, listReportedKeepers(c, "release-extents 1"))
		c.RequireObjectsReadable()
	})
}

func TestReleaseDeletesTheRetainedCatalogsOfTheNodesThatAreUp(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		majority := overrideBesideARunningMajority(c, 1)
		c.ReleaseDeletionHolds()
		require.Len(t, listReportedKeepers(c, "release-extents 1"), 2)
		releaseExtents(c, "control")
		require.Len(t, listRetainedDirectories(t, majority[0].Drives[0], "."), 1)
		c.CrashServers(majority[1])
		time.Sleep(10 * time.Second)
		releaseExtents(c, "1")
		require.Empty(t, listRetainedDirectories(t, majority[0].Drives[0], "."))
		c.StartServers(majority[1])
		require.Equal(t, []string{majority[1].Name}, listReportedKeepers(c, "release-extents 1"))
		releaseExtents(c, "1")
		require.Empty(t, listReportedKeepers(c, "release-extents 1"))
	})
}

func TestControlReplicasOfAFencedMajorityThatStillRunsAreKept(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		majority := overrideBesideARunningMajority(c, 0)
		require.ElementsMatch(t, []string{"node-2", "node-3"}, listReportedKeepers(c, "release-extents control"))
		kept := listRetainedDirectories(t, majority[0].Drives[0], "control")
		require.NotEmpty(t, majority[0].Drives[0].ListFiles(path.Join("control", kept[0], "log")))
		releaseExtents(c, "control")
		require.Empty(t, listReportedKeepers(c, "release-extents control"))
		require.Empty(t, listRetainedDirectories(t, majority[0].Drives[0], "control"))
	})
}

func TestReplicasThatEndBeforeTheForkAreNotKept(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		voters := c.ListCatalogVoters()
		c.CrashServers(voters[4])
		c.PutObjects(5, 100)
		time.Sleep(time.Second)
		c.CrashServers(c.Servers...)
		c.StartServers(voters[:2]...)
		time.Sleep(15 * time.Second)
		c.RecoverWithoutMajority(voters[0], 1, voters[2].Name, voters[3].Name, voters[4].Name)
		c.StartServers(voters[2:]...)
		c.ReleaseDeletionHolds()
		require.Empty(t, listReportedKeepers(c, "release-extents"))
		for _, s := range c.Servers {
			require.Empty(t, listRetainedDirectories(t, s.SSD, "."))
		}
		c.RequireObjectsReadable()
	})
}

// A quorum of rolled-back voters starts its generation through the log, in which the fenced voter keeps its ID.
func TestOnlyIntactCatalogIsKeptAfterARolledBackQuorumIsOverridden(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(15 * time.Second)
		copies := []*drivetest.FS{c.Servers[0].SSD.CrashClone(nil), c.Servers[1].SSD.CrashClone(nil)}
		c.PutObjects(1, 100)
		time.Sleep(100 * time.Millisecond) // The other two voters may have committed it without node-3.
		c.CrashServers(c.Servers...)
		c.Servers[0].SSD, c.Servers[1].SSD = copies[0], copies[1]
		c.StartServers(c.Servers[:2]...)
		time.Sleep(15 * time.Second)
		require.NoError(t, c.GetGateway().RecoverGroup(1, "node-3"))
		c.StartServers(c.Servers[2])
		c.ReleaseDeletionHolds()
		require.Equal(t, []string{"node-3"}, listReportedKeepers(c, "release-extents 1"))
	})
}
