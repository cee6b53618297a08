package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSharedCallServesEachCallerWithACallThatBeginsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared SharedCall[int]
		var callCount int
		countCall := func() (int, error) {
			callCount++
			time.Sleep(time.Second)
			return callCount, nil
		}
		results := make(chan int, 100)
		for range cap(results) {
			go func() {
				value, _ := shared.Do(t.Context(), countCall)
				results <- value
			}()
			synctest.Wait()
		}
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		_, err := shared.Do(canceled, countCall)
		require.ErrorIs(t, err, context.Canceled)

		require.Equal(t, 1, <-results)
		for range cap(results) - 1 {
			require.Equal(t, 2, <-results)
		}
		value, err := shared.Do(t.Context(), countCall)
		require.NoError(t, err)
		require.Equal(t, 3, value)
	})
}
