package catalogserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestReturningLeaderWaitsForPinsAgain(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		leader, extents := f.WaitForLeader(1), []record.ExtentID{1}
		require.Empty(t, leader.Set.SelectUnpinned(extents))
		f.Network.Pause(rpctest.GetAddress(leader.ID))
		time.Sleep(13 * time.Second)
		require.NotEqual(t, leader.ID, f.WaitForLeader(1).ID)
		f.Network.Resume(rpctest.GetAddress(leader.ID))
		require.Eventually(t, leader.Set.Group().IsLeader, time.Minute, 10*time.Millisecond)

		require.Empty(t, leader.Set.SelectUnpinned(extents), "the pins went to the other leader")
		time.Sleep(catalogserver.DropGracePeriod)
		require.Equal(t, extents, leader.Set.SelectUnpinned(extents))
	})
}
