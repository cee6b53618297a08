package migration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/knownissue"
)

func TestKnownIssueStoppedRunKeepsTheSegmentsOfALargeBody(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		f.putLargeVersion("master", 3_000_000, 0)
		f.setThrottle(30_000)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		stopWalk := f.startWalk(1)
		time.Sleep(45 * time.Second)
		stopWalk()
		f.reclaimSealedRanges(1)
		f.SetRun(0)
		time.Sleep(time.Hour)
		extents, err := f.WaitForLeader(2).Set.ListExtents(0, 1000)
		require.NoError(t, err)
		var violation error
		for _, descriptor := range extents {
			if descriptor.LiveBytes > 0 {
				violation = fmt.Errorf("an hour after the stop, extent %d of the target keeps %d bytes that no version uses", descriptor.ID, descriptor.LiveBytes)
			}
		}
		knownissue.ExpectFailure(t, "bug-space-and-counts-around-a-move.md", violation)
	})
}
