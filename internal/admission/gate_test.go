package admission

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var testResource = Resource{Name: "test", QueuedCost: 2, MinRate: 100}

// runGate admits pieces of cost 1 for each class for a minute, and returns their rates in its second half.
// getDelay is called for each piece.
func runGate(gate *Gate, getDelay func() time.Duration, classes ...Class) (rates [ClassCount]float64) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	var tasks sync.WaitGroup
	var mutex sync.Mutex
	startTime := time.Now()
	for _, class := range classes {
		tasks.Go(func() {
			for gate.RecordClient(); gate.Wait(WithClass(ctx, class), 1) == nil; gate.RecordClient() {
				mutex.Lock()
				gate.RecordDelay(getDelay())
				if time.Since(startTime) > 30*time.Second {
					rates[class] += 1.0 / 30
				}
				mutex.Unlock()
			}
		})
	}
	tasks.Wait()
	return rates
}

func getConstantDelay(delay time.Duration) func() time.Duration {
	return func() time.Duration { return delay }
}

func TestRateIsQueuedCostOverDelayAboveTheFloor(t *testing.T) {
	for delay, expected := range map[time.Duration]float64{time.Millisecond: 2000, 5 * time.Millisecond: 400, time.Second: 100} {
		synctest.Test(t, func(t *testing.T) {
			gate := NewGate(testResource)
			require.InEpsilon(t, expected, runGate(gate, getConstantDelay(delay), ClassMove)[ClassMove], 0.02)
			require.Equal(t, expected == testResource.MinRate, gate.GetResourceAtFloor() == "test")
		})
	}
}

func TestUnseenDelayBoundsTheRateOfAResourceWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resource := testResource
		resource.UnseenDelay = 4 * time.Millisecond
		require.InEpsilon(t, 500, runGate(NewGate(resource), getConstantDelay(0), ClassMove)[ClassMove], 0.02)
	})
}

func TestBoundedRateNeedsNoSlowStartAndRecoversFromStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resource := testResource
		resource.UnseenDelay = 4 * time.Millisecond
		gate, startTime := NewGate(resource), time.Now()
		require.InEpsilon(t, 500, gate.GetStatistics().Rate, 0.02)
		for range 50 {
			gate.RecordDelay(resource.UnseenDelay)
		}
		require.InEpsilon(t, 250, gate.GetStatistics().Rate, 0.02, "no work has waited yet")
		require.Greater(t, runGate(gate, func() time.Duration {
			if time.Since(startTime)%(5*time.Second) < 2*stepInterval {
				return 50 * time.Millisecond
			}
			return 0
		}, ClassMove)[ClassMove], 430.0)
	})
}

func TestGateFindsTheCapacityAndKeepsTheQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serviceTime = time.Millisecond
		var delaySum, sampleCount time.Duration
		emptyTime := time.Now()
		rates := runGate(NewGate(testResource), func() time.Duration {
			delay := max(time.Until(emptyTime), 0)
			emptyTime, delaySum, sampleCount = time.Now().Add(delay+serviceTime), delaySum+delay, sampleCount+1
			return delay
		}, ClassMove)
		require.Greater(t, rates[ClassMove], 850.0)
		require.Less(t, delaySum/sampleCount, 3*serviceTime)
	})
}

func TestClassesShareTheRateWhateverTheirConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates := runGate(NewGate(testResource), getConstantDelay(2*time.Millisecond),
			ClassStaging, ClassMove, ClassMove, ClassMove, ClassMove, ClassCompaction)
		require.InEpsilon(t, 600, rates[ClassStaging], 0.05)
		require.InEpsilon(t, 300, rates[ClassMove], 0.05)
		require.InEpsilon(t, 100, rates[ClassCompaction], 0.05)
	})
}

func TestOnlyBackgroundWorkBesideClientsWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeGate := NewGate(testResource)
		gate := nodeGate.NewSibling(testResource)
		hasWaited := func(class Class) bool {
			startTime := time.Now()
			for range 10 {
				require.NoError(t, gate.Wait(WithClass(t.Context(), class), 1))
			}
			return time.Since(startTime) > 0
		}
		require.False(t, hasWaited(ClassMove))
		nodeGate.RecordClient()
		require.True(t, hasWaited(ClassMove))
		require.False(t, hasWaited(ClassClient))
		nodeGate.SetMoveUnlimited(true)
		require.False(t, hasWaited(ClassMove))
		require.True(t, hasWaited(ClassRepair))
		time.Sleep(2 * clientInterval)
		require.False(t, hasWaited(ClassRepair))
	})
}

func TestRepairKeepsItsShareBehindALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		moves := slices.Repeat([]Class{ClassMove}, int(2*maxWait.Seconds()*testResource.MinRate))
		rates := runGate(NewGate(testResource), getConstantDelay(time.Second), append(moves, ClassCriticalRepair)...)
		require.Greater(t, rates[ClassCriticalRepair], ClassCriticalRepair.GetShare()*testResource.MinRate)
		require.Greater(t, rates[ClassMove], ClassMove.GetShare()*testResource.MinRate)
	})
}
