package rebuild_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
)

// cachingFS serves the buffered reads of one file from an intact copy, as the page cache would.
type cachingFS struct {
	*drivetest.FS
	cache *drivetest.FS
	name  string
}

type cachingFile struct {
	drive.File
	cached drive.File
}

func (f cachingFS) Open(name string, flags drive.OpenFlags) (drive.File, error) {
	file, err := f.FS.Open(name, flags)
	if err != nil || name != f.name || flags&drive.Direct != 0 {
		return file, err
	}
	cached, err := f.cache.Open(name, 0)
	return cachingFile{file, cached}, err
}

func (f cachingFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.cached.ReadAt(destination, offset)
}

func TestRepairReadsPastThePageCache(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		_, err := c.StreamBody(20_000, nil)
		require.NoError(t, err)
		descriptor := c.Registry.ListExtents()[0]
		member := descriptor.Layout.Members[0]
		disk := cachingFS{c.Drives[member], c.Drives[member].CrashClone(nil), format.GetShardPath(descriptor.ID)}
		require.True(t, disk.FlipBit(disk.name, 0))
		require.NoError(t, c.Servers[member].AttachDrive(extenttest.SetID, disk))
		require.EqualValues(t, format.FrameBytes, c.RequireRepair(rebuild.RepairAll))
		c.RequireFullProtection()
	})
}
