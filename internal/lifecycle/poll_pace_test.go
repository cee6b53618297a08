package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedSlowPassesDelayTheNextPoll(t *testing.T) {
	var pace pollPace
	var delays []time.Duration
	for _, milliseconds := range []time.Duration{600, 1, 600, 1, 200, 300, 900, 900} {
		delays = append(delays, pace.recordPass(milliseconds*time.Millisecond)/time.Second)
	}
	require.Equal(t, []time.Duration{1, 1, 1, 1, 1, 20, 30, 60}, delays)
}
