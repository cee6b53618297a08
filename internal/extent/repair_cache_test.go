package extent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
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
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		_, err := c.streamBody(20_000, nil)
		require.NoError(t, err)
		descriptor := c.registry.listExtents()[0]
		member := descriptor.Layout.Members[0]
		disk := cachingFS{c.drives[member], c.drives[member].CrashClone(nil), format.GetShardPath(descriptor.ID)}
		require.True(t, disk.FlipBit(disk.name, 0))
		require.NoError(t, c.servers[member].AttachDrive(testSet, disk))
		require.EqualValues(t, format.FrameBytes, c.requireRepair(RepairAll))
		c.requireFullProtection()
	})
}
