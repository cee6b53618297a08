package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/repair"
)

func (f *fixture) getStatusAfter(delay time.Duration) repair.Status {
	time.Sleep(delay)
	status, err := f.operator.GetStatus(f.t.Context(), testSet)
	require.NoError(f.t, err)
	return status
}

// attachFullDrive gives a node an empty drive that has no room for a rebuild.
func (f *fixture) attachFullDrive(id clustermap.NodeID) *drivetest.FS {
	disk := drivetest.NewFS()
	disk.SetCapacity(100_000)
	require.NoError(f.t, f.Nodes[id].ExtentServer.AttachDrive(testSet, disk))
	return disk
}

func TestNewLeaderFindsAnUnrecoverableExtentAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key", 1, 2<<20)
		require.True(t, f.Nodes[1].FS.FlipBit(f.Nodes[1].FS.ListFiles(shardsDirectory)[0], 0))
		require.NoError(t, f.Nodes[2].ExtentServer.AttachDrive(testSet, drivetest.NewFS()))
		require.Len(t, f.getStatusAfter(10*time.Second).UnrecoverableExtents, 1)
		f.restartRepair()
		require.Len(t, f.getStatusAfter(10*time.Second).UnrecoverableExtents, 1)
	})
}

func TestDriveEmptiedBetweenAnUploadAndItsCommitIsIncomplete(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		body := f.writeUncommitted(false)
		disk := f.attachFullDrive(2)
		require.Equal(t, []int{1}, f.getStatusAfter(8*time.Second).IncompleteMembers)
		require.NoError(t, f.commitBody(body))
		require.Equal(t, []int{1}, f.getStatusAfter(0).IncompleteMembers)
		disk.SetCapacity(1 << 40)
		require.Empty(t, f.getStatusAfter(5*time.Second).IncompleteMembers)
		require.Len(t, disk.ListFiles(shardsDirectory), 1)
	})
}

func TestDriveThatLostTheShardOfAnOpenExtentIsIncomplete(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second) // The first inventory ends.
		data := f.generateData(700_000)
		location, err := f.Nodes[1].Packer.Append(
			t.Context(),
			testSet,
			extent.Body{Slot: f.View.GetMap().HashSlot(testBucket, "key"), Data: data},
		)
		require.NoError(t, err)
		f.putObject("key", data, catalog.Body{Set: testSet, Location: location})
		f.attachFullDrive(2)
		for range 20 {
			require.Equal(t, []int{1}, f.getStatusAfter(500*time.Millisecond).IncompleteMembers)
		}
	})
}

func TestFailingRepairIsRetriedWithBackoff(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key", 1, 1<<20)
		f.attachFullDrive(2)
		time.Sleep(130 * time.Second)
		path, reads := f.Nodes[1].FS.ListFiles(shardsDirectory)[0], make(chan struct{}, 1000)
		f.Nodes[1].FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationRead && name == path {
				reads <- struct{}{}
			}
			return nil
		})
		require.Equal(t, 1, f.getStatusAfter(200*time.Second).PendingExtents)
		require.NotEmpty(t, reads)
		require.LessOrEqual(t, len(reads), 2)
	})
}

func TestDriveStaysIncompleteUntilAllOfItsShardsAreRebuilt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const extentCount = 12
		for index := range extentCount {
			f.putObjects(fmt.Sprint(index, "-"), 1, 1<<20)
		}
		disk := f.attachFullDrive(2)
		require.Equal(t, []int{1}, f.getStatusAfter(settleTime).IncompleteMembers)
		require.Equal(t, extentCount, f.getStatusAfter(750*time.Millisecond).PendingExtents)
		disk.SetCapacity(1 << 40)
		require.Eventually(
			t,
			func() bool { return len(f.getStatusAfter(0).IncompleteMembers) == 0 },
			2*settleTime,
			100*time.Millisecond,
		)
		require.Len(t, disk.ListFiles(shardsDirectory), extentCount)
	})
}

func TestShardThatAnOnlineDriveNeverReceivedIsRebuiltSoon(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second) // The first inventory ends.
		// These delay the full inventory by 100 s.
		layout := extent.Layout{DataShards: 2, ParityShards: 1, CellBytes: 4088, Members: []uint8{0, 1, 2}}
		var open []record.ExtentID
		for range 2000 {
			id, err := f.Gateway.Client.OpenExtent(t.Context(), testSet, layout)
			require.NoError(t, err)
			open = append(open, id)
		}
		renewFor := func(seconds int) {
			for range seconds / 5 {
				_, err := f.Gateway.Client.RenewExtents(t.Context(), testSet, open)
				require.NoError(t, err)
				time.Sleep(5 * time.Second)
			}
		}
		renewFor(5)
		f.putObjects("key", 1, 2<<20)
		disk := f.Nodes[2].FS
		require.NoError(t, disk.Remove(disk.ListFiles(shardsDirectory)[0]))
		renewFor(35)
		require.Len(t, disk.ListFiles(shardsDirectory), 1)
	})
}

func TestDeletingTheLostVersionEndsTheUnrecoverableState(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key", 20, 200_000)
		for id := clustermap.NodeID(1); id <= catalogtest.SetSize; id++ {
			require.True(t, f.Nodes[id].FS.FlipBit(f.Nodes[id].FS.ListFiles(shardsDirectory)[0], 0))
		}
		require.Len(t, f.runScrub().UnrecoverableExtents, 1)
		f.deleteObjects("key", 1)
		f.requireHealth()
	})
}

// A writer leaves its extents in this state when a member goes down.
func TestReadOfAJournaledTailLeavesTheDrivesComplete(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second) // The first inventory ends.
		data := f.generateData(20_000)
		body := extent.Body{Slot: f.View.GetMap().HashSlot(testBucket, "key"), Data: data}
		location, err := f.Nodes[1].Packer.Append(t.Context(), testSet, body)
		require.NoError(t, err)
		f.putObject("key", data, catalog.Body{Set: testSet, Location: location})
		_, err = f.Gateway.Client.CloseExtent(t.Context(), testSet, location[0].Extent, extent.CloseAtReferencedLength)
		require.NoError(t, err)
		f.requireBodies()
		status := f.getStatusAfter(0)
		require.Equal(t, 1, status.PendingExtents)
		require.Empty(t, status.IncompleteMembers)
	})
}

func TestDroppedExtentLeavesTheStatusBeforeItsNextRetry(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key", 1, 1<<20)
		f.attachFullDrive(2)
		require.Equal(t, []int{1}, f.getStatusAfter(160*time.Second).IncompleteMembers) // The retry delay is now 128 s.
		f.deleteObjects("key", 1)
		status := f.getStatusAfter(10 * time.Second)
		require.Zero(t, status.Extents.Count)
		require.Zero(t, status.PendingExtents)
		require.Empty(t, status.IncompleteMembers)
	})
}

func TestReadableBodiesLeaveAnUnrecoverableExtent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const extentCount = 103 // More than a status lists.
		for index := range extentCount {
			f.putObjects(fmt.Sprint(index, "-"), 3, 400_000)
			delete(f.bodies, fmt.Sprint(index, "-0"))
		}
		for id := clustermap.NodeID(1); id <= catalogtest.SetSize; id++ {
			for _, name := range f.Nodes[id].FS.ListFiles(shardsDirectory) {
				require.True(t, f.Nodes[id].FS.FlipBit(name, 0))
			}
		}
		f.runScrub()
		status := f.awaitStatus()
		require.Equal(t, extentCount, status.UnrecoverableCount)
		require.Zero(t, status.UnsalvagedCount)
		require.Equal(t, int64(extentCount*800_000), status.Extents.DeadBytes)
		f.requireBodies()
	})
}
