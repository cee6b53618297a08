package migration

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/record"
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

func TestKnownIssueSealedSourceKeepsTheBodyOfATieredVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.PutBucket(clustermap.Bucket{ID: testBucket, Name: "bucket", Versioning: clustermap.VersioningEnabled,
			Lifecycle: []clustermap.LifecycleRule{{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: "COLD"}}}}})
		version := f.putLargeVersion("master", 100_000, 0)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		transition := &catalog.Transition{Selector: version.selector, Intent: catalog.Task{
			Target: version.target, Version: version.selector.Sequence, Remote: record.Remote{Tier: "COLD", Object: "object"},
			DueTime: time.Now().Add(time.Hour).UnixNano(),
		}}
		guard := catalog.Guard{SettingsRevision: f.View.GetSettings().Revision}
		require.NoError(t, f.client.BeginTransition(t.Context(), transition, guard))
		require.NoError(t, f.client.CommitTransition(t.Context(), transition, guard))
		f.reclaimSealedRanges(1)
		totals, err := f.WaitForLeader(1).Set.GetExtentTotals()
		require.NoError(t, err)
		var violation error
		if totals.LiveBytes > 0 {
			violation = errors.New("the source still references the local body")
		}
		knownissue.ExpectFailure(t, "bug-tiering-frees-no-space-on-a-sealed-source.md", violation)
	})
}
