package node_test

import (
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// missingDirectory is a catalog-dir that does not exist.
type missingDirectory struct{ *drivetest.FS }

func (missingDirectory) List(string) ([]string, error) { return nil, fs.ErrNotExist }

func TestNodeWithoutItsSSDDoesNotStart(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		s := c.Servers[0]
		restartNode := func(ssd drive.FS, mountPoint string) error {
			c.CrashServers(s)
			if ssd == nil {
				ssd = s.SSD
			}
			return c.StartServerWith(s, func(config *node.Config) { config.CatalogFS, config.CatalogMountPoint = ssd, mountPoint })
		}
		require.NoError(t, restartNode(nil, "/ssd"))
		c.WaitUntil("the replica runs", func() bool {
			return s.GetServices() != nil && s.GetServices().CatalogServer.GetSet(1) != nil
		})
		require.ErrorContains(t, restartNode(drivetest.NewFS(), "/"), "/ssd is not mounted")
		require.ErrorContains(t, restartNode(missingDirectory{drivetest.NewFS()}, "/ssd"), "does not exist")
		require.NoError(t, restartNode(drivetest.NewFS(), "/ssd"), "a new SSD")
		c.WaitUntilHealthy()
	})
}
