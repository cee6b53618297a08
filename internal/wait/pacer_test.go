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

func TestFewClientsAreNotPaced(t *testing.T) {
	for _, test := range []struct {
		batchSize int
		share     float64
		isPaced   bool
	}{{16, 1, false}, {5, 1.0 / 3, false}, {40, 1, true}, {6, 1.0 / 28, true}, {1, 1.0 / 100, false}} {
		var pacer Pacer
		pacer.SetShare(test.share)
		now := time.Now()
		for range 200 {
			pacer.RecordBatch(now, test.batchSize)
		}
		require.Equal(t, test.isPaced, pacer.GetNextTime(time.Millisecond).After(now), "%+v", test)
		require.Equal(t, test.isPaced, pacer.IsLoaded())
	}
}
