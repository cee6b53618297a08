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

// setPressure gives every node clients with that backlog.
func (f *fixture) setPressure(pressure float64) {
	for _, node := range f.Nodes {
		link := node.Transport.GetLink()
		link.SetPressureMeter(func() float64 {
			link.RecordClient()
			return pressure
		})
	}
}

func TestWalkYieldsToAnOverloadAndStillFinishes(t *testing.T) {
	const totalBytes, bytesPerSecond = 6_000_000, 400_000
	for name, versionCount := range map[string]int{"key order": 200, "extent order": 60, "segments": 1} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.reduceLimits()
				var versions []storedVersion
				for _, key := range f.listRangeKeys(versionCount) {
					versions = append(versions, f.putLargeVersion(key, totalBytes/versionCount, 0))
				}
				f.setPressure(0)
				f.setThrottle(bytesPerSecond)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				defer f.startWalk(1)()
				time.Sleep(2 * time.Second)
				for range 3 {
					f.setPressure(2)
					time.Sleep(2 * time.Second)
					copiedBytes, imported := f.sumCopiedBytes(), f.getSummary(2).Stored
					time.Sleep(7 * time.Second)
					require.Equal(t, copiedBytes, f.sumCopiedBytes())
					require.Equal(t, imported, f.getSummary(2).Stored)

					f.setPressure(0)
					time.Sleep(2 * time.Second)
					require.Greater(t, f.sumCopiedBytes(), copiedBytes)
				}
				f.setPressure(2)
				f.waitUntilWalkIsFinished(1, 2*time.Minute, time.Second)
				f.requireStoredIn(2, versions...)
				require.EqualValues(t, totalBytes, f.sumCopiedBytes(), "yielding must repeat no copy")
			})
		})
	}
}

func TestWalkDoesNotYield(t *testing.T) {
	for name, configure := range map[string]func(*fixture){
		"with throttle max": func(f *fixture) {
			f.UpdateSettings(settingstest.ApplyCommand(settings.SetThrottle{Throttle: clustermap.Throttle{Unlimited: true}}))
		},
		"to a small backlog": func(f *fixture) { f.setPressure(0.9) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				versions := f.putVersions(30)
				f.setPressure(2)
				configure(f)
				time.Sleep(2 * time.Second)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				f.finishWalk(1)
				f.requireStoredIn(2, versions...)
				for _, service := range f.services {
					require.Zero(t, service.config.Throttle.GetMoveYieldTime())
				}
			})
		})
	}
}
