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

func TestOnlyCallsOfABackloggedConnectionWaitForALaterWrite(t *testing.T) {
	const blockingMethod, messageMethod = testMethod + 1, testMethod + 2
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, call func() error) {
		caller, peer := cluster.GetTransport(1), cluster.GetTransport(2)
		release, messages := make(chan struct{}), make(chan struct{}, 1)
		peer.Handle(blockingMethod, func(context.Context, clustermap.NodeID, []byte) ([]byte, error) {
			<-release
			return nil, nil
		})
		peer.HandleMessage(messageMethod, func(clustermap.NodeID, []byte) { messages <- struct{}{} })
		addPendingCalls := func(callCount int) {
			for range callCount {
				caller.CallAsync(2, rpc.ClassInteractive, blockingMethod, func([]byte, error) {})
			}
			synctest.Wait()
		}
		measureCall := func() time.Duration {
			start := time.Now()
			require.NoError(t, call())
			return time.Since(start)
		}
		require.NoError(t, call())
		addPendingCalls(16)
		require.Zero(t, measureCall())

		addPendingCalls(16)
		require.Positive(t, measureCall())
		start := time.Now()
		caller.Send(2, rpc.ClassInteractive, messageMethod)
		<-messages
		require.Zero(t, time.Since(start))

		close(release)
		time.Sleep(time.Second)
		require.Zero(t, measureCall()+measureCall())
	})
}
