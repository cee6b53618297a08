package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBudgetAdmitsItsShareLessTheExcessOfOtherUsers(t *testing.T) {
	const capacity = 1000
	for otherRate, expected := range map[float64]float64{0: 500, 250: 500, 500: 300, 1000: minShare * capacity} {
		synctest.Test(t, func(t *testing.T) {
			var ownCost float64
			startTime := time.Now()
			gate := NewGate(testResource).NewBudgetSibling(Budget{
				Name: "test", Capacity: capacity, MaxShare: 0.5,
				// The counter has run for an hour before the first piece.
				ReadUsage: func() float64 { return ownCost + otherRate*(3600+time.Since(startTime).Seconds()) },
			})
			getDelay := func() time.Duration {
				gate.mutex.Lock()
				defer gate.mutex.Unlock()
				ownCost++
				return time.Second
			}
			require.InEpsilon(t, expected, runGate(gate, getDelay, ClassMove)[ClassMove], 0.03)
			require.Equal(t, otherRate == capacity, gate.GetResourceAtFloor() == "test")
		})
	}
}

func TestBudgetIgnoresACounterThatStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(testResource).NewBudgetSibling(Budget{Capacity: 1000, ReadUsage: func() float64 { return 0 }})
		require.InEpsilon(t, 800, runGate(gate, getConstantDelay(0), ClassMove)[ClassMove], 0.02)
	})
}

func TestUsageIsTheRecentShareOfTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodeGate := NewGate(testResource).ReportUsage(0)
		gate := nodeGate.NewBudgetSibling(Budget{Name: "budget", Capacity: 100, MaxShare: 0.5}).ReportUsage(7)
		for _, pieceRate := range []time.Duration{40, 10} {
			for range 3 * usagePeriod / time.Second * pieceRate {
				gate.RecordClient()
				require.NoError(t, gate.Wait(WithClass(t.Context(), ClassMove), 1))
				time.Sleep(time.Second / pieceRate)
				nodeGate.ListUsage()
			}
			require.Equal(t, []Usage{{"budget", 7, float64(pieceRate) / 50}}, nodeGate.ListUsage())
		}
	})
}

func TestBudgetMakesUpForALateTimerButNotForIdleTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(testResource).NewBudgetSibling(Budget{Capacity: 2000, MaxShare: 0.5})
		// countAdmitted queues pieces of a millisecond, and fires their timer after delay.
		countAdmitted := func(delay time.Duration) int {
			const pieceCount = 100
			for range pieceCount {
				gate.addWaiter(ClassMove, 1)
			}
			gate.timer.Stop()
			time.Sleep(delay)
			gate.handleTimer()
			admittedCount := pieceCount - len(gate.waiters)
			time.Sleep(time.Second)
			return admittedCount
		}
		require.Equal(t, 3, countAdmitted(0))
		require.Equal(t, 3+15, countAdmitted(15*time.Millisecond))
		require.Equal(t, 3+23, countAdmitted(time.Second))
		require.Equal(t, 3, countAdmitted(0))
	})
}
