package migration

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func TestDividedSlotGroupIsCompactedWhileOtherRangesMove(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		moved := clustermap.SlotRange{Last: 8*1024 - 100}
		var kept []storedVersion
		for index := range 4000 {
			key := fmt.Sprint(index)
			if slot, _ := f.client.GetOwner(testBucket, key); slot < 8*1024 {
				if version := f.putVersion(key, strings.Repeat("x", 1000)+key); !moved.Contains(slot) {
					kept = append(kept, version)
				}
			}
		}
		f.UpdateSettings(settingstest.ApplyCommand(settings.SetThrottle{Throttle: clustermap.Throttle{BytesPerSecond: 5000}}))
		nearlyFull := *f.View.GetMap()
		nearlyFull.Drives = slices.Clone(nearlyFull.Drives)
		for index := range catalogtest.SetSize {
			nearlyFull.Drives[index].TotalBytes = 300_000
		}
		f.View.Publish(&nearlyFull, f.View.GetSettings())
		f.HandOff(moved, 2)
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(time.Minute)

		require.False(t, f.getSummary(1).Walk.Finished)
		extents, err := f.WaitForLeader(1).Set.ListExtents(0, 100)
		require.NoError(t, err)
		var storedBytes, keptBytes int64
		for _, descriptor := range extents {
			if descriptor.Layout.Slots.Contains(moved.Last) {
				storedBytes += descriptor.Length - descriptor.ListBytes
			}
		}
		for _, version := range kept {
			keptBytes += int64(len(version.body))
		}
		require.Positive(t, keptBytes)
		require.Equal(t, keptBytes, storedBytes)
		f.requireStoredIn(1, kept...)
	})
}
