package repair_test

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

func getShardPath(id record.ExtentID) string {
	return fmt.Sprintf("%s/%d/%d", shardsDirectory, id/4096, id)
}

func (f *fixture) getExtent(key string) extent.Descriptor {
	version, err := f.Gateway.Client.GetVersion(f.t.Context(), &catalog.GetRequest{Target: newTarget(key)})
	require.NoError(f.t, err)
	descriptor, _, err := f.Gateway.Client.GetExtent(f.t.Context(), testSet, version.Location[0].Extent)
	require.NoError(f.t, err)
	return descriptor
}

// corruptFirstShard returns the node that holds the start of key's extent.
func (f *fixture) corruptFirstShard(key string) clustermap.NodeID {
	descriptor := f.getExtent(key)
	id := clustermap.NodeID(descriptor.Layout.Members[0]) + 1
	require.True(f.t, f.Nodes[id].FS.FlipBit(getShardPath(descriptor.ID), 100))
	return id
}

func (f *fixture) reattachDrive(id clustermap.NodeID, disk *drivetest.FS) {
	f.Nodes[id].FS = disk
	require.NoError(f.t, f.Nodes[id].ExtentServer.AttachDrive(testSet, disk))
}

func TestDamageIsRepairedWhileManyOtherRepairsKeepFailing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 12 {
			f.putObjects(fmt.Sprint(index, "-"), 1, 1<<20)
		}
		f.putObjects("last", 1, 1<<20)
		time.Sleep(5 * time.Second)
		blocked := clustermap.NodeID(f.getExtent("last0").Layout.Members[1]) + 1
		disk := f.Nodes[blocked].FS
		lost := slices.DeleteFunc(
			disk.ListFiles(shardsDirectory),
			func(name string) bool { return name == getShardPath(f.getExtent("last0").ID) },
		)
		for _, name := range lost {
			require.NoError(t, disk.Remove(name))
		}
		disk.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && slices.Contains(lost, name) {
				return syscall.ENOSPC
			}
			return nil
		})
		f.reattachDrive(blocked, disk)
		require.Zero(t, f.getStatusAfter(10*time.Second).RepairedBytes)

		corrupt := f.corruptFirstShard("last0")
		f.requireBodies()
		require.Contains(t, f.getStatusAfter(0).IncompleteMembers, int(corrupt)-1)
		status := f.getStatusAfter(3 * time.Second)
		require.EqualValues(t, 4096, status.RepairedBytes)
		require.Equal(t, []int{int(blocked) - 1}, status.IncompleteMembers)
	})
}

// fillPages stores one object in each of pageCount pages, and waits until all but the last are verified.
func (f *fixture) fillPages(pageCount int) {
	layout := extent.Layout{DataShards: 2, ParityShards: 1, CellBytes: 4088, Members: []uint8{0, 1, 2}}
	for page := range pageCount {
		f.putObjects(fmt.Sprint("page", page, "-"), 1, 1<<20)
		var writers sync.WaitGroup
		for range 256 * min(pageCount-1-page, 1) {
			writers.Go(func() {
				for range 4096 / 256 {
					id, err := f.Gateway.Client.OpenExtent(f.t.Context(), testSet, layout)
					require.NoError(f.t, err)
					_, err = f.Gateway.Client.CloseExtent(f.t.Context(), testSet, id, 0)
					require.NoError(f.t, err)
				}
			})
		}
		writers.Wait()
	}
	time.Sleep(settleTime)
}

// writeOpenExtents opens extents that stay in the table until the test ends.
func (f *fixture) writeOpenExtents(count int) {
	for slot := range clustermap.Slot(count) {
		writer := f.Gateway.Extents.NewWriter(f.t.Context(), testSet, clustermap.SlotRange{First: slot, Last: slot}, 1)
		require.NoError(f.t, writer.ClaimSpace())
		f.t.Cleanup(writer.Close)
	}
}

// blockFirstPage makes every access to the first page's shards wait for release, and counts them.
func blockFirstPage(disk *drivetest.FS) (count *atomic.Int64, release func()) {
	count, released := new(atomic.Int64), make(chan struct{})
	disk.SetFaultHook(func(_ drivetest.Operation, name string) error {
		if strings.HasPrefix(name+"/", path.Dir(getShardPath(1))+"/") {
			count.Add(1)
			<-released
		}
		return nil
	})
	return count, sync.OnceFunc(func() { close(released) })
}

func TestRestartComparesAllPagesAndALeaderChangeOnlyRecentOnes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.fillPages(3)
		count, release := blockFirstPage(f.Nodes[2].FS)
		defer release()
		f.restartRepair()
		require.Empty(t, f.getStatusAfter(time.Second).IncompleteMembers)
		require.Zero(t, count.Load())
		release()

		// A check of the filesystem may have removed any file before a restart.
		disk := f.Nodes[2].FS.CrashClone(nil)
		require.NoError(t, disk.Remove(getShardPath(f.getExtent("page0-0").ID)))
		count, release = blockFirstPage(disk)
		defer release()
		f.reattachDrive(2, disk)
		require.Equal(t, []int{1}, f.getStatusAfter(3*time.Second).IncompleteMembers)
		require.EqualValues(t, 1, count.Load())
		release()
		require.Empty(t, f.getStatusAfter(3*time.Second).IncompleteMembers)
		require.Len(t, disk.ListFiles(shardsDirectory), 3)
	})
}

// requireTruncatedShardIsRebuilt restarts node 2's drive with an empty shard file of key's extent.
func (f *fixture) requireTruncatedShardIsRebuilt(key string) {
	disk := f.Nodes[2].FS.CrashClone(nil)
	file, err := disk.Open(getShardPath(f.getExtent(key).ID), 0)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Truncate(0))
	f.reattachDrive(2, disk)
	isComplete := len(f.awaitStatus().IncompleteMembers) == 0
	size, err := file.Size()
	require.NoError(f.t, err)
	require.False(f.t, isComplete && size == 0, "the drive counts as complete with an empty shard file")
	require.Empty(f.t, f.getStatusAfter(10*time.Second).IncompleteMembers)
	size, err = file.Size()
	require.NoError(f.t, errors.Join(err, file.Close()))
	require.Positive(f.t, size)
}

// A cold start and an override skip more than a page of IDs.
func TestNewestFileIsSizedAlthoughManyLaterIDsAreUnused(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.fillPages(3)
		f.requireTruncatedShardIsRebuilt("page0-0")
	})
}

func TestDriveWithATruncatedOldShardIsRebuiltBeforeItCountsAsComplete(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.fillPages(1)
		f.writeOpenExtents(4096)
		f.requireTruncatedShardIsRebuilt("page0-0")
	})
}

// A restart of the leader's node also changes the leader.
func TestComparisonOfARestartedDriveDelaysNoOtherDrive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.fillPages(3)
		f.stopRepair()
		disk := f.Nodes[1].FS.CrashClone(nil)
		_, release := blockFirstPage(disk)
		defer release()
		f.reattachDrive(1, disk)
		f.restartRepair()
		require.Equal(t, []int{0}, f.getStatusAfter(3*time.Second).IncompleteMembers)
	})
}

func TestVerifiedPagesDoNotHideLostOrDamagedShards(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rolledBack := f.Nodes[2].FS.CrashClone(nil)
		f.fillPages(3)
		rolledBack.SetCapacity(100_000)
		f.reattachDrive(2, rolledBack)
		for range 10 {
			require.Equal(t, []int{1}, f.getStatusAfter(time.Second).IncompleteMembers)
		}
		rolledBack.SetCapacity(1 << 40)
		require.Empty(t, f.awaitStatus().IncompleteMembers)
		time.Sleep(settleTime)

		// No leader hears of this damage before its drive loses power.
		f.stopRepair()
		corrupt := f.corruptFirstShard("page0-0")
		f.requireBodies()
		time.Sleep(time.Millisecond)
		f.reattachDrive(corrupt, f.Nodes[corrupt].FS.CrashClone(nil))
		f.restartRepair()
		require.EqualValues(t, 4096, f.getStatusAfter(3*time.Second).RepairedBytes)
		f.requireHealth()
	})
}

func TestLeaderChangeLeavesOpenExtentsOpen(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second) // The first inventory ends.
		data := f.generateData(1024)
		f.putObject("key", data, catalog.Body{Data: data})
		f.restartRepair()
		status := f.getStatusAfter(6 * time.Second)
		require.Empty(t, status.IncompleteMembers)
		require.Equal(t, 1, status.Extents.Open)
	})
}
