package repair

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

func newTestDescriptor(id record.ExtentID, members ...uint8) extent.Descriptor {
	layout := extent.Layout{DataShards: len(members) - 3, ParityShards: 3, Members: members}
	return extent.Descriptor{ID: id, Layout: layout, Closed: true, Length: 1, LiveBytes: 1}
}

func TestMostEndangeredOfAllExtentsIsRepairedFirst(t *testing.T) {
	const extentCount = 500_000
	queue, emptied, offline := newRepairQueue(), extent.NewMemberSet([]int{0}), extent.NewMemberSet([]int{6})
	for id := range record.ExtentID(extentCount) {
		queue.addDamage(newTestDescriptor(id+1, 0, 1, 2, 3, 4, 5), damage{members: emptied})
	}
	queue.addDamage(newTestDescriptor(extentCount+1, 0, 1, 2, 3, 4, 5, 6), damage{members: emptied})
	queue.addDamage(newTestDescriptor(400_000, 0, 1, 2, 3, 4, 5), damage{members: extent.NewMemberSet([]int{1, 2})})
	require.Equal(t, extentCount+1, queue.summarize(0).pendingCount)
	for index, id := range []record.ExtentID{400_000, extentCount + 1, 1, 2} {
		attempt, isFound := queue.startNext(offline, math.MaxInt)
		require.True(t, isFound)
		require.Equal(t, id, attempt.id)
		require.Equal(
			t,
			[]admission.Class{admission.ClassCriticalRepair, admission.ClassUrgentRepair, admission.ClassRepair}[min(index, 2)],
			attempt.getClass(offline),
		)
	}
}

func TestExtentThatLacksOnlyOfflineShardsWaitsForThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, offline := newRepairQueue(), extent.NewMemberSet([]int{5})
		queue.addDamage(newTestDescriptor(1, 0, 1, 2, 3, 4, 5), damage{members: extent.NewMemberSet([]int{0})})
		attempt, _ := queue.startNext(offline, math.MaxInt)
		attempt.members = offline
		queue.finishRepair(attempt, extent.ErrUnavailable)
		time.Sleep(2 * maxRetryDelay)
		queue.retryAll(offline)
		_, isFound := queue.startNext(offline, math.MaxInt)
		require.False(t, isFound)
		require.Equal(t, offline, queue.summarize(offline).incomplete)
		_, isFound = queue.startNext(0, math.MaxInt)
		require.True(t, isFound)
	})
}

// With an old map, a node would repair a drive that has been replaced, and report its successor as complete.
func TestNodeWithAnOlderMapRefusesARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := catalogtest.NewCluster(t, 1)
		leader, emptied := cluster.WaitForLeader(1), drivetest.NewFS()
		writer := leader.Extents.NewWriter(t.Context(), 1, catalogtest.GetAllSlots(), 0)
		_, err := writer.Write(make([]byte, 5<<20))
		require.NoError(t, err)
		location, err := writer.Finish()
		require.NoError(t, err)
		writer.Close()
		time.Sleep(time.Second)
		descriptor, _, err := findExtent(leader.Set, location[0].Extent)
		require.NoError(t, err)
		require.NoError(t, cluster.Nodes[2].ExtentServer.AttachDrive(1, emptied))

		service := NewService(Config{Transport: leader.Transport, View: cluster.View, Extents: leader.Extents})
		service.workers.Store(leader.Set.ID(), &setWorker{})
		request := repairRequest{
			Set:      1,
			Tasks:    []extent.RepairTask{{Extent: descriptor}},
			MapEpoch: cluster.View.GetMap().Epoch + 1,
		}
		_, err = service.handleRepairExtents(t.Context(), leader.ID, request)
		require.ErrorIs(t, err, extent.ErrUnavailable)
		require.Empty(t, emptied.ListFiles("extents/v1/shards"))

		request.MapEpoch--
		replies, err := service.handleRepairExtents(t.Context(), leader.ID, request)
		require.NoError(t, err)
		require.Nil(t, replies[0].Failure)
		require.Len(t, emptied.ListFiles("extents/v1/shards"), 1)
	})
}

func TestTailBecomesStuckAlthoughADriveKeepsReturning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, offline := newRepairQueue(), extent.NewMemberSet([]int{5})
		queue.addDamage(newTestDescriptor(1, 0, 1, 2, 3, 4, 5), damage{members: offline, hasTail: true})
		for minute := range 6 {
			queue.retryAll(0)
			attempt, _ := queue.startNext(offline, math.MaxInt)
			queue.finishRepair(attempt, extent.ErrUnavailable)
			if minute != 4 {
				require.Equal(t, minute > 4, len(queue.summarize(offline).stuckTails) == 1, "after %d minutes", minute)
			}
			time.Sleep(time.Minute)
		}
	})
}
