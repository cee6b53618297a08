package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// reviseVersionsWithoutBodies stores two empty versions and a tiered one in set 1, and changes their tags twice in set 2.
func (f *fixture) reviseVersionsWithoutBodies() (versions []storedVersion) {
	target := catalog.Target{Bucket: testBucket, Key: "tiered"}
	tiered, err := f.client.PutVersion(f.t.Context(), &catalog.PutRequest{
		Target: target, Immutable: record.Immutable{Size: 1}, Mutable: record.Mutable{Remote: record.Remote{Tier: "COLD", Object: "object"}},
	})
	require.NoError(f.t, err)
	versions = []storedVersion{
		f.putVersion("empty", ""), f.putVersion("empty", ""), {target: target, selector: catalog.Selector{Sequence: tiered.Sequence}},
	}
	f.HandOff(catalogtest.GetAllSlots(), 2)
	for _, state := range []string{"first", "second"} {
		for _, version := range versions {
			_, err := f.client.UpdateVersion(f.t.Context(), &catalog.UpdateRequest{
				Target: version.target, Version: version.selector, Tags: &[]clustermap.Pair{{Name: "state", Value: state}},
			})
			require.NoError(f.t, err)
		}
	}
	return versions
}

func TestRevisedVersionWithoutABodyIsCountedOnce(t *testing.T) {
	expected := clustermap.VersionCounts{Versions: 3, Tiered: 1}
	for name, test := range map[string]struct {
		owner   clustermap.SetID
		sources []clustermap.SetID // in the order of their walks
	}{
		"move":                          {2, []clustermap.SetID{1}},
		"reversal":                      {1, []clustermap.SetID{2}},
		"third set, the original first": {3, []clustermap.SetID{1, 2}},
		"third set, the revision first": {3, []clustermap.SetID{2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.reviseVersionsWithoutBodies()
				require.Equal(t, expected, f.getSummary(1).Stored)
				require.Zero(t, f.getSummary(2).Stored)
				f.HandOff(catalogtest.GetAllSlots(), test.owner)
				f.startRun()
				for _, source := range test.sources {
					require.Equal(t, map[clustermap.SetID]clustermap.VersionCounts{1: expected}[source], f.finishWalk(source).Moved)
					require.Zero(t, f.getSummary(source).Stored)
				}
				require.Equal(t, expected, f.getSummary(test.owner).Stored)
			})
		})
	}
}

func TestDeletingARevisionWithoutABodyLeavesNoCount(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.deleteVersion(f.reviseVersionsWithoutBodies()[0])
		require.Zero(t, f.getSummary(2).Stored)
		f.startRun()
		require.Equal(t, f.finishWalk(1).Moved, f.getSummary(2).Stored)
		usage, err := f.WaitForLeader(2).Set.ListBucketUsage()
		require.NoError(t, err)
		require.Equal(t, []catalog.TierUsage{{Versions: 1}, {Tier: "COLD", Versions: 1, Bytes: 1}}, usage.Buckets[0].Tiers)
	})
}

// The reclaimer runs during a run in the slots that a full set has diverted.
func TestReclaimerLeavesTheOriginalOfARevisionToTheWalk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.deleteVersion(f.reviseVersionsWithoutBodies()[0])
		f.startRun()
		f.reclaimSealedRanges(1)
		expected := clustermap.VersionCounts{Versions: 2, Tiered: 1}
		require.Equal(t, expected, f.getSummary(1).Stored)
		f.finishWalk(1)
		require.Equal(t, expected, f.getSummary(2).Stored)
	})
}

func TestRevisionIsCountedOnceItsSlotHasNoSource(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.reviseVersionsWithoutBodies()
		f.startRun()
		fence, entries := f.readEntries(1, versions[0])
		receipts, err := f.client.ReadReceipts(t.Context(), fence, entries)
		require.NoError(t, err)
		require.NoError(t, f.client.Remove(t.Context(), fence, entries, receipts)) // without an import
		f.finishWalk(1)
		require.Equal(t, clustermap.VersionCounts{Versions: 3, Tiered: 1}, f.getSummary(2).Stored)
	})
}
