package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHardDisksTakeFewBlocksUnlessTheLogGrowsQuickly(t *testing.T) {
	for bytesPerSecond, expectedCount := range map[float64]int{0: 100, 50e3: 100, largeLogBytes: 300, 100e6: 600} {
		var pace logPace
		startTime, blockCount, delay := time.Now(), 0, time.Second
		for now := startTime; now.Sub(startTime) < 5*time.Minute; now = now.Add(delay) {
			delay = pace.recordWrite(now, int64(bytesPerSecond*delay.Seconds()))
			if blockCount++; blockCount < burstBlockCount {
				require.Equal(t, minHardDiskLogInterval, delay)
			}
		}
		require.InDelta(t, expectedCount, blockCount, 4*burstBlockCount, "at %v bytes per second", bytesPerSecond)
	}
}

func TestLogAfterALargeCheckpointIsLimitedToAFractionOfIt(t *testing.T) {
	for checkpointBytes, expected := range map[int64]int64{0: 8 << 20, 1 << 30: 1 << 30, 4 << 30: 2 << 30, 16 << 30: 4 << 30} {
		require.Equal(t, expected, computeMaxLogBytes(checkpointBytes))
	}
}
