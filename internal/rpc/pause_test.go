package rpc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseCountsOnlyForTheRequestsThatSpanIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &Transport{}
		transport.stalls.recordTick()
		arrivalTime := time.Now()
		require.Zero(t, transport.GetOutageSince(arrivalTime))
		time.Sleep(5 * time.Second)
		require.Equal(t, 5*time.Second, transport.GetOutageSince(arrivalTime), "before the monitor's next tick")
		for range 40 {
			transport.stalls.recordTick()
			time.Sleep(silenceInterval)
		}
		require.Equal(t, 5*time.Second, transport.GetOutageSince(arrivalTime))
		require.Zero(t, transport.GetOutageSince(arrivalTime.Add(6*time.Second)))
	})
}
