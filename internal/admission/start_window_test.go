package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testRoundTrip = 10 * time.Millisecond

func newTestStartWindow(processorCount int) *StartWindow {
	return NewStartWindow(func() { time.Sleep(testRoundTrip) }, func() int { return processorCount })
}

func TestStartWindowAdmitsItsSizeInEachRoundTripAndSharesItAmongKinds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processorCount, roundTripCount = 2, 30
		window := newTestStartWindow(processorCount)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for window.TryStart(StartRequest) {
		}
		var costs [startKindCount]atomic.Int64
		kinds := []StartKind{StartScan, StartRequest, StartKeyOperation}
		for _, kind := range kinds {
			for range 3000 {
				go func() {
					if window.WaitForStart(ctx, kind) == nil {
						costs[kind].Add(kind.getCost())
					}
				}()
			}
		}
		time.Sleep(roundTripCount*testRoundTrip + time.Millisecond)
		for _, kind := range kinds {
			require.InEpsilon(t, roundTripCount*processorCount*startCostPerProcessor/len(kinds), costs[kind].Load(), 0.07, "kind %d", kind)
		}
		require.False(t, window.TryStart(StartListing), "new work must not overtake the waiting work")
		time.Sleep(time.Minute)
		require.EqualValues(t, 3000*pageStartCost, costs[StartScan].Load())
		require.True(t, window.TryStart(StartListing))
		time.Sleep(2 * testRoundTrip)
	})
}

func TestStartWindowDelaysNothingBelowHalfOfItsSizeInARoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newTestStartWindow(1)
		for range 10 * startCostPerProcessor {
			require.True(t, window.TryStart(StartRequest))
			time.Sleep(2 * testRoundTrip / (startCostPerProcessor - 2))
		}
		time.Sleep(testRoundTrip)
	})
}

func TestStartWindowLosesNoWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // A lost waiter is a deadlock.
		window := NewStartWindow(func() {}, func() int { return 1 })
		var waiters sync.WaitGroup
		for index := range 16 {
			waiters.Go(func() {
				for range 2000 {
					if err := window.WaitForStart(t.Context(), StartKind(index)%startKindCount); err != nil {
						t.Error(err)
					}
				}
			})
		}
		waiters.Wait()
	})
}
