package control_test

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
)

func TestPiecesOfKeptExtentsLeaveTheWritersCapacityFree(t *testing.T) {
	const ssdBytes, bodyBytes = 256 << 20, 1 << 20
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		c.crashServers(c.servers...)
		oldSSDs, release := map[*server]*drivetest.FS{}, make(chan struct{})
		for _, s := range c.servers {
			directory, _, _ := strings.Cut(listCatalogFiles(s, "/db/")[0], "/")
			require.NoError(t, s.ssd.RemoveAll(directory+"/reserve")) // It was sized for a larger SSD.
			s.ssd.SyncAll()
			oldSSDs[s] = s.ssd.CrashClone(nil)
			s.ssd.SetCapacity(ssdBytes)
			s.drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationSync && strings.Contains(name, "/shards/") {
					<-release
					return syscall.EIO
				}
				return nil
			})
		}
		c.startServers(c.servers...)
		c.requireObjectsReadable()
		stagedCount := 0
		for c.getGateway().sendS3Request(http.MethodPut, fmt.Sprint("/", bucketName, "/lost-", stagedCount),
			make([]byte, bodyBytes)).Code == http.StatusOK {
			stagedCount++
		}
		require.Greater(t, stagedCount, 10)
		close(release)
		c.crashServers(c.servers...)

		// Only the catalogs are rolled back, so the full journals hold extents that they do not know.
		for s, old := range oldSSDs {
			directory, _, _ := strings.Cut(listCatalogFiles(s, "/db/")[0], "/")
			require.NoError(t, s.ssd.RemoveAll(directory))
			source, _ := old.GetPebbleFS(directory)
			target, _ := s.ssd.GetPebbleFS(directory)
			for _, name := range old.ListFiles(directory) {
				require.NoError(t, s.ssd.MkdirAll(target.PathDir(name)))
				require.NoError(t, vfs.CopyAcrossFS(source, name, target, name))
			}
		}
		c.startServers(c.servers...)
		c.waitUntil("the status reports kept extents or demands an override", func() bool {
			if strings.Contains(fmt.Sprint(c.getStatus().ProblemDetails), "cluster recover") {
				require.NoError(t, c.getAgent().ForceRecovery(t.Context(), 1, "operator"))
			}
			return strings.Contains(fmt.Sprint(c.getStatus()), "release-extents")
		})
		time.Sleep(10 * time.Second)
		c.putObjects(stagedCount/2, bodyBytes)
		c.requireObjectsReadable()
	})
}
