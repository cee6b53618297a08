package wait

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalGrowsWithTheBatchSize(t *testing.T) {
	for batchSize, expected := range map[int]time.Duration{mediumBatchSize: 0, (mediumBatchSize + largeBatchSize) / 2: largeBatchInterval / 2, 1000: largeBatchInterval} {
		var pacer Pacer
		now := time.Now()
		for range 200 {
			pacer.RecordBatch(now, batchSize)
		}
		require.InDelta(t, expected, pacer.GetNextTime(pacer.GetLoadInterval(now)).Sub(now), float64(time.Microsecond))
		require.Zero(t, pacer.GetLoadInterval(now.Add(time.Second)), "the load has ended")
	}
}
