package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestPiecesOfRetainedExtentsLeaveTheWritersCapacityFree(t *testing.T) {
	const ssdBytes, bodyBytes = 256 << 20, 1 << 20
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers...)
		oldSSDs, release := map[*nodetest.Server]*drivetest.FS{}, make(chan struct{})
		for _, s := range c.Servers {
			directory, _, _ := strings.Cut(nodetest.ListCatalogFiles(s, "/db/")[0], "/")
			require.NoError(t, s.SSD.RemoveAll(directory+"/reserve")) // It was sized for a larger SSD.
			s.SSD.SyncAll()
			oldSSDs[s] = s.SSD.CrashClone(nil)
			s.SSD.SetCapacity(ssdBytes)
			s.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationSync && strings.Contains(name, "/shards/") {
					<-release
					return syscall.EIO
				}
				return nil
			})
		}
		c.StartServers(c.Servers...)
		c.RequireObjectsReadable()
		stagedCount := 0
		for c.GetGateway().SendS3Request(http.MethodPut, fmt.Sprint("/", nodetest.BucketName, "/lost-", stagedCount),
			make([]byte, bodyBytes)).Code == http.StatusOK {
			stagedCount++
		}
		require.Greater(t, stagedCount, 10)
		close(release)
		c.CrashServers(c.Servers...)

		// Only the catalogs are rolled back, so the full journals hold extents that they do not know.
		for s, old := range oldSSDs {
			directory, _, _ := strings.Cut(nodetest.ListCatalogFiles(s, "/db/")[0], "/")
			require.NoError(t, s.SSD.RemoveAll(directory))
			source, _ := old.GetPebbleFS(directory)
			target, _ := s.SSD.GetPebbleFS(directory)
			for _, name := range old.ListFiles(directory) {
				require.NoError(t, s.SSD.MkdirAll(target.PathDir(name)))
				require.NoError(t, vfs.CopyAcrossFS(source, name, target, name))
			}
		}
		c.StartServers(c.Servers...)
		c.WaitUntil("the status reports kept extents or demands an override", func() bool {
			if strings.Contains(fmt.Sprint(c.GetStatus().ProblemDetails), "cluster recover") {
				require.NoError(t, c.GetGateway().RecoverGroup(1))
			}
			return strings.Contains(fmt.Sprint(c.GetStatus()), "release-extents")
		})
		time.Sleep(10 * time.Second)
		c.PutObjects(stagedCount/2, bodyBytes)
		c.RequireObjectsReadable()
	})
}
