package wait

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffDoublesUpToMaxAndResets(t *testing.T) {
	backoff := Backoff{Min: time.Second, Max: 5 * time.Second}
	for range 2 {
		for _, limit := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 5 * time.Second, 5 * time.Second} {
			delay := backoff.NextDelay()
			require.LessOrEqual(t, delay, limit)
			require.GreaterOrEqual(t, delay, limit/2)
		}
		backoff.Reset()
	}
}
