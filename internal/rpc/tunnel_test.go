package rpc_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/wait"
)

var targetAddress, relayAddress, callerAddress = rpctest.GetAddress(1), rpctest.GetAddress(2), rpctest.GetAddress(3)

// tunnelCluster is a cluster in which node 3 reaches node 1 only through node 2.
type tunnelCluster struct {
	*rpctest.Cluster
	finishedRequests chan string
}

func (c tunnelCluster) callTarget(ctx context.Context, request string) error {
	_, err := c.GetTransport(3).CallAddress(ctx, targetAddress, rpc.ClassInteractive, testMethod, []byte(request))
	return err
}

func (c tunnelCluster) handleRequest(ctx context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	defer func() { c.finishedRequests <- string(request) }()
	switch string(request) {
	case "fail":
		return nil, errOfHandler
	case "block":
		<-ctx.Done()
	}
	return request, nil
}

func runWithTunnel(t *testing.T, test func(*testing.T, tunnelCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := tunnelCluster{rpctest.NewCluster(t, 3), make(chan string, 10)}
		c.GetTransport(1).Handle(testMethod, c.handleRequest)
		c.Partition([]string{callerAddress}, []string{targetAddress})
		require.ErrorIs(t, c.callTarget(t.Context(), "direct"), rpc.ErrNotSent)
		require.True(t, c.GetTransport(3).IsTunnelled(targetAddress))
		test(t, c)
	})
}

func TestTunnelledCallReturnsTheResultOfItsHandler(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, c tunnelCluster) {
		caller := c.GetTransport(3)
		reply, err := caller.CallAddress(t.Context(), targetAddress, rpc.ClassInteractive, testMethod, []byte("a"), []byte("b"))
		require.NoError(t, err)
		require.Equal(t, "ab", string(reply))
		err = c.callTarget(t.Context(), "fail")
		require.ErrorIs(t, err, errOfHandler)
		require.NotErrorIs(t, err, rpc.ErrNotSent)
		require.NotErrorIs(t, err, rpc.ErrRelayFailed)
		_, err = caller.CallAddress(t.Context(), targetAddress, rpc.ClassInteractive, testMethod+1)
		require.ErrorIs(t, err, rpc.ErrNotSent)
		require.ErrorIs(t, err, rpc.ErrUnknownMethod)
		require.Len(t, c.finishedRequests, 2)
		c.Heal()
		time.Sleep(5 * time.Second)
		require.False(t, caller.IsTunnelled(targetAddress))
	})
}

func TestCancellationOfATunnelledCallReachesItsHandler(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, c tunnelCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := c.callTarget(ctx, "block")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, rpc.ErrNotSent)
		time.Sleep(time.Second)
		require.Len(t, c.finishedRequests, 1)
	})
}

func TestTunnelledCallThatLosesAConnectionHasAnUnknownOutcome(t *testing.T) {
	for _, address := range []string{targetAddress, callerAddress} {
		runWithTunnel(t, func(t *testing.T, c tunnelCluster) {
			time.AfterFunc(time.Second, func() { c.ResetConnections(address) })
			err := c.callTarget(t.Context(), "block")
			require.ErrorIs(t, err, rpc.ErrConnectionLost)
			require.ErrorIs(t, err, rpc.ErrRelayFailed)
			require.NotErrorIs(t, err, rpc.ErrNotSent)
			time.Sleep(time.Minute)
			require.Len(t, c.finishedRequests, 1)
		})
	}
}

func TestRelayDiscardsARequestThatItCannotDeliverInTime(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, c tunnelCluster) {
		require.NoError(t, c.callTarget(t.Context(), "first"))
		c.Block(relayAddress, targetAddress)
		time.AfterFunc(10*time.Millisecond, func() { c.Pause(callerAddress) }) // The relay never sees the caller's close.
		time.AfterFunc(rpc.MaxTunnelDelay+time.Millisecond, func() { c.Unblock(relayAddress, targetAddress) })
		require.ErrorIs(t, c.callTarget(t.Context(), "delayed"), rpc.ErrConnectionLost)
		time.Sleep(time.Minute)
		require.Len(t, c.finishedRequests, 1)
	})
}

func TestRelayDiscardsARequestThatHasWaitedDuringItsPause(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, c tunnelCluster) {
		require.NoError(t, c.callTarget(t.Context(), "first"))
		c.GetTransport(2).BackdateLastTick(2 * time.Second)
		require.ErrorIs(t, c.callTarget(t.Context(), "delayed"), rpc.ErrConnectionLost)
		require.Len(t, c.finishedRequests, 1)
	})
}

func TestCutLinkFailsItsCallsInAboutASecond(t *testing.T) {
	for _, class := range []rpc.Class{rpc.ClassInteractive, rpc.ClassBulk, rpc.ClassPieces} {
		for _, cut := range [][2]string{{callerAddress, targetAddress}, {targetAddress, callerAddress}} {
			synctest.Test(t, func(t *testing.T) {
				c := rpctest.NewCluster(t, 3)
				c.GetTransport(1).Handle(testMethod, func(_ context.Context, from clustermap.NodeID, _ []byte) ([]byte, error) {
					return []byte{byte(from)}, nil
				})
				call := func() ([]byte, error) {
					return c.GetTransport(3).Call(t.Context(), 1, class, testMethod, make([]byte, 300_000))
				}
				_, err := call()
				require.NoError(t, err)
				c.Block(cut[0], cut[1])
				cutTime := time.Now()
				_, err = call()
				require.ErrorIs(t, err, rpc.ErrConnectionLost)
				reply, err := call()
				require.NoError(t, err)
				require.Equal(t, []byte{3}, reply, "the target sees the caller, not the relay")
				require.LessOrEqual(t, time.Since(cutTime), 1300*time.Millisecond)
			})
		}
	}
}

func TestPausedNodeKeepsItsCallsAndCausesNoTunnel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := tunnelCluster{rpctest.NewCluster(t, 3), make(chan string, 50)}
		c.GetTransport(1).Handle(testMethod, c.handleRequest)
		require.NoError(t, c.callTarget(t.Context(), "first"))
		for pause := 100 * time.Millisecond; pause < 4*time.Second; pause += 130 * time.Millisecond {
			c.Pause(targetAddress)
			time.AfterFunc(pause, func() { c.Resume(targetAddress) })
			require.NoError(t, c.callTarget(t.Context(), "paused"))
			time.Sleep(time.Second)
			require.False(t, c.GetTransport(3).HasTunnels())
		}
	})
}

func TestProbesForADeadNodeEndWithItsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := tunnelCluster{Cluster: rpctest.NewCluster(t, 6)}
		c.Pause(targetAddress)
		require.Error(t, c.callTarget(t.Context(), "dead"))
		time.Sleep(30 * time.Second)
		var requestCount atomic.Int64
		c.SetRequestObserver(func(string, rpc.Method, []byte) { requestCount.Add(1) })
		time.Sleep(time.Minute)
		require.Zero(t, requestCount.Load())
	})
}

func TestManySilentNodesCauseFewSearchesAndDelayNoOtherTunnel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, silentCount, duration = 64, 20, 40 * time.Second
		c := rpctest.NewCluster(t, nodeCount)
		caller := c.GetTransport(1)
		var requestCount atomic.Int64
		c.SetRequestObserver(func(string, rpc.Method, []byte) { requestCount.Add(1) })
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		defer calls.Wait()
		defer cancel()
		for node := clustermap.NodeID(nodeCount - silentCount + 1); node <= nodeCount; node++ {
			c.Pause(rpctest.GetAddress(node))
			calls.Go(func() {
				for wait.Sleep(ctx, 100*time.Millisecond) == nil {
					_, _ = caller.Call(ctx, node, rpc.ClassInteractive, testMethod) // Only its link check matters.
				}
			})
		}
		time.Sleep(duration)
		// Each node's first search, and then one in 5 s, asks six relays. Without slots they were 736 requests.
		require.LessOrEqual(t, requestCount.Load(), int64(6*(silentCount+duration/(5*time.Second)+1)))

		c.Partition([]string{rpctest.GetAddress(1)}, []string{rpctest.GetAddress(2)})
		callContext, cancelCall := context.WithTimeout(ctx, 1300*time.Millisecond)
		defer cancelCall()
		_, err := caller.Call(callContext, 2, rpc.ClassInteractive, testMethod)
		require.Error(t, err)
		require.True(t, caller.IsTunnelled(rpctest.GetAddress(2)))
	})
}

func TestRestartedNodeIsAdmittedThroughATunnel(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, c tunnelCluster) {
		for range 2 {
			caller := c.RestartNode(3)
			require.Eventually(t, func() bool {
				_, err := caller.Call(t.Context(), 1, rpc.ClassInteractive, testMethod)
				return err == nil
			}, 2*time.Second, 10*time.Millisecond)
		}
		require.EqualValues(t, 1, c.GetTransport(1).CountPeerRestarts())
	})
}

func TestTargetRefusesAnEvictedCallerThatItsRelayAccepts(t *testing.T) {
	runWithTunnel(t, func(t *testing.T, c tunnelCluster) {
		c.EvictNode(3)
		c.RestartNode(1).Handle(testMethod, c.handleRequest)
		time.Sleep(100 * time.Millisecond)
		err := c.callTarget(t.Context(), "evicted")
		require.ErrorIs(t, err, rpc.ErrNotSent)
		require.ErrorIs(t, err, rpc.ErrEvicted)
		require.Empty(t, c.finishedRequests)
	})
}
