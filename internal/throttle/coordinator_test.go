package throttle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestSourcesShareEachTargetByDemand(t *testing.T) {
	c := &coordinator{sources: map[clustermap.SetID]sourceState{}}
	var reply shares
	for source, demand := range []Demand{{7: 1}, {9: 4}, {7: 3, 8: 2}} {
		var err error
		reply, err = c.handleGetShares(t.Context(), 0,
			sharesRequest{Source: clustermap.SetID(source), Demand: demand})
		require.NoError(t, err)
	}
	require.InDelta(t, 0.5, reply.RateShare, 0.02)
	require.InDeltaMapValues(t, map[clustermap.SetID]float64{7: 0.725, 8: 1}, reply.TargetShares, 1e-9)
}

func TestSetWithMoreWorkLeftThanTheOthersIsUrgent(t *testing.T) {
	c := &coordinator{sources: map[clustermap.SetID]sourceState{}}
	for source, demand := range []Demand{{7: 90, 8: 10}, {8: 100}, {9: 60, 10: 40}, {10: 99.9, 11: 0.1}} {
		_, err := c.handleGetShares(t.Context(), 0, sharesRequest{Source: clustermap.SetID(source), Demand: demand})
		require.NoError(t, err)
	}
	// The sources have equal work. The targets' weighted mean is 108.5, and set 12 takes no part.
	for set, expected := range map[clustermap.SetID]float64{0: 1, 3: 1, 7: 0.5, 8: 1.06, 9: 0.5, 10: 2, 11: 0.5, 12: 1} {
		priority, err := c.handleGetPriority(t.Context(), 0, set)
		require.NoError(t, err)
		require.InDelta(t, expected, priority, 0.01, "set %d", set)
	}
}
