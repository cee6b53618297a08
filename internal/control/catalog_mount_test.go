package control_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node"
)

// missingDirectory is a catalog-dir that does not exist.
type missingDirectory struct{ *drivetest.FS }

func (missingDirectory) List(string) ([]string, error) { return nil, fs.ErrNotExist }

func TestNodeWithoutItsSSDDoesNotStart(t *testing.T) {
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		s := c.servers[0]
		restartNode := func(ssd drive.FS, mountPoint string) (err error) {
			c.crashServers(s)
			if ssd == nil {
				ssd = s.ssd
			}
			s.Node, err = node.Start(node.Config{
				Name: s.name, Network: c.NewHost(s.address), Join: listAddresses(c.servers),
				CatalogFS: ssd, CatalogMountPoint: mountPoint, Drives: []node.DriveConfig{{Path: "/d1", FS: s.drives[0]}},
			})
			return err
		}
		require.NoError(t, restartNode(nil, "/ssd"))
		c.waitUntil("the replica runs", func() bool {
			return s.GetServices() != nil && s.GetServices().CatalogServer.GetSet(1) != nil
		})
		require.ErrorContains(t, restartNode(drivetest.NewFS(), "/"), "/ssd is not mounted")
		require.ErrorContains(t, restartNode(missingDirectory{drivetest.NewFS()}, "/ssd"), "does not exist")
		require.NoError(t, restartNode(drivetest.NewFS(), "/ssd"), "a new SSD")
		c.waitUntilHealthy()
	})
}
