package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGroupsShareOperationsEquallyAfterOneHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 4
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		operations := &schedule{start: time.Now(), rate: 1000}
		var lastSecondCounts [groupCount]atomic.Int64
		var workers sync.WaitGroup
		for index := range 400 {
			workers.Go(func() {
				w, group := &scheduledWorker{inbox: make(chan uint64, 1)}, index%groupCount
				for operations.claimOperation(w, group) != 0 {
					if elapsed := time.Since(operations.start); elapsed > 2*time.Second {
						lastSecondCounts[group].Add(1)
					} else if group == 0 {
						time.Sleep(time.Second - elapsed)
					}
					time.Sleep(40 * time.Millisecond)
				}
			})
		}
		operations.runDispatcher(ctx)
		workers.Wait()
		for group := range groupCount {
			require.InDelta(t, 1000/groupCount, lastSecondCounts[group].Load(), 30)
		}
	})
}

func TestBurstsKeepTheMeanRate(t *testing.T) {
	operations := &schedule{rate: 1000, isBursty: true}
	for sequence, expected := range map[uint64]float64{300: 0.1, 600: 0.2, 800: 0.6, 1000: 1, 2600: 2.2} {
		require.InDelta(t, expected, operations.getDueTime(sequence).Sub(operations.start).Seconds(), 1e-6)
	}
}
