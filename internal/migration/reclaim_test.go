package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func (f *fixture) reclaimSealedRanges(set clustermap.SetID) {
	source := f.WaitForLeader(set)
	fences, err := planRanges(f.View.GetMap(), set, f.lastRun, source.Set.GetSlotStates())
	require.NoError(f.t, err)
	for _, fence := range fences {
		require.NoError(f.t, (&reclaimer{Service: f.services[source.ID], set: source.Set}).reclaimRange(f.t.Context(), fence))
	}
}

func TestReclaimerDropsTheSegmentsOfADeletedVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		version := f.putLargeVersion("master", 3_000_000, 0)
		f.setThrottle(30_000)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		stopWalk := f.startWalk(1)
		time.Sleep(45 * time.Second)
		require.Positive(t, f.getSummary(1).WalkActivity.CopiedBytes)
		stopWalk()
		f.deleteVersion(version)
		f.reclaimSealedRanges(1)
		f.requireReferencedBytes(1, 0)
		f.requireReferencedBytes(2, 0)
	})
}

func TestReclaimerDropsTheSegmentsOfASmallBodyWithSeveralRanges(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		target, data := catalog.Target{Bucket: testBucket, Key: "parts"}, []byte("part")
		slot, _ := f.client.GetOwner(testBucket, target.Key)
		writePart := func(set clustermap.SetID) record.Location {
			writer := f.Gateway.Extents.NewWriter(t.Context(), set, clustermap.SlotRange{First: slot, Last: slot}, int64(len(data)))
			t.Cleanup(writer.Close)
			_, err := writer.Write(data)
			require.NoError(t, err)
			location, err := writer.Finish()
			require.NoError(t, err)
			return location
		}
		result, err := f.client.PutVersion(t.Context(), &catalog.PutRequest{Target: target,
			Body: catalog.Body{Set: 1, Location: append(writePart(1), writePart(1)...)}, Immutable: record.Immutable{Size: 2 * int64(len(data))}})
		require.NoError(t, err)
		version := storedVersion{target: target, selector: catalog.Selector{Sequence: result.Sequence}}
		f.HandOff(catalogtest.GetAllSlots(), 2)
		fence, entries := f.readEntries(1, version)
		require.NoError(t, f.client.SaveSegment(t.Context(), fence, catalog.GetBodyID(entries[0]), catalog.Segment{Location: writePart(2)}))
		f.deleteVersion(version)
		f.reclaimSealedRanges(1)
		f.requireReferencedBytes(2, 0)
	})
}

// addTiers adds WARM and COLD, and a rule that allows transitions to them.
func (f *fixture) addTiers() {
	f.UpdateSettings(func(change *settings.Change) {
		change.PutTier(clustermap.Tier{Name: "WARM"})
		change.PutTier(clustermap.Tier{Name: "COLD"})
	})
	f.PutBucket(clustermap.Bucket{ID: testBucket, Name: "bucket", Versioning: clustermap.VersioningEnabled,
		Lifecycle: []clustermap.LifecycleRule{{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: "WARM"}, {Tier: "COLD"}}}}})
}

func (f *fixture) transitionVersion(version storedVersion, tier string) {
	transition := &catalog.Transition{Selector: version.selector, Intent: catalog.Task{
		Target: version.target, Version: version.selector.Sequence, Remote: record.Remote{Tier: tier, Object: version.target.Key},
		DueTime: time.Now().Add(time.Hour).UnixNano(),
	}}
	guard := catalog.Guard{SettingsRevision: f.View.GetSettings().Revision}
	require.NoError(f.t, f.client.BeginTransition(f.t.Context(), transition, guard))
	require.NoError(f.t, f.client.CommitTransition(f.t.Context(), transition, guard))
}

// requireVersionsByTier compares the sum of all sets' usage counters with expected.
func (f *fixture) requireVersionsByTier(expected map[string]int64) {
	f.t.Helper()
	actual := map[string]int64{}
	for set := range clustermap.SetID(3) {
		report, err := f.client.ListBucketUsage(f.t.Context(), set+1)
		require.NoError(f.t, err)
		for _, usage := range report.Buckets {
			for _, counted := range usage.Tiers {
				actual[counted.Tier] += counted.Versions
			}
		}
	}
	require.Equal(f.t, expected, actual)
}

func TestSourceRemovesTheRecordsThatTheOwnerHasTiered(t *testing.T) {
	for name, isInRun := range map[string]bool{"no run": false, "paused run": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.addTiers()
				local, warm, kept := f.putVersion("local", "body"), f.putVersion("warm", "body"), f.putVersion("kept", "kept body")
				f.transitionVersion(warm, "WARM")
				f.HandOff(catalogtest.GetAllSlots(), 2)
				if isInRun {
					f.UpdateSettings(settingstest.ApplyCommand(settings.SetPaused{IsPaused: true}))
					f.startRun()
				}
				f.transitionVersion(local, "COLD")
				f.transitionVersion(warm, "COLD")
				stopWalk := f.startWalk(1)
				f.waitForRecordCount(1, catalogtest.GetAllSlots(), 1)
				time.Sleep(time.Second)
				stopWalk()
				f.requireReferencedBytes(1, int64(len(kept.body)))
				f.requireVersionsByTier(map[string]int64{"": 1, "COLD": 2})
				if f.UpdateSettings(settingstest.ApplyCommand(settings.SetPaused{})); isInRun {
					require.EqualValues(t, 3, f.finishWalk(1).Moved.Versions)
					require.EqualValues(t, 3, f.getSummary(2).Walk.Received.Versions)
				}
			})
		})
	}
}

func TestOwnerCountsARevisionWhoseReclaimWasInterrupted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addTiers()
		version := f.putVersion("key", "body")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.transitionVersion(version, "COLD")
		fence, entries := f.readEntries(1, version)
		receipts, err := f.client.ReadReceipts(t.Context(), fence, entries)
		require.NoError(t, err)
		require.NoError(t, f.client.Remove(t.Context(), fence, entries, receipts))
		f.requireVersionsByTier(map[string]int64{})
		defer f.startWalk(1)()
		time.Sleep(2 * reclaimInterval)
		f.requireVersionsByTier(map[string]int64{"COLD": 1})
	})
}

func TestVersionOfTwoSourcesIsCountedOnceWhileTheyReclaimIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.addTiers()
		revised, other := f.putVersion("revised", "body"), f.putVersion("other", "body")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.transitionVersion(revised, "WARM")
		f.HandOff(catalogtest.GetAllSlots(), 3)
		f.transitionVersion(revised, "COLD")
		f.transitionVersion(other, "COLD")
		defer f.startWalk(2)()
		time.Sleep(2 * reclaimInterval)
		f.requireVersionsByTier(map[string]int64{"": 2})
		defer f.startWalk(1)()
		time.Sleep(2 * reclaimInterval)
		f.requireVersionsByTier(map[string]int64{"COLD": 2})
		require.Zero(t, f.WaitForLeader(1).Set.CountRecords(catalogtest.GetAllSlots()))
	})
}
