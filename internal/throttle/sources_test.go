package throttle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestSourcesOnTheSameNodesShareTheFloor(t *testing.T) {
	for _, test := range []struct{ nodeCount, sourceCount, expectedFloors int }{{18, 2, 2}, {80, 28, 10}, {1000, 100, 100}} {
		service := &Service{
			coordinator: coordinator{sources: map[clustermap.SetID]sourceState{}, nodeCount: test.nodeCount},
		}
		var reply rateReply
		for source := range clustermap.SetID(test.sourceCount) {
			var err error
			reply, err = service.handleGetRate(t.Context(), 0, rateRequest{Source: source})
			require.NoError(t, err)
		}
		require.InEpsilon(t, test.expectedFloors*floorRate, reply.AutomaticRate/reply.RateShare, 1e-9)
	}
}

func TestSourcesShareEachTargetByDemand(t *testing.T) {
	service := &Service{coordinator: coordinator{sources: map[clustermap.SetID]sourceState{}}}
	var reply rateReply
	for source, demand := range []Demand{{7: 1}, {9: 4}, {7: 3, 8: 2}} {
		var err error
		reply, err = service.handleGetRate(t.Context(), 0,
			rateRequest{Source: clustermap.SetID(source), Demand: demand})
		require.NoError(t, err)
	}
	require.InDelta(t, 0.5, reply.RateShare, 0.02)
	require.InDeltaMapValues(t, map[clustermap.SetID]float64{7: 0.725, 8: 1}, reply.TargetShares, 1e-9)
}
