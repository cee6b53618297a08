package governor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessorsFollowTheLoad(t *testing.T) {
	current, processors := policy{minProcessors: MinNodeProcessors, maxProcessors: 64}, 64
	runIntervals := func(count int, demandedCores, activeCount float64) int {
		for range count {
			current.addSample(min(demandedCores, float64(processors)), min(activeCount, float64(processors)))
			processors = current.chooseProcessors(processors)
		}
		return processors
	}
	require.Equal(t, 64, runIntervals(10, 0.01, 0), "an idle node")
	require.Equal(t, MinNodeProcessors, runIntervals(1, 0.5, 0), "a light load")
	require.Equal(t, busyGCPercent, current.chooseGCPercent())
	require.Equal(t, 64, runIntervals(8, 100, 0), "saturation")
	require.Equal(t, 4, runIntervals(60, 1.9, 0), "a medium load")
	require.Greater(t, runIntervals(60, 0.5, 16), 12, "threads that wait for disks or cores")
	require.Equal(t, 64, runIntervals(60, 0.01, 0), "idle again")
	require.Equal(t, idleGCPercent, current.chooseGCPercent())
	require.Equal(t, idleInterval, current.getInterval())
}

func TestProcessorsStayWithinTheInitialLimit(t *testing.T) {
	current := policy{minProcessors: MinNodeProcessors, maxProcessors: 2}
	current.addSample(2, 10)
	require.Equal(t, 2, current.chooseProcessors(2))
}

func TestMemoryIsReleasedOnceAfterEachLoad(t *testing.T) {
	var current policy
	countReleases := func(sampleCount int, usedCores float64) (releaseCount int) {
		for range sampleCount {
			current.addSample(usedCores, 0)
			if current.isReleaseDue() {
				releaseCount++
			}
		}
		return releaseCount
	}
	require.Zero(t, countReleases(1000, 0.01), "never busy")
	for range 2 {
		require.Zero(t, countReleases(10, 1))
		require.Zero(t, countReleases(1000, 1.1*maxIdleCores), "light traffic keeps its cache")
		require.Equal(t, 1, countReleases(1000, 0.01))
	}
}

func TestMemoryShortageHasHysteresis(t *testing.T) {
	require.True(t, isMemoryShort(-1<<20, false))
	require.False(t, isMemoryShort(shortageMarginBytes, false))
	require.True(t, isMemoryShort(shortageMarginBytes, true))
	require.False(t, isMemoryShort(2*shortageMarginBytes, true))
	require.False(t, isMemoryShort(readHeapMargin(), true), "a test has no limit")
}
