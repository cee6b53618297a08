package migration

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// startThrottledWalk moves 60 versions of 100,000 bytes from set 1 to set 2, and returns when the walk has run for 2 s.
func (f *fixture) startThrottledWalk(bytesPerSecond int64) (stop func()) {
	for _, key := range f.listRangeKeys(60) {
		f.putLargeVersion(key, 100_000, 0)
	}
	f.reduceLimits()
	f.setThrottle(bytesPerSecond)
	f.HandOff(catalogtest.GetAllSlots(), 2)
	f.startRun()
	stop = f.startWalk(1)
	time.Sleep(2 * time.Second)
	return stop
}

func (f *fixture) requireNoCopies() {
	f.t.Helper()
	time.Sleep(time.Second)
	copiedBytes := f.sumCopiedBytes()
	time.Sleep(10 * time.Second)
	require.Equal(f.t, copiedBytes, f.sumCopiedBytes())
}

func TestPauseEarnsNoThrottleCredit(t *testing.T) {
	const bytesPerSecond = 400_000
	runWithFixture(t, func(t *testing.T, f *fixture) {
		defer f.startThrottledWalk(bytesPerSecond)()
		copiedBytes := f.sumCopiedBytes()
		for range 10 {
			f.setPaused(true)
			time.Sleep(5 * time.Second)
			f.setPaused(false)
			time.Sleep(100 * time.Millisecond)
		}
		const readBytes = bytesPerSecond / fixedRateReadsPerSecond // a permit is charged as a whole
		require.LessOrEqual(t, f.sumCopiedBytes()-copiedBytes, 10.0*(bytesPerSecond/10+readBytes))
	})
}

func TestLeaderWithOlderSettingsThanItsSetMovesNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		defer f.startThrottledWalk(400_000)()
		paused := settingstest.Update(f.View.GetSettings(), clustermap.FormatVersion4, settingstest.ApplyCommand(settings.SetPaused{IsPaused: true}))
		require.NoError(t, f.client.ApplySettings(t.Context(), 1, paused))
		f.requireNoCopies()

		f.View.Publish(f.View.GetMap(), paused)
		f.setPaused(false)
		f.waitForCompletion(1)
	})
}

func TestFailingBatchDoesNotBlockItsTargetUnderASlowThrottle(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.listRangeKeys(4)
		failing, err := f.getVersion(f.putLargeVersion(keys[0], 600_000, 0))
		require.NoError(t, err)
		var others []storedVersion
		for _, key := range keys[1:] {
			others = append(others, f.putLargeVersion(key, 100_000, 0))
		}
		for _, member := range f.View.GetMap().GetSet(1).Members {
			f.Nodes[member.Node].FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationRead && name == format.GetShardPath(failing.Location[0].Extent) {
					return syscall.ENOMEM
				}
				return nil
			})
		}
		f.setThrottle(10_000)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(3 * time.Minute)
		require.EqualValues(t, len(others), f.getSummary(1).Walk.Moved.Versions)
		f.requireStoredIn(2, others...)
	})
}
