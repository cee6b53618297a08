package peer

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPenaltyEndsByTimeOrByAProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker Tracker[int]
		probeCount, probeErr := 0, errors.New("no route")
		isAvoided := func() bool {
			defer synctest.Wait()
			return tracker.IsAvoidedUntilProbed(1, time.Minute, func() error { probeCount++; return probeErr })
		}
		require.False(t, isAvoided())
		tracker.RecordFailure(1, time.Minute)
		require.Equal(t, time.Minute, tracker.GetRemainingPenalty(1, time.Now()))
		require.Zero(t, tracker.GetRemainingPenalty(2, time.Now()))

		time.Sleep(2 * time.Minute)
		require.Zero(t, tracker.GetRemainingPenalty(1, time.Now()))
		require.Equal(t, []bool{true, true}, []bool{isAvoided(), isAvoided()})
		require.Equal(t, 1, probeCount, "one probe for each penalty")
		probeErr = nil
		time.Sleep(2 * time.Minute)
		require.True(t, isAvoided(), "the probe has not ended yet")
		require.False(t, isAvoided())
	})
}
