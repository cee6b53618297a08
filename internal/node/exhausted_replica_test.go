package node_test

import (
	"errors"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestReplicaWithoutReserveOrFreeSpaceKeepsItsFilesUntilAnOperatorRemovesThem(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for index := range 1000 {
			key := fmt.Sprintf("/%s/deleted-%d", nodetest.BucketName, index)
			response := c.GetGateway().SendS3Request(http.MethodPut, key, nil)
			require.Equal(t, http.StatusOK, response.Code)
			response = c.GetGateway().SendS3Request(http.MethodDelete, key+"?versionId="+response.Header().Get("X-Amz-Version-Id"), nil)
			require.Equal(t, http.StatusNoContent, response.Code)
		}
		exhausted := c.ListCatalogVoters()[2]
		c.CrashServers(exhausted)
		directory := path.Dir(path.Dir(nodetest.ListCatalogFiles(exhausted, "/log/")[0]))
		require.NoError(t, exhausted.SSD.RemoveAll(directory+"/reserve"))
		usage, err := exhausted.SSD.GetUsage()
		require.NoError(t, err)
		exhausted.SSD.SetCapacity(usage.TotalBytes - usage.AvailableBytes)
		c.StartServers(exhausted)
		c.WaitForProblem(fault.KindCatalogStopped)
		time.Sleep(5 * time.Minute)
		require.NotEmpty(t, nodetest.ListCatalogFiles(exhausted, "/log/"))
		c.RequireObjectsReadable()

		c.CrashServers(exhausted) // A new copy fits into the same capacity.
		require.NoError(t, exhausted.SSD.RemoveAll(directory))
		exhausted.SSD.SetCapacity(usage.TotalBytes - usage.AvailableBytes)
		c.StartServers(exhausted)
		c.WaitUntilHealthy()
	})
}

// A voter lacks room for a snapshot if its SSD is smaller than its peers', or was filled from outside.
// restartVoterWithoutRoomForASnapshot returns a voter that needs a snapshot, which fits only in place of the catalog in directory.
func restartVoterWithoutRoomForASnapshot(c *nodetest.Cluster) (lagging *nodetest.Server, directory string) {
	lagging = c.Servers[2]
	c.CrashServers(lagging)
	writeUntilLogIsTruncated(c)
	directory = path.Dir(path.Dir(nodetest.ListCatalogFiles(lagging, "/log/")[0]))
	var isFormerCatalogRemoved atomic.Bool
	lagging.SSD.SetFaultHook(func(operation drivetest.Operation, name string) error {
		isFormerCatalogRemoved.CompareAndSwap(false, strings.Contains(name, ".removed-"))
		if operation == drivetest.OperationWrite && strings.Contains(name, "/restore/") && !isFormerCatalogRemoved.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	c.StartServers(lagging)
	return lagging, directory
}

func TestKnownIssueVoterWithoutRoomForASnapshotStaysStopped(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		restartVoterWithoutRoomForASnapshot(c)
		time.Sleep(2 * time.Minute)
		var violation error
		for _, problem := range c.GetStatus().ProblemDetails {
			if problem.Kind == fault.KindCatalogStopped {
				violation = errors.New("the replica is still stopped after 2 minutes")
			}
		}
		knownissue.ExpectFailure(t, "bug-snapshot-needs-room-for-two-catalogs.md", violation)
	})
}

func TestVoterWithoutRoomForASnapshotRecoversByTheAdviceOfStatus(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		lagging, directory := restartVoterWithoutRoomForASnapshot(c)
		require.Contains(t, c.WaitForProblem(fault.KindCatalogStopped).Remedy, "move the directory "+directory)

		c.CrashServers(lagging)
		require.NoError(t, lagging.SSD.RemoveAll(directory))
		c.StartServers(lagging)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}
