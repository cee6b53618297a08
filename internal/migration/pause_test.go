package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func (f *fixture) setPaused(isPaused bool) {
	update := settingstest.ApplyCommand(settings.SetPaused{IsPaused: isPaused})
	f.View.Publish(f.View.GetMap(), settingstest.Update(f.View.GetSettings(), clustermap.FormatVersion4, update))
}

func TestPauseStopsTheWalkAndResumeContinuesIt(t *testing.T) {
	const totalBytes, bytesPerSecond = 6_000_000, 400_000
	for name, test := range map[string]struct {
		versionCount  int
		pauseDuration time.Duration
	}{
		"key order":           {200, 20 * time.Second},
		"extent order":        {60, 20 * time.Second},
		"segments":            {1, 20 * time.Second},
		"beyond the deadline": {60, 2 * clustermap.ProgressDeadline},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.reduceLimits()
				var versions []storedVersion
				for _, key := range f.listRangeKeys(test.versionCount) {
					versions = append(versions, f.putLargeVersion(key, totalBytes/test.versionCount, 0))
				}
				f.setThrottle(bytesPerSecond)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				defer f.startWalk(1)()
				time.Sleep(2 * time.Second)
				for range 3 {
					f.setPaused(true)
					time.Sleep(time.Second)
					copiedBytes, report := f.sumCopiedBytes(), f.getSummary(1).Walk
					imported := f.getSummary(2).Stored
					time.Sleep(test.pauseDuration)
					require.Equal(t, copiedBytes, f.sumCopiedBytes())
					require.Equal(t, imported, f.getSummary(2).Stored)
					require.Equal(t, report, f.getSummary(1).Walk)
					require.Empty(t, f.listFailures(1))
					if test.pauseDuration > maxSuspendDuration {
						openExtents, err := f.WaitForLeader(2).Set.ListOpenExtents()
						require.NoError(t, err)
						require.Empty(t, openExtents)
					}

					f.setPaused(false)
					time.Sleep(1500 * time.Millisecond)
					require.Greater(t, f.sumCopiedBytes(), copiedBytes)
				}
				f.waitForCompletion(1)
				f.requireStoredIn(2, versions...)
				if test.pauseDuration < maxSuspendDuration {
					require.EqualValues(t, totalBytes, f.sumCopiedBytes(), "a short pause must repeat no copy")
				}
			})
		})
	}
}

func TestPausesDoNotCountTowardsTheProgressDeadline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putVersions(10)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		restart := f.crashSet(2)
		defer f.startWalk(1)()
		for range 8 {
			time.Sleep(10 * time.Second)
			require.False(t, f.getSummary(1).WalkActivity.IsOverdue)
			f.setPaused(true)
			time.Sleep(50 * time.Second)
			f.setPaused(false)
		}
		time.Sleep(clustermap.ProgressDeadline - time.Minute)
		require.True(t, f.getSummary(1).WalkActivity.IsOverdue)
		restart()
		f.waitForCompletion(1)
	})
}
