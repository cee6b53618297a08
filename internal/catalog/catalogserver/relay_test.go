package catalogserver_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestWriteThatAPausedRelayHoldsIsAppliedOnce(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.WaitForLeader(1).Transport.AlwaysAskForRelays()
		time.Sleep(2 * time.Second)
		var relayAddress atomic.Value
		f.Network.SetRequestObserver(func(address string, method rpc.Method, request []byte) {
			if method < rpc.MethodBaseReplica && len(request) > 0 {
				relayAddress.Store(address)
			}
		})
		for range 3 {
			f.putVersion("key", "body")
		}
		require.NotNil(t, relayAddress.Load())

		f.Network.Pause(relayAddress.Load().(string))
		startTime := time.Now()
		f.deleteVersion("key", catalog.Selector{})
		require.Less(t, time.Since(startTime), time.Second)
		f.Network.Resume(relayAddress.Load().(string))
		time.Sleep(time.Second)
		require.EqualValues(t, 4, f.getTally(1).Versions)
	})
}
