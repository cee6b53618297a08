package governor

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestStealIsAShareOfTheDemandedTime(t *testing.T) {
	for name, test := range map[string]struct {
		perSecond                    procfs.CPUStat
		seconds                      int
		expectedRecent, expectedPeak float64
	}{
		"steady":           {procfs.CPUStat{User: 0.5, System: 0.4, SoftIRQ: 0.1, Steal: 1, Idle: 30}, 200, 0.5, 0.5},
		"onset":            {procfs.CPUStat{User: 1, Steal: 1}, 2, 0.32, 0.32},
		"idle machine":     {procfs.CPUStat{Steal: 0.01, Idle: 4}, 200, 0.04, 0.04},
		"counter restarts": {procfs.CPUStat{User: 1, Steal: -100}, 2, 0, 0},
	} {
		var meter StealMeter
		meter.addSample(time.Second, procfs.CPUStat{}, procfs.CPUStat{})
		for range test.seconds {
			meter.addSample(time.Second, procfs.CPUStat{}, test.perSecond)
		}
		recent, peak := meter.GetShares()
		require.InDelta(t, test.expectedRecent, recent, 0.01, name)
		require.InDelta(t, test.expectedPeak, peak, 0.01, name)
	}
}

func TestPeakOfStealOutlastsTheRecentShare(t *testing.T) {
	var meter StealMeter
	meter.addSample(time.Second, procfs.CPUStat{}, procfs.CPUStat{User: 1, Steal: 1})
	meter.addSample(10*time.Second, procfs.CPUStat{}, procfs.CPUStat{User: 10})
	recent, peak := meter.GetShares()
	require.InDelta(t, 0, recent, 0.01)
	require.InDelta(t, 0.36, peak, 0.01)
}
