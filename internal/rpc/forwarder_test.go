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

// Node 6 calls node 1, and nodes 2 to 5 may relay. Node 2 is its first choice.
const forwardingNode, firstRelay, secondRelay clustermap.NodeID = 6, 2, 3

// callFunc returns the node from which the target has received the request.
type callFunc func(rpc.Method) (sender clustermap.NodeID, err error)

// runWithForwarder starts a target that asks for relays, and replies after handlerDelay.
func runWithForwarder(t *testing.T, handlerDelay time.Duration, test func(*testing.T, *rpctest.Cluster, *rpc.Forwarder, callFunc)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := rpctest.NewCluster(t, int(forwardingNode))
		for _, transport := range cluster.Transports {
			for _, method := range []rpc.Method{testMethod, testMethod + 1} {
				transport.HandleRelayable(method, func(from clustermap.NodeID, _ []byte, respond func([]byte, error)) {
					time.AfterFunc(handlerDelay, func() { respond([]byte{byte(from)}, nil) })
				})
			}
		}
		clusterMap := &clustermap.Map{}
		forwarder := cluster.GetTransport(forwardingNode).NewForwarder(rpc.ForwarderConfig{
			Method: testMethod, GetMap: func() *clustermap.Map { return clusterMap },
			ListCandidates: func(*clustermap.Map, clustermap.NodeID) []clustermap.NodeID { return []clustermap.NodeID{5, 4, 3, 2} },
		})
		var call callFunc = func(method rpc.Method) (sender clustermap.NodeID, err error) {
			result := make(chan error, 1)
			forwarder.CallAsync(1, rpc.ClassInteractive, method, func(reply []byte, err error) {
				if err == nil {
					sender = clustermap.NodeID(reply[0])
				}
				result <- err
			})
			err = <-result
			return sender, err
		}
		cluster.GetTransport(1).AlwaysAskForRelays()
		time.Sleep(2 * time.Second)
		call.requireSenders(t, forwardingNode, forwardingNode) // The first learns of the request for relays, and the second chooses one.
		test(t, cluster, forwarder, call)
	})
}

func (call callFunc) requireSenders(t *testing.T, expectedSenders ...clustermap.NodeID) {
	t.Helper()
	for index, expected := range expectedSenders {
		sender, err := call(testMethod)
		require.NoError(t, err)
		require.Equal(t, expected, sender, "call %d", index)
	}
}

func TestForwarderRelaysOnlyItsMethodAndKeepsCallingDirectly(t *testing.T) {
	runWithForwarder(t, 0, func(t *testing.T, _ *rpctest.Cluster, forwarder *rpc.Forwarder, call callFunc) {
		sender, err := call(testMethod + 1)
		require.NoError(t, err)
		require.Equal(t, forwardingNode, sender)
		require.Zero(t, forwarder.CountIndirectCalls())

		call.requireSenders(t, firstRelay, firstRelay)
		time.Sleep(2 * time.Second)
		call.requireSenders(t, forwardingNode, firstRelay)
		require.EqualValues(t, 3, forwarder.CountIndirectCalls())
	})
}

func TestForwarderWaitsForASlowTarget(t *testing.T) {
	runWithForwarder(t, 1500*time.Millisecond, func(t *testing.T, _ *rpctest.Cluster, _ *rpc.Forwarder, call callFunc) {
		call.requireSenders(t, firstRelay)
	})
}

func TestForwarderAvoidsABlockingRelayUntilItPassesAProbe(t *testing.T) {
	runWithForwarder(t, 0, func(t *testing.T, cluster *rpctest.Cluster, _ *rpc.Forwarder, call callFunc) {
		call.requireSenders(t, firstRelay)
		cluster.Pause(rpctest.GetAddress(firstRelay))
		startTime := time.Now()
		_, err := call(testMethod)
		require.ErrorIs(t, err, rpc.ErrRelayFailed)
		require.ErrorIs(t, err, rpc.ErrConnectionLost)
		require.Less(t, time.Since(startTime), time.Second)
		call.requireSenders(t, forwardingNode, secondRelay)

		cluster.Resume(rpctest.GetAddress(firstRelay))
		time.Sleep(30 * time.Second)
		call.requireSenders(t, forwardingNode, secondRelay) // The first call starts the probe.
		time.Sleep(2 * time.Second)
		call.requireSenders(t, forwardingNode, firstRelay)
	})
}
