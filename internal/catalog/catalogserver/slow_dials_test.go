package catalogserver_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// restartGateway leaves the gateway without connections. Each set's preferred leader then leads it.
func (f *fixture) restartGateway() {
	time.Sleep(10 * time.Second)
	f.Gateway = f.StartNode(f.Gateway.ID, f.CrashNode(f.Gateway.ID))
	f.client = f.Gateway.Client
}

// delayGateway delays the gateway's frames in both directions. With the acceptor's dial back, a dial takes four times delay.
func (f *fixture) delayGateway(delay time.Duration) {
	for id := range f.Nodes {
		f.Network.SetLinkConditions(rpctest.GetAddress(f.Gateway.ID), rpctest.GetAddress(id), rpctest.Conditions{Delay: delay})
		f.Network.SetLinkConditions(rpctest.GetAddress(id), rpctest.GetAddress(f.Gateway.ID), rpctest.Conditions{Delay: delay})
	}
}

// callEverySet returns the time until all sets have answered the gateway.
func (f *fixture) callEverySet() time.Duration {
	startTime := time.Now()
	var calls sync.WaitGroup
	for _, set := range f.View.GetMap().ListLiveSets() {
		calls.Go(func() {
			_, err := f.client.GetSummary(f.t.Context(), set)
			assert.NoError(f.t, err)
		})
	}
	calls.Wait()
	return time.Since(startTime)
}

func (f *fixture) listPreferredLeaders() (leaders []clustermap.NodeID) {
	for _, set := range f.View.GetMap().ListLiveSets() {
		leaders = append(leaders, f.View.GetMap().GetPreferredLeader(set).Node)
	}
	return leaders
}

func (f *fixture) countConnectedLeaders() (count int) {
	for _, leader := range f.listPreferredLeaders() {
		if !f.Gateway.Transport.NeedsDial(leader) {
			count++
		}
	}
	return count
}

func TestGatewayWithSlowLinksFindsANewLeader(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.restartGateway()
		f.putVersion("key", "first")
		// The former leader stays a follower, because another voter is now preferred.
		next := *f.View.GetMap()
		next.Sets = []clustermap.Set{{ID: 1, Pool: 1, Members: next.Sets[0].Members, VoterIndexes: []int{1, 0, 2}}}
		f.View.Publish(&next, f.View.GetSettings())
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, f.WaitForLeader(1).ID)

		f.delayGateway(550 * time.Millisecond) // A round trip exceeds the timeout of a search.
		f.putVersion("key", "second")
	})
}

func TestSlowDialsToAllLeadersCauseFewSearches(t *testing.T) {
	const setCount = 30
	runWithFixture(t, setCount, func(t *testing.T, f *fixture) {
		f.restartGateway()
		f.delayGateway(400 * time.Millisecond)
		var askedNodes sync.Map
		var askedCount atomic.Int64
		f.Network.SetRequestObserver(func(address string, method rpc.Method, _ []byte) {
			if method == catalog.MethodGetLeader {
				if _, wasAsked := askedNodes.LoadOrStore(address, nil); !wasAsked {
					askedCount.Add(1)
				}
			}
		})
		require.Less(t, f.callEverySet(), 2500*time.Millisecond)
		time.Sleep(5 * time.Second)
		require.LessOrEqual(t, askedCount.Load(), int64(2*setCount), "the leaders, and at most half of the followers")
	})
}

func TestGatewayWithoutConnectionsFindsTheSuccessorsOfSilentLeaders(t *testing.T) {
	for setCount, limit := range map[int]time.Duration{2: 1200 * time.Millisecond, 10: 5 * time.Second} {
		runWithFixture(t, setCount, func(t *testing.T, f *fixture) {
			f.restartGateway()
			for _, leader := range f.listPreferredLeaders() {
				f.Network.Pause(rpctest.GetAddress(leader))
			}
			time.Sleep(10 * time.Second)
			require.Less(t, f.callEverySet(), limit)
		})
	}
}

func TestSlowDialToASourceIsHedgedOnAnOpenConnection(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.restartGateway()
		f.callEverySet()
		f.delayGateway(5 * time.Millisecond)
		for _, follower := range []clustermap.NodeID{2, 3} {
			f.Network.SetLinkConditions(rpctest.GetAddress(follower), rpctest.GetAddress(f.Gateway.ID), rpctest.Conditions{Delay: 100 * time.Millisecond})
		}
		for range 2 { // The second read makes this a frequent reader, which prefers a follower.
			_, err := f.client.ReadRetries(t.Context(), 1, catalog.RetryQuery{})
			require.NoError(t, err)
			time.Sleep(2 * time.Second)
		}
		require.NotEqual(t, f.Gateway.Transport.NeedsDial(2), f.Gateway.Transport.NeedsDial(3), "one follower is dialled")
	})
}

func TestGatewayConnectsToLeadersGraduallyAndStaysConnected(t *testing.T) {
	const setCount = 4
	runWithFixture(t, setCount, func(t *testing.T, f *fixture) {
		f.restartGateway()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go f.client.KeepLeadersConnected(ctx)
		time.Sleep(10 * time.Second)
		require.InDelta(t, setCount/2, f.countConnectedLeaders(), 1)
		time.Sleep(11 * time.Second)
		for range 180 { // An idle connection closes after two minutes.
			require.Equal(t, setCount, f.countConnectedLeaders())
			time.Sleep(time.Second)
		}
		f.delayGateway(400 * time.Millisecond)
		require.Less(t, f.callEverySet(), time.Second, "one round trip")
	})
}
