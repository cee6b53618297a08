package repair_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/record"
)

func TestRepairKeepsTheBodiesOfAShortRollback(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		putStagedObject := func(key string, data []byte) record.Location {
			body := extent.Body{Slot: f.View.GetMap().HashSlot(testBucket, "early0"), Data: data}
			location, err := f.Nodes[1].Packer.Append(t.Context(), testSet, body)
			require.NoError(t, err)
			f.putObject(key, data, catalog.Body{Set: testSet, Location: location})
			return location
		}
		f.awaitStatus() // The first inventory would close an extent that is already open.
		earlyLocation := putStagedObject("early0", f.generateData(2000))
		time.Sleep(time.Second)
		copies := map[clustermap.NodeID]*drivetest.FS{}
		for id := clustermap.NodeID(1); id <= 3; id++ {
			copies[id] = f.Nodes[id].FS.CrashClone(nil)
		}
		late := f.generateData(2000)
		lateLocation := putStagedObject("early0", late)
		require.Equal(t, earlyLocation[0].Extent, lateLocation[0].Extent)

		f.stopRepair()
		disks := map[clustermap.NodeID]*drivetest.FS{}
		for id := range copies {
			disks[id] = f.CrashNode(id)
		}
		for id, disk := range disks {
			restoreCatalog(t, disk, copies[id])
			f.StartNode(id, disk)
		}
		time.Sleep(settleTime)
		f.startRepair()
		time.Sleep(settleTime)
		require.Zero(t, f.awaitStatus().PendingExtents)

		actual, violation := f.Gateway.Extents.ReadBody(t.Context(), testSet, lateLocation)
		if violation == nil && !bytes.Equal(late, actual) {
			violation = errors.New("the acknowledged body differs")
		}
		knownissue.ExpectFailure(t, "bug-short-rollback-destroys-bodies.md", violation)
	})
}

// restoreCatalog replaces the catalog on disk with that of source, and leaves the shards and journals.
func restoreCatalog(t *testing.T, disk, source *drivetest.FS) {
	require.NoError(t, disk.RemoveAll("catalog"))
	sourceFS, directory := source.GetPebbleFS("catalog")
	targetFS, _ := disk.GetPebbleFS("catalog")
	_, err := vfs.Clone(sourceFS, targetFS, directory, directory, vfs.CloneSync)
	require.NoError(t, err)
}
