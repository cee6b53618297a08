package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongTermDelayNeedsEnoughProbesAndOutlastsABurst(t *testing.T) {
	var measured probes
	recordDelays := func(count int, delay time.Duration) time.Duration {
		for range count {
			measured.addLongTermSample(delay)
		}
		return measured.GetLongTermDelay()
	}
	require.Zero(t, recordDelays(averagedProbeCount-1, 2*time.Millisecond))
	require.Equal(t, 2*time.Millisecond, recordDelays(1, 2*time.Millisecond))
	recordDelays(longTermProbeCount, 2*time.Millisecond)
	require.Less(t, recordDelays(8, maxDelaySample), 3*time.Millisecond)
	require.InEpsilon(t, 6*time.Millisecond, recordDelays(4*longTermProbeCount, 6*time.Millisecond), 0.02)
}
