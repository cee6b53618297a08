package rpc_test

import (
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
