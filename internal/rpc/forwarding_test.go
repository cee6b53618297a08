package rpc_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

var targetAddress, relayAddress, callerAddress = rpctest.GetAddress(1), rpctest.GetAddress(2), rpctest.GetAddress(3)

// forwardingCluster is a cluster in which node 3 reaches node 1 only through node 2.
type forwardingCluster struct {
	*rpctest.Cluster
	finishedRequests chan string
}

func (c forwardingCluster) callTarget(ctx context.Context, request string) error {
	_, err := c.GetTransport(3).CallAddressWithFallback(ctx, targetAddress, rpc.ClassInteractive, testMethod, []byte(request))
	return err
}

func (c forwardingCluster) handleRequest(ctx context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	defer func() { c.finishedRequests <- string(request) }()
	switch string(request) {
	case "fail":
		return nil, errOfHandler
	case "block":
		<-ctx.Done()
	}
	return request, nil
}

func runWithForwarding(t *testing.T, test func(*testing.T, forwardingCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := forwardingCluster{rpctest.NewCluster(t, 3), make(chan string, 10)}
		c.GetTransport(1).Handle(testMethod, c.handleRequest)
		c.Partition([]string{callerAddress}, []string{targetAddress})
		require.ErrorIs(t, c.callTarget(t.Context(), "direct"), rpc.ErrNotSent)
		time.Sleep(2500 * time.Millisecond)
		require.True(t, c.GetTransport(3).IsForwarded(targetAddress))
		test(t, c)
	})
}

func TestForwardedCallReturnsTheResultOfItsHandler(t *testing.T) {
	runWithForwarding(t, func(t *testing.T, c forwardingCluster) {
		caller := c.GetTransport(3)
		reply, err := caller.CallAddressWithFallback(t.Context(), targetAddress, rpc.ClassInteractive, testMethod, []byte("a"), []byte("b"))
		require.NoError(t, err)
		require.Equal(t, "ab", string(reply))
		err = c.callTarget(t.Context(), "fail")
		require.ErrorIs(t, err, errOfHandler)
		require.NotErrorIs(t, err, rpc.ErrNotSent)
		require.NotErrorIs(t, err, rpc.ErrRelayFailed)
		_, err = caller.CallAddressWithFallback(t.Context(), targetAddress, rpc.ClassInteractive, testMethod+1)
		require.ErrorIs(t, err, rpc.ErrNotSent)
		require.ErrorIs(t, err, rpc.ErrUnknownMethod)
		require.Len(t, c.finishedRequests, 2)
		c.Heal()
		time.Sleep(3 * rpc.LinkCheckInterval)
		require.False(t, caller.IsForwarded(targetAddress))
	})
}

func TestCancellationOfAForwardedCallReachesItsHandler(t *testing.T) {
	runWithForwarding(t, func(t *testing.T, c forwardingCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := c.callTarget(ctx, "block")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, rpc.ErrNotSent)
		time.Sleep(time.Second)
		require.Len(t, c.finishedRequests, 1)
	})
}

func TestForwardedCallThatLosesAConnectionHasAnUnknownOutcome(t *testing.T) {
	for _, address := range []string{targetAddress, callerAddress} {
		runWithForwarding(t, func(t *testing.T, c forwardingCluster) {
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

func TestTargetRefusesARequestThatItsRelayHasDelayed(t *testing.T) {
	runWithForwarding(t, func(t *testing.T, c forwardingCluster) {
		c.SetLinkConditions(relayAddress, callerAddress, rpctest.Conditions{Delay: 100 * time.Millisecond})
		time.AfterFunc(50*time.Millisecond, func() { c.Block(relayAddress, targetAddress) }) // The timestamp is in transit.
		time.AfterFunc(rpc.MaxForwardingDelay+time.Second, func() { c.Unblock(relayAddress, targetAddress) })
		err := c.callTarget(t.Context(), "delayed")
		require.ErrorIs(t, err, rpc.ErrNotSent)
		require.ErrorContains(t, err, "expired")
		require.Empty(t, c.finishedRequests)
	})
}

func TestTargetRefusesAnEvictedCallerThatItsRelayAccepts(t *testing.T) {
	runWithForwarding(t, func(t *testing.T, c forwardingCluster) {
		c.EvictNode(3)
		c.RestartNode(1).Handle(testMethod, c.handleRequest)
		time.Sleep(100 * time.Millisecond)
		err := c.callTarget(t.Context(), "evicted")
		require.ErrorIs(t, err, rpc.ErrNotSent)
		require.ErrorIs(t, err, rpc.ErrEvicted)
		require.Empty(t, c.finishedRequests)
	})
}
