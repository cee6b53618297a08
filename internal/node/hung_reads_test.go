package node_test

import (
	"cmp"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// blockReads blocks the reads of the files whose names contain infix. Writes and syncs succeed.
func blockReads(filesystem *drivetest.FS, infix string) (unblock func()) {
	unblocked := make(chan struct{})
	filesystem.SetFaultHook(func(operation drivetest.Operation, name string) error {
		if operation == drivetest.OperationRead && strings.Contains(name, infix) {
			<-unblocked
		}
		return nil
	})
	return sync.OnceFunc(func() { close(unblocked) })
}

func checkLeaderWithHungTableReads(t *testing.T, c *nodetest.Cluster) {
	c.WaitUntilHealthy()
	leader := c.ListCatalogVoters()[0]
	set := leader.GetServices().CatalogServer.GetSet(1)
	require.True(t, set.Group().IsLeader())
	require.NoError(t, set.GetTestHooks().FlushStore())
	unblock := blockReads(cmp.Or(leader.SSD, leader.Drives[0]), ".sst")
	defer unblock()
	listVersions := func() int {
		return c.GetGateway().SendS3Request(http.MethodGet, "/"+nodetest.BucketName+"?versions", nil).Code
	}
	require.Equal(t, http.StatusOK, listVersions())
	require.Contains(t, c.WaitForProblem(fault.DriveHung).Cause, leader.Name)
	require.Equal(t, http.StatusOK, listVersions())
	unblock()
	c.WaitUntilHealthy()
	c.RequireObjectsReadable()
}

func TestLeaderWhoseTableReadsHangIsReplaced(t *testing.T) {
	t.Run("catalog-dir", func(t *testing.T) { nodetest.RunWithSSDs(t, []int{3}, checkLeaderWithHungTableReads) })
	t.Run("drive", func(t *testing.T) { nodetest.RunWithCluster(t, []int{3}, checkLeaderWithHungTableReads) })
}
