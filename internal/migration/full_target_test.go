package migration

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

// putEmptyVersions alternates between keys whose tombstones have an index entry, and keys that are too long for one.
func (f *fixture) putEmptyVersions(count int) (versions []storedVersion) {
	for index := range count {
		versions = append(versions, f.putVersion(fmt.Sprint(index, strings.Repeat("k", index%2*900)), ""))
	}
	return versions
}

func (f *fixture) waitForRecordCount(set clustermap.SetID, slots clustermap.SlotRange, expected int) {
	f.t.Helper()
	waittest.WaitUntil(f.t, time.Minute, time.Second, fmt.Sprintf("set %d has %d records", set, expected), func() error {
		count := f.WaitForLeader(set).Set.CountRecords(slots)
		return waittest.Check(count == int64(expected), count)
	})
}

func TestRunCompletesIfTombstonesHaveFilledItsTarget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putEmptyVersions(200)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		for _, version := range versions[40:] {
			f.deleteVersion(version)
		}
		f.FillFilesystems(4, 5, 6)
		require.True(t, f.getSummary(2).CatalogFull)
		putVersion := func() error {
			_, err := f.client.PutVersion(t.Context(), &catalog.PutRequest{Target: versions[0].target})
			return err
		}
		require.ErrorIs(t, putVersion(), catalog.ErrFull)
		f.startRun()
		report := f.finishWalk(1)
		require.EqualValues(t, 40, report.Moved.Versions)
		require.ErrorIs(t, putVersion(), catalog.ErrOverloaded, "a retry may find the space that the purge frees")
		f.requireStoredIn(2, versions[:40]...)
		f.waitForRecordCount(2, catalogtest.GetAllSlots(), 40)
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, putVersion(), catalog.ErrFull, "the filler is still there")
	})
}

func TestFullTargetTakesNoMoreRecordsThanItsTombstonesFree(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putEmptyVersions(200)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		for _, version := range versions[:20] {
			f.deleteVersion(version)
		}
		f.FillFilesystems(4, 5, 6)
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(time.Minute)
		summary := f.getSummary(1)
		require.Contains(t, summary.WalkActivity.StallReason, catalog.ErrFilesystemFull.Error())
		require.EqualValues(t, 20, summary.Walk.Deleted.Versions, "the source removes the deleted records all the same")
		require.Less(t, summary.Walk.Moved.Versions, int64(60), "20, and the imports that were checked at the same time")
	})
}

func TestFullOwnerTakesTheTombstonesOfItsOwnRecords(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		version := f.putVersion(strings.Repeat("k", 900), "body")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.deleteVersion(version)
		f.HandOff(catalogtest.GetAllSlots(), 1)
		f.FillFilesystems(1, 2, 3)
		f.reclaimSealedRanges(2)
		require.Zero(t, f.getSummary(1).Stored.Versions)
	})
}

func TestSourceRemovesDeletedRecordsInEveryStateOfARun(t *testing.T) {
	firstHalf, secondHalf := clustermap.SlotRange{Last: 1<<15 - 1}, clustermap.SlotRange{First: 1 << 15, Last: 1<<16 - 1}
	for name, prepare := range map[string]func(*fixture){
		"paused": func(f *fixture) {
			f.UpdateSettings(settingstest.ApplyCommand(settings.SetPaused{IsPaused: true}))
			f.startRun()
		},
		"throttled": func(f *fixture) {
			f.setThrottle(1)
			f.startRun()
		},
		"other owner is down": func(f *fixture) {
			for id := range clustermap.NodeID(catalogtest.SetSize) {
				f.CrashNode(4 + id)
			}
		},
		"archive is suspended": func(f *fixture) {
			owner := f.WaitForLeader(3).Set
			require.NoError(f.t, owner.StartArchive(f.t.Context()))
			require.NoError(f.t, owner.SuspendArchive(f.t.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				versions, deleted := f.putEmptyVersions(200), clustermap.SlotRange{First: 3 << 14, Last: secondHalf.Last}
				f.HandOff(firstHalf, 2)
				f.HandOff(secondHalf, 3)
				prepare(f)
				require.Positive(t, f.WaitForLeader(1).Set.CountRecords(deleted))
				defer f.startWalk(1)()
				for _, version := range versions {
					if slot, _ := f.client.GetOwner(testBucket, version.target.Key); deleted.Contains(slot) {
						f.deleteVersion(version)
					}
				}
				f.waitForRecordCount(1, deleted, 0)
			})
		})
	}
}

func TestSuspendedArchiveOfTheTargetKeepsLiveRecordsOnTheSource(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putEmptyVersions(10)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		owner := f.WaitForLeader(2).Set
		require.NoError(t, owner.StartArchive(t.Context()))
		require.NoError(t, owner.SuspendArchive(t.Context()))
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 10, f.getSummary(1).Stored.Versions)
	})
}

func TestSourceKeepsItsTombstonesUntilTheOwnerHasArchivedThem(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		old := f.putVersion("key", "")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.deleteVersion(old)
		recent := f.putVersion("key", "")
		f.HandOff(catalogtest.GetAllSlots(), 1)
		owner := f.WaitForLeader(1).Set
		require.NoError(t, owner.StartArchive(t.Context()))
		require.NoError(t, owner.SuspendArchive(t.Context()))
		f.deleteVersion(recent)
		f.reclaimSealedRanges(2)
		require.Zero(t, f.getSummary(1).Stored.Versions+f.getSummary(2).Stored.Versions)
		require.EqualValues(t, 1, f.WaitForLeader(2).Set.CountTombstones(catalogtest.GetAllSlots()))
	})
}
