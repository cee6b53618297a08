package catalogserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
)

func (f *fixture) sendDelete(target catalog.Target, version catalog.Selector) (catalog.WriteResult, error) {
	return f.client.DeleteVersion(f.t.Context(), &catalog.DeleteRequest{Target: target, Version: version})
}

func TestDeleteByIDSucceedsWhenTheWalkOvertakesItsSourceRead(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		marker := f.putMarker("key")
		f.startDecommission()
		f.putMarker("other")
		f.delayRequestsToSource(f.WaitForLeader(2).ID, 200*time.Millisecond)
		awaitResult := startDelete(f.sendDelete, "key", marker)
		time.Sleep(5 * roundTrip)
		f.moveKey("key")
		result, err := awaitResult()
		require.NoError(t, err)
		require.True(t, result.Marker)
	})
}
