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

		actual, err := f.Gateway.Extents.ReadBody(t.Context(), testSet, lateLocation)
		require.NoError(t, err)
		require.True(t, bytes.Equal(late, actual), "the acknowledged body differs")
	})
}

// interruptUpload stores a body without a record in an extent of its own, and then cuts the power of all nodes.
func (f *fixture) interruptUpload() (body []byte, location record.Location) {
	f.awaitStatus()
	body = f.generateData(300_000)
	location, err := f.Nodes[1].Packer.Append(f.t.Context(), testSet, extent.Body{Data: body})
	require.NoError(f.t, err)
	f.stopRepair()
	disks := map[clustermap.NodeID]*drivetest.FS{}
	for id := clustermap.NodeID(1); id <= 3; id++ {
		disks[id] = f.CrashNode(id)
	}
	for id, disk := range disks {
		f.StartNode(id, disk)
	}
	time.Sleep(settleTime)
	f.startRepair()
	time.Sleep(5 * time.Minute)
	return body, location
}

// countStoredBytes counts shard files and staged pieces.
func (f *fixture) countStoredBytes() (total int64) {
	for id := clustermap.NodeID(1); id <= 3; id++ {
		total += f.Nodes[id].ExtentServer.GetStagedBytes()
		for _, name := range f.Nodes[id].FS.ListFiles(shardsDirectory) {
			file, err := f.Nodes[id].FS.Open(name, 0)
			require.NoError(f.t, err)
			size, err := file.Size()
			require.NoError(f.t, errors.Join(err, file.Close()))
			total += size
		}
	}
	return total
}

func TestQuarantineKeepsAnInterruptedUploadUntilItEnds(t *testing.T) {
	setClock := func(f *fixture, offset time.Duration) {
		f.clockOffset.Store(int64(offset))
		time.Sleep(time.Minute)
	}
	for name, endQuarantine := range map[string]func(*fixture){
		"after seven days": func(f *fixture) { setClock(f, 7*24*time.Hour) },
		"by a release":     (*fixture).releaseRetainedExtents,
		"on a full drive":  func(f *fixture) { f.Nodes[2].FS.SetCapacity(1 << 20) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				body, _ := f.interruptUpload()
				setClock(f, 7*24*time.Hour-time.Hour)
				f.restartRepair()
				time.Sleep(settleTime)
				status := f.awaitStatus()
				require.Zero(t, status.Extents.Count+status.PendingExtents)
				require.False(t, status.HasRetainedExtents, "no operator has to act")
				require.Greater(t, f.countStoredBytes(), int64(len(body)))
				endQuarantine(f)
				time.Sleep(time.Minute)
				require.Zero(t, f.countStoredBytes())
			})
		})
	}
}

func TestFormatVersion4LogsNoQuarantine(t *testing.T) {
	runWithFixtureAtFormat(t, clustermap.FormatVersion4, func(t *testing.T, f *fixture) {
		f.interruptUpload()
		require.Zero(t, f.WaitForLeader(testSet).Set.GetRetainedExtents())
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
