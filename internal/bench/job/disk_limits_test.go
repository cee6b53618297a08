package job

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveLimitsMatchTheirArithmetic(t *testing.T) {
	disks := Disks{BytesPerSecond: 100, SetSize: 16, Parity: 4}
	const targetRate = 100 * 12.0 / 16 / 2 // of one disk, which writes parity too and reads both back
	rebalance := moveShape{sourceCount: 32, targetCount: 16, isRebalance: true}
	decommission := moveShape{sourceCount: 16, targetCount: 32}
	outOfFivePools := moveShape{sourceCount: 16, targetCount: 64}
	for name, test := range map[string]struct {
		shape    moveShape
		demand   clientDemand
		expected float64
	}{
		"idle rebalance":                    {rebalance, clientDemand{}, 16 * targetRate},
		"idle decommission":                 {decommission, clientDemand{}, 32 * targetRate},
		"the sources limit":                 {outOfFivePools, clientDemand{}, 16 * 100},
		"a sixth of reads, third of writes": {rebalance, clientDemand{reads: 6, writes: 6}, (16 - 1 - 2) * targetRate},
		"five sixths of reads, all writes":  {decommission, clientDemand{reads: 6, writes: 3}, (32 - 5 - 3) * targetRate},
		"the sources keep a tenth of reads": {outOfFivePools, clientDemand{reads: 10, writes: 5}, (16 - 1) * 100},
		"clients leave nothing":             {rebalance, clientDemand{writes: 60}, 0},
	} {
		require.InDelta(t, test.expected, disks.getMoveLimit(test.shape, test.demand), 1e-9, name)
	}
}
