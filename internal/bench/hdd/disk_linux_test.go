package hdd

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDiskChargesSeeksAndTransfersTimesTheSlowdown(t *testing.T) {
	// A seek takes 2 ms and a megabyte 1 ms, both times 3.
	model := newDisk(2*time.Millisecond, 1e9, 3)
	model.read(1e9, 1e6)
	model.read(1e9+1e6, 1e6) // sequential
	model.write(5e9, 4e6)
	model.flush()
	stats := model.getStats()
	require.EqualValues(t, 2, stats.Seeks)
	require.InDelta(t, 3*(0.002+0.004), stats.WriteSeconds, 1e-6)
	require.InDelta(t, 3*(2*0.002+0.006), stats.BusySeconds, 1e-6)
}
