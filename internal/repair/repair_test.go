package repair_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/repair"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	testSet          clustermap.SetID    = 1
	testBucket       clustermap.BucketID = 1
	shardsDirectory                      = "extents/v1/shards"
	journalDirectory                     = "extents/v1/journal"
	// settleTime outlasts idle extents, leases and the compactor's delays.
	settleTime = 70 * time.Second
)

// fixture is one 2+1 set with a repair service on each node.
type fixture struct {
	*catalogtest.Cluster
	t          *testing.T
	operator   *repair.Service
	stopRepair func()
	// restartRepair discards the leader's in-memory state, as a leader change does.
	restartRepair func()
	source        *rand.ChaCha8
	bodies        map[string][]byte
	clockOffset   atomic.Int64 // of the repair services
	isOverloaded  atomic.Bool  // makes compaction yield without a bound
}

func runWithFixture(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixtureAtFormat(t, clustermap.NewestFormatVersion, test)
}

func runWithFixtureAtFormat(t *testing.T, version clustermap.FormatVersion, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			Cluster: catalogtest.NewClusterAtFormat(t, 1, version),
			t:       t,
			source:  rand.NewChaCha8([32]byte{}),
			bodies:  map[string][]byte{},
		}
		f.PutBucket(clustermap.Bucket{ID: testBucket, Name: "bucket"})
		f.operator = f.newService(f.Gateway)
		f.startRepair()
		defer func() { f.stopRepair() }()
		test(t, f)
	})
}

func (f *fixture) newService(node *catalogtest.Node) *repair.Service {
	return repair.NewService(
		repair.Config{Transport: node.Transport, View: f.View, Catalog: node.Client.ExtentClient, Extents: node.Extents,
			Now:             func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) },
			YieldCompaction: f.yieldCompaction,
			Logger:          slog.New(slog.NewTextHandler(f.t.Output(), nil))},
	)
}

func (f *fixture) yieldCompaction(ctx context.Context) (err error) {
	for err == nil && f.isOverloaded.Load() {
		err = wait.Sleep(ctx, time.Second)
	}
	return err
}

func (f *fixture) startRepair() {
	leader := f.WaitForLeader(testSet)
	for _, node := range f.Nodes {
		if service := f.newService(node); node == leader {
			f.runSet(service, leader.Set)
		}
	}
}

func (f *fixture) runSet(service *repair.Service, set *catalogserver.Set) {
	f.stopRepair = f.StartService(service, set)
	f.restartRepair = func() { f.stopRepair(); f.runSet(service, set) }
}

func (f *fixture) getFollower() clustermap.NodeID {
	return f.WaitForLeader(testSet).ID%catalogtest.SetSize + 1
}

// putObjects stores count objects whose bodies share one extent, as the walk writes them.
func (f *fixture) putObjects(prefix string, count, size int) {
	data := f.generateData(count * size)
	writer := f.Gateway.Extents.NewWriter(f.t.Context(), testSet, catalogtest.GetAllSlots(), 0)
	defer writer.Close()
	_, err := writer.Write(data)
	require.NoError(f.t, err)
	location, err := writer.Finish()
	require.NoError(f.t, err)
	for index := range count {
		f.putObject(
			fmt.Sprint(prefix, index),
			data[index*size:][:size],
			catalog.Body{Set: testSet, Location: location.Slice(int64(index*size), int64(size))},
		)
	}
}

func (f *fixture) generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = f.source.Read(data) // ChaCha8.Read never fails.
	return data
}

func (f *fixture) putObject(key string, data []byte, body catalog.Body) {
	request := &catalog.PutRequest{Target: newTarget(key), Immutable: record.Immutable{Size: int64(len(data))}, Body: body}
	_, err := f.Gateway.Client.PutVersion(f.t.Context(), request)
	require.NoError(f.t, err)
	f.bodies[key] = data
}

func newTarget(key string) catalog.Target { return catalog.Target{Bucket: testBucket, Key: key} }

func (f *fixture) deleteObjects(prefix string, count int) {
	for index := range count {
		key := fmt.Sprint(prefix, index)
		_, err := f.Gateway.Client.DeleteVersion(f.t.Context(), &catalog.DeleteRequest{Target: newTarget(key)})
		require.NoError(f.t, err)
		delete(f.bodies, key)
	}
}

func (f *fixture) requireBodies() {
	f.t.Helper()
	for key, expected := range f.bodies {
		version, err := f.Gateway.Client.GetVersion(f.t.Context(), &catalog.GetRequest{Target: newTarget(key)})
		require.NoError(f.t, err)
		actual, err := f.Gateway.Extents.ReadBody(f.t.Context(), testSet, version.Location)
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(expected, actual), "body of %q differs", key)
	}
}

func (f *fixture) awaitStatus() repair.Status {
	time.Sleep(settleTime)
	status, err := f.operator.GetStatus(f.t.Context(), testSet)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) runScrub() repair.Status {
	require.NoError(f.t, f.operator.StartScrub(f.t.Context(), testSet))
	status := f.awaitStatus()
	require.False(f.t, status.Scrub.IsRunning)
	return status
}

// requireHealth waits for automatic repair, and then checks that a scrub finds nothing left to do.
func (f *fixture) requireHealth() repair.ExtentTotals {
	f.t.Helper()
	time.Sleep(settleTime)
	status := f.runScrub()
	require.Zero(
		f.t,
		status.Scrub.CorruptShards+status.Scrub.SkippedShards+status.PendingExtents+status.Extents.Narrow,
		"%+v",
		status,
	)
	require.Equal(f.t, status.Extents.Count, status.Scrub.CheckedExtents)
	for id := clustermap.NodeID(1); id <= catalogtest.SetSize; id++ {
		require.Empty(f.t, f.Nodes[id].FS.ListFiles(journalDirectory))
		require.LessOrEqual(f.t, len(f.Nodes[id].FS.ListFiles(shardsDirectory)), status.Extents.Count)
	}
	f.requireBodies()
	return status.Extents
}

func TestDeletesAndAbandonedWritesFreeTheirSpace(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("deleted", 10, 200_000)
		f.putObjects("sparse", 100, 100_000)
		f.putObjects("partly", 100, 20_000)
		f.deleteObjects("deleted", 10)
		f.deleteObjects("sparse", 80)
		f.deleteObjects("partly", 25)
		abandoned := f.Gateway.Extents.NewWriter(t.Context(), testSet, catalogtest.GetAllSlots(), 0)
		_, err := abandoned.Write(f.generateData(5 << 20))
		require.NoError(t, err)
		abandoned.Close()

		totals := f.requireHealth()
		require.EqualValues(t, 20*100_000+75*20_000, totals.LiveBytes)
		require.Zero(t, totals.DeadBytes)
		require.Zero(t, totals.Open, "DeadBytes counts only closed extents")
	})
}

func TestSmallExtentsAreMerged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 8 {
			f.putObjects(fmt.Sprint(index, "-"), 2, 1000)
		}
		require.Equal(t, 1, f.requireHealth().Count)
	})
}

func TestReturningDriveLosesOrphansAndJoinsNarrowExtents(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("before", 1, 2<<20)
		follower := f.getFollower()
		disk := f.CrashNode(follower)
		f.deleteObjects("before", 1)
		f.putObjects("during", 1, 9<<20)
		status := f.awaitStatus()
		require.Equal(t, []int{int(follower) - 1}, status.OfflineMembers)
		require.Equal(t, 1, status.Extents.Narrow)

		f.newService(f.StartNode(follower, disk))
		require.Equal(t, 1, f.requireHealth().Count)
	})
}

func TestDriveThatLostItsShardsIsRebuilt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("first", 1, 5<<20)
		f.putObjects("second", 20, 100_000)
		follower := f.getFollower()
		disk := f.CrashNode(follower)
		require.NoError(t, disk.RemoveAll("extents"))
		f.newService(f.StartNode(follower, disk))
		f.requireHealth()
		require.Len(t, disk.ListFiles(shardsDirectory), 2)
	})
}

func TestStatusShowsPendingWorkUntilOpenExtentsAreProtectedAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := f.generateData(700_000)
		for id := clustermap.NodeID(1); id <= catalogtest.SetSize; id++ {
			require.NoError(t, f.Nodes[id].ExtentServer.AttachDrive(testSet, drivetest.NewFS()))
			f.requireBodies()
			require.Eventually(t, func() bool {
				status, err := f.operator.GetStatus(t.Context(), testSet)
				return err == nil && !status.IsChecking && status.PendingExtents == 0
			}, 10*time.Second, 100*time.Millisecond)

			key := fmt.Sprint("key", id)
			location, err := f.Nodes[id].Packer.Append(
				t.Context(),
				testSet,
				extent.Body{Slot: f.View.GetMap().HashSlot(testBucket, key), Data: data},
			)
			require.NoError(t, err)
			f.putObject(key, data, catalog.Body{Set: testSet, Location: location})
		}
	})
}

func TestNewLeaderCompletesTheOldLeadersExtentsAndKeepsTheScrubStatus(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		scrubEndTime := f.runScrub().Scrub.EndTime
		for index := range 100 {
			data := f.generateData(1024)
			f.putObject(fmt.Sprint(index), data, catalog.Body{Data: data})
		}
		f.stopRepair()
		leader := f.WaitForLeader(testSet).ID
		disk := f.CrashNode(leader)
		require.NotEmpty(t, disk.ListFiles(journalDirectory))
		f.startRepair()
		f.requireBodies()
		require.True(t, scrubEndTime.Equal(f.awaitStatus().Scrub.EndTime))

		f.newService(f.StartNode(leader, disk))
		time.Sleep(settleTime) // It takes the leadership back, and the fixture's worker must follow.
		f.stopRepair()
		f.startRepair()
		require.Zero(t, f.requireHealth().Open)
	})
}

func TestScrubThatCannotStartIsNotAcknowledged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		leader := f.WaitForLeader(testSet)
		for _, name := range leader.FS.ListFiles(".") {
			if strings.Contains(name, "OPTIONS") {
				require.True(t, leader.FS.FlipBit(name, 100))
			}
		}
		_ = leader.Set.StartScrub(t.Context()) // It stops the replica, perhaps before the reply.
		<-leader.Set.Group().Done()
		require.Error(t, f.operator.StartScrub(t.Context(), testSet))
	})
}

func TestScrubRequestDuringARequestedScrubChecksEveryExtentAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 5 {
			f.putObjects(fmt.Sprint("extent", index), 1, 200_000)
		}
		disk := f.Nodes[1].FS
		disk.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationRead && strings.HasPrefix(name, shardsDirectory) {
				time.Sleep(200 * time.Millisecond)
			}
			return nil
		})
		require.NoError(t, f.operator.StartScrub(t.Context(), testSet))
		for checkedCount := 0; checkedCount == 0; time.Sleep(10 * time.Millisecond) {
			status, err := f.operator.GetStatus(t.Context(), testSet)
			require.NoError(t, err)
			require.True(t, status.Scrub.IsRunning)
			checkedCount = int(status.Scrub.CheckedExtents)
		}
		require.True(t, disk.FlipBit(slices.Min(disk.ListFiles(shardsDirectory)), 100))
		require.Equal(t, 1, f.runScrub().Scrub.CorruptShards)
		f.requireHealth()
	})
}

func TestScrubRepairsCorruptionAndReportsLoss(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key", 10, 200_000)
		path := f.Nodes[1].FS.ListFiles(shardsDirectory)[0]
		for id := clustermap.NodeID(1); id <= catalogtest.SetSize; id++ {
			require.True(t, f.Nodes[id].FS.FlipBit(path, int64(id)*100_000))
		}
		scrub := f.runScrub().Scrub
		require.Equal(t, 3, scrub.CorruptShards)
		require.Equal(t, 3, scrub.RepairedShards)
		f.requireHealth()

		for id := clustermap.NodeID(1); id <= catalogtest.SetSize; id++ {
			require.True(t, f.Nodes[id].FS.FlipBit(path, 940_000))
		}
		status := f.runScrub()
		require.Equal(t, 1, status.Scrub.UnrecoverableExtents)
		require.Len(t, status.UnrecoverableExtents, 1)

		// Compaction moves the readable bodies, and leaves the damaged one where it is.
		f.deleteObjects("key", 6)
		delete(f.bodies, "key9")
		totals := f.awaitStatus().Extents
		require.EqualValues(t, 9*200_000, totals.DeadBytes)
		require.EqualValues(t, 4*200_000, totals.LiveBytes)
		f.requireBodies()
	})
}

func TestReadOfACorruptShardTriggersItsRepair(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key", 1, 2<<20)
		extents, err := f.WaitForLeader(testSet).Set.ListExtents(0, 1)
		require.NoError(t, err)
		disk := f.Nodes[clustermap.NodeID(extents[0].Layout.Members[0])+1].FS
		require.True(t, disk.FlipBit(disk.ListFiles(shardsDirectory)[0], 12345))
		f.requireBodies()
		require.EqualValues(t, 4096, f.awaitStatus().RepairedBytes)
		f.requireHealth()
	})
}

func TestRepairedBytesOmitEarlierRebuilds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("key", 1, 2<<20)
		for range 2 {
			f.corruptFirstShard("key0")
			f.requireBodies()
			require.EqualValues(t, 4096, f.getStatusAfter(settleTime).RepairedBytes)
		}
	})
}

// Eviction and replacement are refused if too many members are incomplete.
func TestRebuiltDriveIsCompleteWhileAnotherRepairIsPending(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putObjects("first", 1, 5<<20)
		time.Sleep(5 * time.Second) // the extent closes
		rebuilt, full := drivetest.NewFS(), drivetest.NewFS()
		require.NoError(t, f.Nodes[2].ExtentServer.AttachDrive(testSet, rebuilt))
		time.Sleep(5 * time.Second)
		require.Len(t, rebuilt.ListFiles(shardsDirectory), 1)
		full.SetCapacity(1 << 20)
		require.NoError(t, f.Nodes[3].ExtentServer.AttachDrive(testSet, full))
		time.Sleep(5 * time.Second)
		status, err := f.operator.GetStatus(t.Context(), testSet)
		require.NoError(t, err)
		require.Positive(t, status.PendingExtents)
		require.Equal(t, []int{2}, status.IncompleteMembers)
	})
}
