package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

const testMethod = rpc.MethodBaseNode

func echoRequest(_ context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	return request, nil
}

// runWithPair runs test in virtual time with node 1 as the caller and node 2 as an echo server.
func runWithPair(t *testing.T, test func(t *testing.T, cluster *rpctest.Cluster, call func() error)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := rpctest.NewCluster(t, 2)
		cluster.GetTransport(2).Handle(testMethod, echoRequest)
		test(t, cluster, func() error {
			_, err := cluster.GetTransport(1).Call(t.Context(), 2, rpc.ClassInteractive, testMethod)
			return err
		})
	})
}

func checkConcurrentEchoes(t *testing.T, caller *rpc.Transport, node clustermap.NodeID) {
	var group errgroup.Group
	for index := range 92 {
		group.Go(func() error {
			body := bytes.Repeat([]byte{byte(index)}, 1<<(index%23)+index)
			reply, err := caller.Call(t.Context(), node, rpc.Class(index%2), testMethod, body[:1], body[1:])
			if err == nil && !bytes.Equal(body, reply) {
				return fmt.Errorf("call %d received a different reply", index)
			}
			rpc.ReleaseBuffer(reply)
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func TestConcurrentCallsReceiveTheirOwnReplies(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		cluster.SetConditions(rpctest.Conditions{Delay: time.Millisecond, Jitter: time.Millisecond, DuplicateRequests: 0.2})
		checkConcurrentEchoes(t, cluster.GetTransport(1), 2)
		checkConcurrentEchoes(t, cluster.GetTransport(2), 2)
	})
}

func TestPooledRepliesArriveIntact(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		cluster.SetConditions(rpctest.Conditions{Delay: time.Millisecond, Jitter: time.Millisecond, DuplicateRequests: 0.2})
		cluster.GetTransport(2).HandlePooled(testMethod, func(_ clustermap.NodeID, request []byte, respond func([]byte, error)) {
			respond(request, nil)
		})
		for range 2 { // The second round reuses the buffers.
			checkConcurrentEchoes(t, cluster.GetTransport(1), 2)
			checkConcurrentEchoes(t, cluster.GetTransport(2), 2)
		}
	})
}

func TestOnlySentinelsKeepTheirIdentity(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		sentinel := rpc.NewError("test.sentinel", "sentinel")
		cluster.GetTransport(2).Handle(testMethod, func(context.Context, clustermap.NodeID, []byte) ([]byte, error) {
			return nil, fmt.Errorf("nested call: %w: %w", rpc.ErrNotSent, sentinel)
		})
		for _, caller := range cluster.Transports {
			_, err := caller.Call(t.Context(), 2, rpc.ClassInteractive, testMethod)
			require.ErrorIs(t, err, sentinel)
			require.NotErrorIs(t, err, rpc.ErrNotSent)
			require.EqualError(t, err, "nested call: request was not sent: sentinel")

			_, err = caller.Call(t.Context(), 2, rpc.ClassInteractive, testMethod+1)
			require.ErrorIs(t, err, rpc.ErrNotSent)
			require.ErrorIs(t, err, rpc.ErrUnknownMethod)

			_, err = caller.Call(t.Context(), 2, rpc.ClassBulk, testMethod, make([]byte, rpc.MaxPayloadBytes+1))
			require.ErrorIs(t, err, rpc.ErrNotSent)
		}
	})
}

func TestReplyMayExceedAFrame(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		content := make([]byte, 2*rpc.MaxPayloadBytes+1)
		for index := 0; index < len(content); index += 1021 {
			content[index] = byte(index / 1021)
		}
		replies := [][]byte{content, content[1:], content[:rpc.MaxPayloadBytes], content[:1]}
		cluster.GetTransport(2).Handle(testMethod, func(_ context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
			return replies[request[0]], nil
		})
		var group errgroup.Group
		for index, expected := range replies {
			group.Go(func() error {
				reply, err := cluster.GetTransport(1).Call(t.Context(), 2, rpc.ClassInteractive, testMethod, []byte{byte(index)})
				if err == nil && !bytes.Equal(expected, reply) {
					err = fmt.Errorf("reply %d has %d bytes, and differs from the expected %d", index, len(reply), len(expected))
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
	})
}

func TestSlowHandlerRunsUntilTheCallerCancels(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		durations := make(chan time.Duration)
		cluster.GetTransport(2).Handle(testMethod, func(ctx context.Context, _ clustermap.NodeID, _ []byte) ([]byte, error) {
			start := time.Now()
			<-ctx.Done()
			durations <- time.Since(start)
			return nil, nil
		})
		for _, caller := range cluster.Transports {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			_, err := caller.Call(ctx, 2, rpc.ClassInteractive, testMethod)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Equal(t, 10*time.Minute, <-durations)
		}
	})
}

func TestSilentPeerIsDetectedAndLaterCallsFailImmediately(t *testing.T) {
	first, second := rpctest.GetAddress(1), rpctest.GetAddress(2)
	for _, injectFault := range []func(*rpctest.Cluster){
		func(cluster *rpctest.Cluster) { cluster.Pause(second) },
		func(cluster *rpctest.Cluster) { cluster.Block(first, second) },
		func(cluster *rpctest.Cluster) { cluster.Block(second, first) },
	} {
		runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, call func() error) {
			require.NoError(t, call())
			injectFault(cluster)
			start := time.Now()
			require.ErrorIs(t, call(), rpc.ErrConnectionLost)
			require.LessOrEqual(t, time.Since(start), 6*time.Second)
			require.ErrorIs(t, call(), rpc.ErrNotSent)
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				start = time.Now()
				require.ErrorIs(t, call(), rpc.ErrNotSent)
				require.Zero(t, time.Since(start))
			}
			cluster.Heal()
			require.Eventually(t, func() bool { return call() == nil }, time.Second, 100*time.Millisecond)
		})
	}
}

func TestCallsWorkAfterARestartAndAfterIdleness(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, call func() error) {
		require.NoError(t, call())
		cluster.Crash(rpctest.GetAddress(2))
		synctest.Wait()
		require.ErrorIs(t, call(), rpc.ErrNotSent)
		cluster.RestartNode(2).Handle(testMethod, echoRequest)
		time.Sleep(100 * time.Millisecond)
		require.NoError(t, call())
		time.Sleep(time.Hour)
		require.NoError(t, call())
	})
}

func TestMessagesKeepAConnectionAliveAndTheirQueueIsBounded(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		var receivedCount atomic.Int64
		cluster.GetTransport(2).HandleMessage(testMethod, func(from clustermap.NodeID, _ []byte) { receivedCount.Add(int64(from)) })
		sender := cluster.GetTransport(1)
		cluster.SetConditions(rpctest.Conditions{Delay: 400 * time.Millisecond})
		for range 1000 {
			require.True(t, sender.Send(2, rpc.ClassInteractive, testMethod))
			time.Sleep(300 * time.Millisecond)
		}
		time.Sleep(time.Second)
		require.EqualValues(t, 1000, receivedCount.Load())

		cluster.Pause(rpctest.GetAddress(2))
		for queuedCount := 0; sender.Send(2, rpc.ClassInteractive, testMethod, make([]byte, 1<<20)); queuedCount++ {
			require.Less(t, queuedCount, 40)
			synctest.Wait()
		}
		results := make(chan error)
		sender.CallAsync(2, rpc.ClassInteractive, testMethod, func(_ []byte, err error) { results <- err })
		require.ErrorIs(t, <-results, rpc.ErrOverloaded)
	})
}

func TestEveryAsyncCallCompletesAcrossResets(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		const callCount = 2000
		cluster.SetConditions(rpctest.Conditions{Jitter: 5 * time.Millisecond})
		var completedCount, lostCount atomic.Int64
		for index := range callCount {
			cluster.GetTransport(1).CallAsync(2, rpc.ClassInteractive, testMethod, func(_ []byte, err error) {
				completedCount.Add(1)
				if errors.Is(err, rpc.ErrConnectionLost) {
					lostCount.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
			if index%100 == 0 {
				cluster.ResetConnections(rpctest.GetAddress(2))
			}
		}
		time.Sleep(time.Second)
		require.EqualValues(t, callCount, completedCount.Load())
		require.Positive(t, lostCount.Load())
	})
}

func TestCancelledCallsNoLongerUseTheirPayload(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, call func() error) {
		require.NoError(t, call())
		var receivedCount, changedCount atomic.Int64
		cluster.GetTransport(2).Handle(testMethod+1, func(_ context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
			if receivedCount.Add(1); bytes.IndexByte(request, 0) >= 0 {
				changedCount.Add(1)
			}
			return nil, nil
		})
		// The connection buffers 4 MiB: the first call is written, the second started, and the third still queued.
		cluster.Pause(rpctest.GetAddress(2))
		for range 3 {
			body := bytes.Repeat([]byte{1}, 3<<20)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err := cluster.GetTransport(1).Call(ctx, 2, rpc.ClassInteractive, testMethod+1, body)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
			clear(body)
		}
		cluster.Heal()
		require.NoError(t, call())
		synctest.Wait()
		require.EqualValues(t, 2, receivedCount.Load())
		require.Zero(t, changedCount.Load())
	})
}

func TestResponsesUseTheConnectionOfTheirMessage(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		responses, responder := make(chan string, 1), cluster.GetTransport(2)
		responder.HandleMessage(testMethod, func(from clustermap.NodeID, message []byte) { responder.SendResponse(from, testMethod, message) })
		directory := &testDirectory{}
		responder.SetIdentity(rpctest.ClusterID, 2, directory)
		for _, message := range []string{"first", "after a restart"} {
			directory.Store(&clustermap.Map{Nodes: []clustermap.Node{{ID: 1, Address: rpctest.GetAddress(1)}}})
			sender := cluster.RestartNode(1)
			require.NoError(t, sender.Ping(t.Context(), 2))
			directory.Store(nil) // The sender is admitted. Without a map, the responder cannot dial.
			sender.HandleMessage(testMethod, func(from clustermap.NodeID, response []byte) { responses <- fmt.Sprint(from, ":", string(response)) })
			require.True(t, sender.Send(2, rpc.ClassInteractive, testMethod, []byte(message)))
			require.Equal(t, "2:"+message, <-responses)
		}
	})
}

func TestWaitingRequestsStayWithinTheMemoryTarget(t *testing.T) {
	const targetBytes = (576 + 128) << 20 // of a node with one drive, without its cache
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		cluster.GetTransport(2).AddActiveBytes(targetBytes * 2 / 3)
		_, err := cluster.GetTransport(1).Call(t.Context(), 2, rpc.ClassInteractive, testMethod, make([]byte, 1<<20))
		require.ErrorIs(t, err, rpc.ErrOverloaded)
		_, err = cluster.GetTransport(1).Call(t.Context(), 2, rpc.ClassInteractive, testMethod, make([]byte, 1<<10))
		require.NoError(t, err)
	})
}
