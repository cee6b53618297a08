package catalogserver_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// writeThroughRelay stores three versions, and returns the address of the relay that the gateway then uses.
func (f *fixture) writeThroughRelay() string {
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
	require.NotNil(f.t, relayAddress.Load())
	return relayAddress.Load().(string)
}

func TestWriteThatAPausedRelayHoldsIsAppliedOnce(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		relayAddress := f.writeThroughRelay()
		f.Network.Pause(relayAddress)
		startTime := time.Now()
		f.deleteVersion("key", catalog.Selector{})
		require.Less(t, time.Since(startTime), time.Second)
		f.Network.Resume(relayAddress)
		time.Sleep(time.Second)
		require.EqualValues(t, 4, f.getCounts(1).Versions)
	})
}

func TestRelayThatCannotReachTheLeaderIsAvoided(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		leader := f.WaitForLeader(1)
		relayAddress := f.writeThroughRelay()
		f.Network.Partition([]string{relayAddress}, []string{rpctest.GetAddress(leader.ID)})
		const writeCount = 600 // for a minute, in which the relay's penalty ends twice
		var delays []time.Duration
		for range writeCount {
			startTime := time.Now()
			f.putVersion("key", "body")
			if delay := time.Since(startTime); delay > 100*time.Millisecond {
				delays = append(delays, delay)
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.Len(t, delays, 1)
		require.Less(t, delays[0], time.Second)
		require.EqualValues(t, 3+writeCount, f.getCounts(1).Versions)
	})
}

func TestAbandonedWriteIsRefusedAfterARequestedRelayResumes(t *testing.T) {
	runAtFormat(t, 1, clustermap.FormatVersion4, func(t *testing.T, f *fixture) {
		relayAddress := f.writeThroughRelay()
		f.Network.Pause(relayAddress)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := f.Gateway.Client.DeleteVersion(ctx, &catalog.DeleteRequest{Target: newTarget("key")})
		require.ErrorIs(t, err, catalog.ErrOutcomeUnknown)
		time.Sleep(100 * time.Millisecond)
		f.Network.Resume(relayAddress)
		time.Sleep(time.Minute)
		require.EqualValues(t, 3, f.getCounts(1).Versions)
	})
}

func TestSetOperationFindsTheNewLeaderAfterALinkToTheOldOneHasFailed(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		former := f.WaitForLeader(1)
		formerAddresses := []string{rpctest.GetAddress(former.ID)}
		f.Network.Partition(formerAddresses, []string{f.Gateway.Transport.GetAddress()})
		f.putVersion("key", "body")
		for _, voter := range catalog.GetVoters(f.View.GetMap(), 1) {
			if voter != former.ID {
				f.Network.Partition(formerAddresses, []string{rpctest.GetAddress(voter)})
			}
		}
		time.Sleep(5 * time.Second)
		summary, err := f.client.GetSummary(t.Context(), 1)
		require.NoError(t, err)
		require.NotEqual(t, former.ID, summary.Leader)
	})
}
