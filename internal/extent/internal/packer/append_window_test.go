package packer

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestWindowAdmitsTheOldestBodiesAtTheRateOfAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window appendWindow
		var bodies sync.WaitGroup
		admitted, finish := make(chan int, 16), make(chan struct{})
		for age := range 16 {
			bodies.Go(func() {
				release, err := window.acquire(t.Context(), MaxPackedBytes, time.Now().Add(-time.Duration(age)*time.Second))
				defer release()
				assert.NoError(t, err)
				admitted <- age
				<-finish
			})
			synctest.Wait()
		}
		finishOne := func() (ages []int) {
			finish <- struct{}{}
			for synctest.Wait(); len(admitted) > 0; {
				ages = append(ages, <-admitted)
			}
			return ages
		}
		require.Equal(t, []int{0, 1, 15}, finishOne())
		window.recordAcknowledged(4 * MaxPackedBytes)
		require.ElementsMatch(t, []int{14, 13, 12}, finishOne())
		time.Sleep(windowTime)
		require.Empty(t, finishOne())
		close(finish)
		bodies.Wait()
	})
}
