package control_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// waitForJournalRelease gives repair its time, and makes the removal of journal files durable.
func waitForJournalRelease(c *nodetest.Cluster) {
	time.Sleep(2 * time.Minute)
	for _, s := range c.Servers {
		s.SSD.SyncAll()
	}
}

func TestSetWritesNoBodyToRestoredDrivesWhileTheControlGroupIsRolledBack(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		swapDrives := copyDrives(c)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/later", nil).Code)
		c.PutObjects(10, 50_000)
		swapDrives()
		c.WaitForProblem(fault.ControlRolledBack)
		waitForJournalRelease(c)
		c.RequireObjectsReadable()
		response := c.GetGateway().SendS3Request(http.MethodPut, largePath, make([]byte, 50_000))
		swapDrives()
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
	})
}

func TestBodiesStayOnTheDrivesThatRanLastAndStatusNamesThose(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		swapDrives := copyDrives(c)
		c.Objects[largePath] = bytes.Repeat([]byte{1}, 50_000)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, largePath, c.Objects[largePath]).Code)
		swapDrives() // The copies have the originals' last mark, so nothing reveals them.
		waitForJournalRelease(c)
		c.RequireObjectsReadable()

		swapDrives()
		startTime := time.Now().UTC().Format("2006-01-02T15:04")
		waitForJournalRelease(c)
		require.Equal(t, http.StatusInternalServerError, c.GetGateway().SendS3Request(http.MethodGet, largePath, nil).Code)
		remedy := c.WaitForProblem(fault.ExtentsRetained).Remedy
		require.Contains(t, remedy, "Keep both")
		require.Contains(t, remedy, "those that ran last, which were mounted at node-1:/d1, node-2:/d1, node-3:/d1 before the start at "+startTime)
		require.NotContains(t, fmt.Sprint(c.GetStatus().ProblemDetails), "bring back the set's original drives")

		swapDrives()
		waitForJournalRelease(c)
		c.RequireObjectsReadable()
	})
}

func TestIntactSetWhoseLeaderHasAStaleViewWritesWithoutTheControlGroup(t *testing.T) {
	for staleIndex := range 3 { // one of them is the preferred leader
		nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
			c.RequireApplied(startRebalance)
			c.RequireRunCompletes()
			pool, path := c.Servers[5:], listPathsOwnedBy(c, 2, 1)[0]
			c.CrashServers(pool[staleIndex])
			time.Sleep(20 * time.Second)
			require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/later", nil).Code)
			time.Sleep(20 * time.Second)
			gateway := c.GetGateway()
			c.CrashServers(c.Servers...)
			c.StartServers(pool...)
			time.Sleep(30 * time.Second)
			resumeSet(c, 2)
			require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, path, make([]byte, 100_000)).Code)
		})
	}
}

func TestSetThatHasSeenTheRestoreWritesNoBodyAfterTheControlGroupStops(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		path, swapDrives := listPathsOwnedBy(c, 2, 1)[0], copyDrives(c)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/later", nil).Code)
		swapDrives()
		c.WaitForProblem(fault.ControlRolledBack)
		for _, s := range c.Servers[5:] { // afterwards, no running replica of set 2 has had a cold start
			c.CrashServers(s)
			c.StartServers(s)
			time.Sleep(time.Minute)
		}
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodPut, path, make([]byte, 50_000)).Code)
		c.CrashServers(c.Servers[:5]...)
		time.Sleep(20 * time.Second)
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodPut, path, make([]byte, 50_000)).Code)
	})
}

func TestOriginalDrivesRegainTheStagedBodiesAfterTheSetHasRunFromOlderCopies(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		nodetest.RunWithSSDs(t, []int{nodeCount}, func(t *testing.T, c *nodetest.Cluster) {
			swapDrives := copyDrives(c)
			var versionIDs []string
			for index := range 5 {
				c.Objects[largePath] = bytes.Repeat([]byte{byte(index)}, 200_000)
				response := c.GetGateway().SendS3Request(http.MethodPut, largePath, c.Objects[largePath])
				require.Equal(t, http.StatusOK, response.Code)
				versionIDs = append(versionIDs, response.Result().Header.Get("X-Amz-Version-Id"))
			}
			time.Sleep(2 * time.Second) // The drives' commit marks advance.
			swapDrives()
			require.Contains(t, fmt.Sprint(c.WaitForProblem(fault.ExtentsRetained)), "original drives")
			for _, id := range versionIDs[:4] { // Compaction would move the fifth to the copies.
				require.Equal(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, largePath+"?versionId="+id, nil).Code)
			}
			waitForJournalRelease(c)
			c.RequireObjectsReadable()
			swapDrives()
			waitForJournalRelease(c)
			c.RequireObjectsReadable()
			require.NoError(t, c.GetGateway().GetServices().Repair.ReleaseRetainedExtentsForKey(t.Context(), 1, nodetest.AccessKey))
			waitForJournalRelease(c)
			c.PutObjects(5, 50_000)
			leader := c.ListCatalogVoters()[0]
			c.CrashServers(leader)
			time.Sleep(10 * time.Second)
			c.StartServers(leader)
			time.Sleep(time.Minute)
			require.NotContains(t, fmt.Sprint(c.GetStatus().ProblemDetails), "release-extents")
			c.CrashServers(c.Servers...)
			c.StartServers(c.Servers...)
			c.WaitUntilHealthy()
			c.RequireObjectsReadable()
		})
	}
}

func TestColdStartWithOneRestoredDriveKeepsNoExtents(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers {
			time.Sleep(time.Minute)
			backup := s.Drives[0].CrashClone(nil)
			c.PutObjects(5, 50_000)
			time.Sleep(2 * time.Second)
			c.CrashServers(c.Servers...)
			s.Drives[0] = backup
			c.StartServers(c.Servers...)
		}
		time.Sleep(time.Minute)
		require.NotContains(t, fmt.Sprint(c.GetStatus().ProblemDetails), "release-extents")
	})
}
