package throttle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestSourcesOnTheSameNodesShareTheFloor(t *testing.T) {
	for _, test := range []struct{ nodeCount, sourceCount, expectedFloors int }{{18, 2, 2}, {80, 28, 10}, {1000, 100, 100}} {
		service := &Service{coordinator: coordinator{lastSeen: map[clustermap.SetID]time.Time{}, nodeCount: test.nodeCount}}
		var reply rateReply
		for source := range clustermap.SetID(test.sourceCount) {
			var err error
			reply, err = service.handleGetRate(t.Context(), 0, rateRequest{Source: source})
			require.NoError(t, err)
		}
		require.InEpsilon(t, test.expectedFloors*floorRate, reply.AutomaticRate*float64(reply.SourceCount), 1e-9)
	}
}
