package migration

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// startSlowWalk stores whole, interleaved and segmented bodies, and starts to move them to a set whose
// read-back takes seconds. It returns the first leader when its streams are in flight.
func (f *fixture) startSlowWalk() (versions []storedVersion, leader *catalogtest.Node, stopWalk func()) {
	f.reduceLimits()
	versions = append(f.putInterleavedVersions(3, 10, 30_000), f.putLargeVersion("huge", 1_200_000, 0))
	for index, key := range f.listRangeKeys(20) {
		versions = append(versions, f.putLargeVersion(key, 140_000+index, 0))
	}
	time.Sleep(3 * time.Second) // The nodes no longer have clients.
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
	require.Greater(f.t, f.sumCopiedBytes(), 1e6)
	require.Zero(f.t, f.getSummary(1).Walk.Moved.Bytes)
	return versions, leader, stopWalk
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
				require.Empty(t, f.services[leader.ID].listStreamExtents(1))
			})
		})
	}
}
