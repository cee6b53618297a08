package migration

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

// startSlowWalk stores whole, interleaved and segmented bodies, and starts to move them to a set whose
// read-back takes seconds. It returns the first leader when its streams are in flight.
func (f *fixture) startSlowWalk() (versions []storedVersion, leader *catalogtest.Node, stopWalk func()) {
	f.reduceLimits()
	versions = append(f.putInterleavedVersions(3, 10, 30_000), f.putLargeVersion("huge", 1_200_000, 0))
	for index, key := range f.listRangeKeys(20) {
		versions = append(versions, f.putLargeVersion(key, 140_000+index, 0))
	}
	leader, stopWalk = f.startWalkWithSlowReadBack()
	require.Greater(f.t, f.sumCopiedBytes(), 1e6)
	return versions, leader, stopWalk
}

// startWalkWithSlowReadBack is startSlowWalk for the versions that are already stored.
func (f *fixture) startWalkWithSlowReadBack() (leader *catalogtest.Node, stopWalk func()) {
	time.Sleep(3 * time.Second) // The writes no longer count as clients.
	for _, member := range f.View.GetMap().GetSet(2).Members {
		f.Nodes[member.Node].FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationRead && strings.Contains(name, "/shards/") {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
	}
	f.HandOff(catalogtest.GetAllSlots(), 2)
	f.startRun()
	leader, stopWalk = f.WaitForLeader(1), f.startWalk(1)
	time.Sleep(time.Second)
	require.Zero(f.t, f.getSummary(1).Walk.Moved.Bytes)
	return leader, stopWalk
}

func (f *fixture) transferLeadership(leader *catalogtest.Node, stopWalk func()) {
	require.NoError(f.t, leader.Set.Group().Resign(f.t.Context()))
	require.NotEqual(f.t, leader.ID, f.WaitForLeader(1).ID)
	stopWalk()
}

// finishWithoutFailures returns the bytes that all leaders have copied for each byte of versions.
func (f *fixture) finishWithoutFailures(versions []storedVersion) float64 {
	report := f.finishWalk(1)
	require.EqualValues(f.t, len(versions), report.Moved.Versions)
	for _, node := range f.Nodes {
		node.FS.SetFaultHook(nil)
	}
	f.requireStoredIn(2, versions...)
	return f.sumCopiedBytes() / float64(report.Moved.Bytes)
}

func TestTransferOfLeadershipDiscardsNoCopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions, leader, stopWalk := f.startSlowWalk()
		f.transferLeadership(leader, stopWalk)
		require.Equal(t, 1.0, f.finishWithoutFailures(versions))
	})
}

func TestNewLeaderCopiesOtherExtentsWhileTheEarlierStreamsRun(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, leader, stopWalk := f.startSlowWalk()
		copiedBytes := f.sumCopiedBytes()
		f.transferLeadership(leader, stopWalk)
		defer f.startWalk(1)()
		time.Sleep(500 * time.Millisecond)
		require.Zero(t, f.getSummary(1).Walk.Moved.Bytes)
		require.Greater(t, f.sumCopiedBytes(), copiedBytes)
	})
}

func TestNewLeaderRepeatsTheStreamsOfAFormerLeaderThatCrashes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions, leader, stopWalk := f.startSlowWalk()
		f.transferLeadership(leader, stopWalk)
		defer f.startWalk(1)()
		time.Sleep(500 * time.Millisecond)
		f.CrashNode(leader.ID)
		startTime := time.Now()
		f.waitForCompletion(1)
		require.Less(t, time.Since(startTime), handoverTimeout/2)
		require.Greater(t, f.finishWithoutFailures(versions), 1.0)
	})
}

func TestStreamsOfAFormerLeaderObeyTheOperator(t *testing.T) {
	for name, restrict := range map[string]func(*fixture){
		"pause":    func(f *fixture) { f.setPaused(true) },
		"throttle": func(f *fixture) { f.setThrottle(1000) },
		"stop": func(f *fixture) {
			for _, service := range f.services {
				service.config.IsRunEnding = func(clustermap.RunID) bool { return true }
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				_, leader, stopWalk := f.startSlowWalk()
				f.transferLeadership(leader, stopWalk)
				restrict(f)
				time.Sleep(10 * time.Second)
				require.Zero(t, f.getSummary(1).Walk.Moved.Bytes)
				require.Empty(t, f.services[leader.ID].listStreams(1, nil))
			})
		})
	}
}

func TestNewLeaderCopiesTheRestOfAnExtentWhileTheEarlierStreamsRun(t *testing.T) {
	for format, isExpected := range map[clustermap.FormatVersion]bool{clustermap.FormatVersion5: false, clustermap.FormatVersion6: true} {
		startCluster := func(t *testing.T) *catalogtest.Cluster { return catalogtest.NewClusterAtFormat(t, 3, format) }
		runWithCluster(t, startCluster, func(t *testing.T, f *fixture) {
			f.reduceLimits()
			versions := f.putInterleavedVersions(2, 100, 30_000) // one extent of 20 read ranges
			leader, stopWalk := f.startWalkWithSlowReadBack()
			copiedBytes := f.sumCopiedBytes()
			require.Less(t, copiedBytes, 5e6)
			f.transferLeadership(leader, stopWalk)
			stopWalk = f.startWalk(1)
			time.Sleep(500 * time.Millisecond)
			require.NotEmpty(t, f.services[leader.ID].listStreams(1, nil))
			require.Equal(t, isExpected, f.sumCopiedBytes() > copiedBytes, "format version %d", format)
			f.waitUntilWalkIsFinished(1, handoverTimeout/2, 100*time.Millisecond)
			stopWalk()
			require.Equal(t, 1.0, f.finishWithoutFailures(versions))
		})
	}
}

func TestStreamsOfTwoLeadersNeverWaitOnAWorker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		versions := f.putInterleavedVersions(2, 100, 30_000)
		defer f.startClients()()
		leader, stopWalk := f.startWalkWithSlowReadBack()
		time.Sleep(pacedStartDuration)
		f.transferLeadership(leader, stopWalk)
		stopWalk = f.startWalk(1)
		var maxCount int
		waittest.WaitUntil(t, handoverTimeout, 10*time.Millisecond, "the walk is finished", func() error {
			counts := map[clustermap.NodeID]int{}
			for _, service := range f.services {
				for _, stream := range service.listStreams(1, nil) {
					if stream.IsCopying {
						counts[stream.Worker]++
						maxCount = max(maxCount, counts[stream.Worker])
					}
				}
			}
			report := f.WaitForLeader(1).Set.GetWalkReport()
			return waittest.Check(report.Finished, report)
		})
		stopWalk()
		require.Equal(t, countStreamsPerNode(1), maxCount)
		require.Equal(t, 1.0, f.finishWithoutFailures(versions))
	})
}

func TestStreamOccupiesOnlyItsSlotGroupWithinItsSpans(t *testing.T) {
	ranges := record.Location{{Extent: 1, Offset: 300, Length: 100}, {Extent: 2, Length: 10}, {Extent: 1, Offset: 100, Length: 50}}
	spans := collectBusySpans([]streamReport{{Input: streamInput{clustermap.SlotRange{First: 256, Last: 511}, joinByExtent(ranges)}}})
	for offset, isInSpan := range map[int64]bool{99: false, 100: true, 200: true, 399: true, 400: false} {
		for group, isInGroup := range map[clustermap.Slot]bool{128: false, 256: true, 384: true, 512: false} {
			r := reference{Range: record.Range{Extent: 1, Offset: offset, Length: 1000}, group: group}
			require.Equal(t, isInSpan && isInGroup, spans.containsReference(r, 128), "offset %d, group %d", offset, group)
		}
	}
}
