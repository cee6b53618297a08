package catalogserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestIdleGatewayWritesToABusySetAlthoughItsLeaderPauses(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "first")
		leader := f.WaitForLeader(1)
		require.NoError(t, leader.Set.SkipPositions(480_000))
		time.Sleep(3 * time.Second)
		f.Network.Pause(rpctest.GetAddress(leader.ID))
		f.putVersion("key", "second")
		f.Network.Heal()
		time.Sleep(time.Second)
		require.EqualValues(t, 2, f.getCounts(1).Versions)
	})
}
