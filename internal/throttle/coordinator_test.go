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
