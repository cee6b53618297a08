package rpc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestLongRepliesWaitForTheNetwork(t *testing.T) {
	const callCount, replyBytes = 200, 1 << 20
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		server, reply := cluster.GetTransport(2), make([]byte, replyBytes)
		var startedCount, builtCount, receivedCount atomic.Int64
		server.Handle(testMethod, func(ctx context.Context, from clustermap.NodeID, _ []byte) (_ []byte, err error) {
			time.Sleep(time.Second + time.Duration(startedCount.Add(1))*time.Millisecond)
			if queue := server.FindFullReplyQueue(from); queue != nil {
				err = queue.RunWithSpace(ctx, func() {})
			}
			builtCount.Add(1)
			return reply, err
		})
		for range callCount {
			cluster.GetTransport(1).CallAsync(2, rpc.ClassInteractive, testMethod, func(_ []byte, err error) {
				if err == nil {
					receivedCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second / 2)
		cluster.Pause(rpctest.GetAddress(1))
		time.Sleep(2 * time.Second)
		require.Less(t, builtCount.Load(), int64(callCount/3))
		require.NotNil(t, server.FindFullReplyQueue(1))
		require.Nil(t, server.FindFullReplyQueue(3))

		cluster.Resume(rpctest.GetAddress(1))
		time.Sleep(2 * time.Second)
		require.EqualValues(t, callCount, receivedCount.Load())
		require.Zero(t, server.GetQueuedReplyBytes())
	})
}
