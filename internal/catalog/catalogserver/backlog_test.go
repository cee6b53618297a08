package catalogserver_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/reserve"
)

func TestDeleteWaitsForTheBacklogOfANearlyFullFollower(t *testing.T) {
	const capacityBytes, freeBytes = 1 << 30, 128 << 20
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		first, second := f.putVersion("key", ""), f.putVersion("key", "")
		for _, node := range f.Nodes {
			node.FS.SetCapacity(capacityBytes)
			usage, err := node.FS.GetUsage()
			require.NoError(t, err)
			filler, err := node.FS.Open("filler", drive.Create)
			require.NoError(t, err)
			require.NoError(t, errors.Join(filler.Preallocate(0, usage.AvailableBytes-freeBytes), filler.Close()))
		}
		measureDelete := func(version catalog.Selector) time.Duration {
			start := time.Now()
			f.deleteVersion("key", version)
			return time.Since(start)
		}
		follower := f.Nodes[f.WaitForLeader(1).ID%catalogtest.SetSize+1].Set
		require.NoError(t, follower.MeasureSpaceWithBacklog(freeBytes))
		require.Equal(t, reserve.LevelLow, follower.GetLocalSpace().Level)
		// A backlog that follows a periodic measurement lasts for a whole interval.
		require.Eventually(t, func() bool { return !follower.GetLocalSpace().HasBacklog }, 2*time.Second, time.Millisecond)
		// The leader forgets the first backlog within one interval. The second must not coincide with a measurement.
		time.Sleep(time.Second + time.Millisecond)
		require.NoError(t, follower.MeasureSpaceWithBacklog(freeBytes))
		require.Eventually(t, func() bool { return f.WaitForLeader(1).Set.Group().GetVoterSpace().HasBacklog },
			time.Second, time.Millisecond)
		require.InDelta(t, 550*time.Millisecond, measureDelete(first), float64(50*time.Millisecond))

		time.Sleep(time.Second)
		require.Less(t, measureDelete(second), 50*time.Millisecond)
	})
}
