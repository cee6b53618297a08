package migration

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func TestWalkKeepsChangesMadeAfterTheSeal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putVersions(60)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.deleteVersion(versions[59])
		tags := []clustermap.Pair{{Name: "state", Value: "new"}}
		_, err := f.client.UpdateVersion(t.Context(),
			&catalog.UpdateRequest{Target: versions[7].target, Version: versions[7].selector, Tags: &tags})
		require.NoError(t, err)
		f.startRun()

		report := f.finishWalk(1)
		require.EqualValues(t, 59, report.Moved.Versions)
		require.EqualValues(t, 1, report.Deleted.Versions)
		require.Zero(t, f.getSummary(1).Stored)
		require.Equal(t, report.Moved, f.getSummary(2).Stored)
		for id := range clustermap.NodeID(catalogtest.SetSize) {
			f.CrashNode(id + 1)
		}
		f.requireStoredIn(2, versions[:59]...)
		f.requireDeleted(versions[59])
		tagged, err := f.getVersion(versions[7])
		require.NoError(t, err)
		require.Equal(t, tags, tagged.Tags)
	})
}

func TestTombstoneMovesAheadOfTheVersionThatItDeletes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		kept, deleted := f.putVersion("key", "kept"), f.putVersion("key", "deleted")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.deleteVersion(deleted)
		f.HandOff(catalogtest.GetAllSlots(), 3)
		f.startRun()
		require.Zero(t, f.finishWalk(2).FailedVersions)
		f.requireDeleted(deleted)
		require.Zero(t, f.finishWalk(1).FailedVersions)
		f.requireDeleted(deleted)
		f.requireStoredIn(3, kept)
	})
}

func TestDifferingTargetRecordFailsOnlyThatVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		others, version := f.putVersions(10), f.putVersion("conflict", "body")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		fence, entries := f.readEntries(1, version)
		entries[0].Value = (&record.Record{Identity: record.Identity{Slot: fence.Slots.First}, Immutable: record.Immutable{ModTime: 1}}).Encode()
		_, err := f.client.Import(t.Context(), fence, entries)
		require.NoError(t, err)

		require.EqualValues(t, 1, f.finishWalk(1).FailedVersions)
		require.Equal(t, []clustermap.WalkFailure{{
			Source: 1, Target: 2, Bucket: testBucket, Key: "conflict", VersionID: version.selector.Sequence.FormatID(),
			Kind: clustermap.FailureUnverified, Cause: "target record differs in its immutable part",
		}}, f.listFailures(1))
		f.requireStoredIn(1, version)
		f.requireStoredIn(2, others...)
	})
}

func TestCorruptedTargetShardFailsTheRunAndTheNextRunRetries(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		version := f.putVersion("key", "body")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		members := f.View.GetMap().GetSet(2).Members
		for _, member := range members {
			fs := f.Nodes[member.Node].FS
			fs.SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationRead && strings.HasPrefix(name, "extents") {
					fs.FlipBit(name, 2)
				}
				return nil
			})
		}
		f.startRun()
		require.EqualValues(t, 1, f.finishWalk(1).FailedVersions)
		require.Contains(t, f.listFailures(1)[0].Cause, "stored data differs")
		f.requireStoredIn(1, version)

		for _, member := range members {
			f.Nodes[member.Node].FS.SetFaultHook(nil)
		}
		f.startRun()
		require.Zero(t, f.finishWalk(1).FailedVersions)
		require.Empty(t, f.listFailures(1))
		f.requireStoredIn(2, version)
	})
}

func TestTargetDriveLostBeforeVerificationDoesNotFailTheRun(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		version := f.putVersion("key", "body")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		var isErased atomic.Bool
		for _, member := range f.View.GetMap().GetSet(2).Members {
			fs := f.Nodes[member.Node].FS
			var hasSynced atomic.Bool
			fs.SetFaultHook(func(operation drivetest.Operation, name string) error {
				root, _, isShard := strings.Cut(name, "/shards/")
				if operation == drivetest.OperationWrite && strings.Contains(name, "/synced/") {
					hasSynced.Store(true)
				}
				if isShard && operation == drivetest.OperationOpen && hasSynced.Load() && !isErased.Swap(true) {
					return errors.Join(fs.RemoveAll(root+"/shards"), fs.RemoveAll(root+"/synced"),
						fs.MkdirAll(root+"/synced"))
				}
				return nil
			})
		}
		f.startRun()
		require.Zero(t, f.finishWalk(1).FailedVersions)
		require.True(t, isErased.Load())
		f.requireStoredIn(2, version)
	})
}

func TestBodyWithWrongChecksumStaysUntilItIsDeleted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		before, damaged := f.putVersion("key", "before"), f.putVersionWithCRC("key", "damaged", 1)
		after := f.putVersion("key", "after")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		report := f.finishWalk(1)
		require.EqualValues(t, 1, report.FailedVersions)
		require.EqualValues(t, 1, report.UnreadableVersions)
		require.Equal(t, wrongChecksum.Cause, f.listFailures(1)[0].Cause)
		f.requireStoredIn(1, damaged)
		f.requireStoredIn(2, before, after)

		f.deleteVersion(damaged)
		f.startRun()
		require.Zero(t, f.finishWalk(1).FailedVersions)
	})
}

func TestDeletesFreeTheSourceWhileNoRunIsActive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putVersions(9)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.deleteVersion(versions[8])
		defer f.startWalk(1)()
		time.Sleep(3 * reclaimInterval)
		require.EqualValues(t, 8, f.getSummary(1).Stored.Versions)
		f.requireStoredIn(1, versions[:8]...)
		f.requireDeleted(versions[8])
	})
}

func TestThrottleSettingAppliesToTheRunningWalk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putVersions(90)
		f.UpdateSettings(settingstest.ApplyCommand(settings.SetThrottle{Throttle: clustermap.Throttle{BytesPerSecond: 2000}}))
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(time.Minute) // simulated
		require.InEpsilon(t, 60*2000, f.getSummary(1).Walk.Moved.Bytes, 0.2)
		f.UpdateSettings(
			settingstest.ApplyCommand(settings.SetThrottle{Throttle: clustermap.Throttle{Unlimited: true}}),
		)
		time.Sleep(2 * time.Second)
		f.requireStoredIn(2, versions...)
	})
}

func TestDeletesMadeBeforeAReversalFreeTheOwnerWhileNoRunIsActive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deleted := f.putVersion("key", "deleted")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.deleteVersion(deleted)
		kept := f.putVersion("key", "kept")
		f.HandOff(catalogtest.GetAllSlots(), 1)
		defer f.startWalk(2)()
		time.Sleep(3 * reclaimInterval)
		require.Zero(t, f.getSummary(1).Stored)
		f.requireStoredIn(2, kept)
		f.requireDeleted(deleted)
	})
}

func TestWalkRemovesASpanAmongManyRecordsOfOtherSlots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const otherCount = 40_000
		f.HandOff(catalogtest.GetAllSlots(), 2)
		var entries []catalog.WalkEntry
		for index := range otherCount + 2 {
			version := record.Record{
				Identity: record.Identity{
					Kind: record.KindVersion, Bucket: testBucket, Key: fmt.Sprintf("%06d", index),
				},
			}
			if index > 0 && index <= otherCount {
				version.Slot = 1
			}
			entries = append(entries, catalog.WalkEntry{Key: version.AppendKey(nil), Value: version.Encode()})
		}
		source := clustermap.Source{Set: 1, SealEpoch: f.View.GetMap().GetAssignment(0).Epoch}
		_, err := f.client.Import(t.Context(),
			catalog.Fence{Source: source, Target: 2, Slots: clustermap.SlotRange{Last: 1}}, entries)
		require.NoError(t, err)

		f.HandOff(clustermap.SlotRange{}, 3)
		f.startRun()
		require.EqualValues(t, 2, f.finishWalk(2).Moved.Versions)
		require.EqualValues(t, otherCount, f.getSummary(2).Stored.Versions)
	})
}

func TestSmallBodiesOfANarrowSetMoveInOneRangeIntoNarrowExtents(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.HandOff(clustermap.SlotRange{Last: 2047}, 2)
		var versions []storedVersion
		for _, key := range f.listRangeKeys(100) {
			versions = append(versions, f.putVersion(key, "body of "+key))
		}
		f.HandOff(clustermap.SlotRange{Last: 999}, 3)
		f.HandOff(clustermap.SlotRange{First: 1000, Last: 2047}, 1)
		f.startRun()
		fences, err := planRanges(f.View.GetMap(), 2, f.lastRun, f.WaitForLeader(2).Set.GetSlotStates())
		require.NoError(t, err)
		var joined []clustermap.SlotRange
		for _, fence := range joinRanges(fences, func(slots clustermap.SlotRange) bool { return slots.First == 1152 }) {
			joined = append(joined, fence.Slots)
		}
		require.Equal(t, []clustermap.SlotRange{
			{
				Last: 999,
			},
			{First: 1000, Last: 1023},
			{First: 1024, Last: 1151},
			{First: 1152, Last: 1279},
			{First: 1280, Last: 2047},
		}, joined)

		require.Zero(t, f.finishWalk(2).FailedVersions)
		for _, version := range versions {
			_, owner := f.client.GetOwner(testBucket, version.target.Key)
			f.requireStoredIn(owner, version)
		}
		extents, err := f.WaitForLeader(3).Set.ListExtents(0, 100)
		require.NoError(t, err)
		require.Len(t, extents, 8)
		for _, descriptor := range extents {
			require.LessOrEqual(t, descriptor.Layout.Slots.Len(), 128)
		}
	})
}
