package rpc_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

var errOfHandler = rpc.NewError("test.of_handler", "error of the handler")

// runWithRelays starts nodes whose handler fails an empty request. The callers' target is node 1.
func runWithRelays(t *testing.T, nodeCount int, onRequest func(), test func(*testing.T, *rpctest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := rpctest.NewCluster(t, nodeCount)
		for _, transport := range cluster.Transports {
			transport.HandleRelayable(testMethod, func(_ clustermap.NodeID, request []byte, respond func([]byte, error)) {
				if onRequest(); len(request) == 0 {
					respond(nil, errOfHandler)
				} else {
					respond(request, nil)
				}
			})
		}
		test(t, cluster)
	})
}

func TestNodeAsksForRelaysOnlyWithManyCallersOnASlowNetwork(t *testing.T) {
	for _, test := range []struct {
		callerCount     int
		interval, delay time.Duration
		isExpected      bool
	}{
		{16, 10 * time.Millisecond, time.Millisecond, true},
		{16, 10 * time.Millisecond, 50 * time.Microsecond, false},
		{16, 20 * time.Millisecond, time.Millisecond, false},
		{4, 2 * time.Millisecond, time.Millisecond, false},
	} {
		runWithRelays(t, 1+test.callerCount, func() {}, func(t *testing.T, cluster *rpctest.Cluster) {
			cluster.SetConditions(rpctest.Conditions{Delay: test.delay})
			require.NoError(t, cluster.GetTransport(1).Ping(t.Context(), 2))
			sendRequests := func(interval time.Duration) {
				for range 5 * time.Second / interval {
					for _, caller := range cluster.Transports[1:] {
						caller.CallAsync(1, rpc.ClassInteractive, testMethod, func([]byte, error) {})
					}
					time.Sleep(interval)
				}
			}
			sendRequests(test.interval)
			require.Equal(t, test.isExpected, cluster.GetTransport(2).AsksForRelays(1), "%+v", test)
			require.Equal(t, test.isExpected, cluster.GetTransport(2).ProbeRelay(1, 3) != nil, "a node that needs relays is none")
			sendRequests(10 * test.interval)
			require.False(t, cluster.GetTransport(2).AsksForRelays(1))
		})
	}
}

func TestRelayJoinsRequests(t *testing.T) {
	const requestCount = 100
	arrivals := make(chan time.Time, requestCount)
	runWithRelays(t, 3, func() { arrivals <- time.Now() }, func(t *testing.T, cluster *rpctest.Cluster) {
		replies := make([]chan []byte, requestCount)
		for index := range replies {
			replies[index] = make(chan []byte, 1)
			cluster.GetTransport(3).CallThroughRelay(2, 1, testMethod, func(reply []byte, _ error) { replies[index] <- reply }, []byte{byte(index)})
			time.Sleep(200 * time.Microsecond)
		}
		arrivalTimes := map[time.Time]bool{}
		for index := range replies {
			require.Equal(t, []byte{byte(index)}, <-replies[index])
			arrivalTimes[<-arrivals] = true
		}
		require.LessOrEqual(t, len(arrivalTimes), requestCount/8)
	})
}

func TestErrorsThroughARelayTellWhetherTheRequestWasSent(t *testing.T) {
	runWithRelays(t, 3, func() {}, func(t *testing.T, cluster *rpctest.Cluster) {
		call := func() error {
			result := make(chan error, 1)
			cluster.GetTransport(3).CallThroughRelay(2, 1, testMethod, func(_ []byte, err error) { result <- err })
			return <-result
		}
		require.ErrorIs(t, call(), errOfHandler)
		require.NotErrorIs(t, call(), rpc.ErrRelayFailed)
		for _, silentNode := range []clustermap.NodeID{1, 2} {
			cluster.Pause(rpctest.GetAddress(silentNode))
			err := call()
			require.ErrorIs(t, err, rpc.ErrConnectionLost)
			require.NotErrorIs(t, err, rpc.ErrNotSent)
			err = call()
			require.ErrorIs(t, err, rpc.ErrNotSent)
			require.ErrorIs(t, err, rpc.ErrRelayFailed)
		}
	})
}

func TestRelayDeclinesTheRequestsThatWaitedDuringItsPause(t *testing.T) {
	runWithRelays(t, 3, func() {}, func(t *testing.T, cluster *rpctest.Cluster) {
		callThroughRelay := func() error {
			result := make(chan error)
			cluster.GetTransport(3).CallThroughRelay(2, 1, testMethod, func(_ []byte, err error) { result <- err }, []byte{1})
			return <-result
		}
		time.Sleep(1500 * time.Millisecond)
		require.NoError(t, callThroughRelay())
		cluster.GetTransport(2).BackdateLastTick(1500 * time.Millisecond)
		require.ErrorIs(t, callThroughRelay(), rpc.ErrNotSent, "before the monitor has resumed")
		time.Sleep(time.Second)
		require.ErrorIs(t, callThroughRelay(), rpc.ErrNotSent, "after the monitor has resumed")
		time.Sleep(2 * time.Second)
		require.NoError(t, callThroughRelay())
	})
}

func TestRelayDeclinesWhileItsHostWithholdsMoreCPUTimeThanOthers(t *testing.T) {
	for _, test := range []struct {
		relaySteal, peerSteal float64
		isDeclined            bool
	}{{0.3, 0.1, true}, {0.1, 0, false}, {0.3, 0.5, false}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := rpctest.NewCluster(t, 3)
			for index, steal := range []float64{test.peerSteal, test.relaySteal, test.peerSteal} {
				cluster.Link.GetStealShares = func() (recent, peak float64) { return steal, steal }
				cluster.RestartNode(clustermap.NodeID(index+1)).HandleRelayable(testMethod,
					func(_ clustermap.NodeID, _ []byte, respond func([]byte, error)) { respond(nil, nil) })
			}
			relay, gateway := cluster.GetTransport(2), cluster.GetTransport(3)
			for range 20 {
				relay.GetLink().RecordClient()
				require.NoError(t, relay.Ping(t.Context(), 1))
				time.Sleep(500 * time.Millisecond)
			}
			result := make(chan error)
			gateway.CallThroughRelay(2, 1, testMethod, func(_ []byte, err error) { result <- err })
			require.Equal(t, test.isDeclined, errors.Is(<-result, rpc.ErrNotSent), "%+v", test)
			require.Equal(t, test.isDeclined, gateway.ProbeRelay(2, 1) != nil)
			require.NoError(t, <-gateway.PingThroughRelay(2, 1), "a request that it has accepted is still awaited")
		})
	}
}
