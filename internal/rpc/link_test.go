package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/wait"
)

// echoInBackground returns the bytes per second that a move echoes while busyNode has clients. It calls onTick meanwhile.
func echoInBackground(t *testing.T, cluster *rpctest.Cluster, busyNode clustermap.NodeID, onTick func()) float64 {
	const duration, streamCount = 3 * time.Second, 4
	link := cluster.GetTransport(busyNode).GetLink()
	link.RecordClient()
	ctx, cancel := context.WithTimeout(admission.WithClass(t.Context(), admission.ClassMove), duration)
	defer cancel()
	var streams errgroup.Group
	var byteCounts [streamCount]int
	for index := range streamCount {
		streams.Go(func() error {
			for payload := make([]byte, 512<<10); ; {
				reply, err := cluster.GetTransport(1).Call(ctx, 2, rpc.ClassBulk, testMethod, payload)
				if err != nil {
					return err
				}
				byteCounts[index] += len(reply)
				rpc.ReleaseBuffer(reply)
			}
		})
	}
	for wait.Sleep(ctx, 100*time.Millisecond) == nil {
		link.RecordClient()
		onTick()
	}
	require.ErrorIs(t, streams.Wait(), context.DeadlineExceeded)
	total := 0
	for _, count := range byteCounts {
		total += count
	}
	return float64(total) / duration.Seconds()
}

func TestEitherEndPacesBackgroundTransfersAndClientsPassThem(t *testing.T) {
	for _, busyNode := range []clustermap.NodeID{1, 2} {
		runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
			rate := echoInBackground(t, cluster, busyNode, func() {
				startTime := time.Now()
				_, err := cluster.GetTransport(1).Call(t.Context(), 2, rpc.ClassBulk, testMethod, make([]byte, 1<<20))
				require.NoError(t, err)
				require.Zero(t, time.Since(startTime))
			})
			// Without a delay, the rate of each direction grows from 75 MB/s by a tenth in each of 30 steps.
			// A direction misses the steps in which the other one holds the echoes back.
			require.InEpsilon(t, 360e6, rate, 0.15)
		})
	}
}

func TestJitterLowersTheRateAndAConstantDelayDoesNot(t *testing.T) {
	for conditions, isCongested := range map[rpctest.Conditions]bool{
		{Delay: 20 * time.Millisecond}: false, {Jitter: 40 * time.Millisecond}: true,
	} {
		runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, call func() error) {
			require.NoError(t, call())
			cluster.SetConditions(conditions)
			link := cluster.GetTransport(1).GetLink()
			echoInBackground(t, cluster, 1, func() {})
			require.Equal(t, isCongested, link.GetBudget() == rpc.MinUnknownLinkRate)
		})
	}
}

func TestLinkOfKnownSpeedGivesHalfOfEachDirection(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		cluster.Link.BytesPerSecond = 250e6
		cluster.RestartNode(1)
		rate := echoInBackground(t, cluster, 1, func() {})
		require.InEpsilon(t, 125e6, rate, 0.05)
	})
}

func TestOnlyTheSlowNodeSaysSoFromFormatVersion5(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := rpctest.NewCluster(t, 6)
		cluster.SetNodeJitter(2, 20*time.Millisecond)
		for _, version := range []clustermap.FormatVersion{clustermap.FormatVersion4, clustermap.FormatVersion5} {
			cluster.SetFormatVersion(version)
			for range 20 {
				for _, transport := range cluster.Transports {
					transport.GetLink().RecordClient()
					for _, peer := range cluster.Transports {
						require.NoError(t, transport.Ping(t.Context(), peer.GetNodeID()))
					}
				}
				time.Sleep(time.Second)
			}
			for _, peer := range cluster.Transports {
				node := peer.GetNodeID()
				require.Equal(t, node == 2 && version == clustermap.FormatVersion5, cluster.GetTransport(1).IsSlow(node), "node %d", node)
			}
		}
	})
}

func TestIdleConnectionsKeepNoCreditForABurst(t *testing.T) {
	const peerCount, bytesPerSecond, interval = 16, 125e6, 4 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		cluster := rpctest.NewCluster(t, peerCount+1)
		cluster.Link.BytesPerSecond = bytesPerSecond
		sender, ctx := cluster.RestartNode(1), admission.WithClass(t.Context(), admission.ClassMove)
		for _, peer := range cluster.Transports[1:] {
			peer.Handle(testMethod, func(context.Context, clustermap.NodeID, []byte) ([]byte, error) { return nil, nil })
		}
		for _, size := range []int{100, 2_000_000, 2_000_000} {
			sender.GetLink().RecordClient()
			time.Sleep(100 * time.Millisecond)
			var calls errgroup.Group
			startBytes := cluster.CountSentBytes(rpctest.GetAddress(1))
			for _, peer := range cluster.Transports[1:] {
				calls.Go(func() error {
					_, err := sender.Call(ctx, peer.GetNodeID(), rpc.ClassBulk, testMethod, make([]byte, size))
					return err
				})
			}
			time.Sleep(interval)
			require.Less(t, float64(cluster.CountSentBytes(rpctest.GetAddress(1))-startBytes), 1.25*bytesPerSecond*interval.Seconds())
			require.NoError(t, calls.Wait())
		}
	})
}

// 48 pieces of 96 KiB take 9 s at this budget, and a connection that is silent for 5 s counts as dead.
func TestConnectionsThatShareASlowLinkStayOpen(t *testing.T) {
	const peerCount, bytesPerSecond, transferBytes = 48, 1e6, 300_000
	for _, isCaller := range []bool{true, false} {
		for _, isUpload := range []bool{true, false} {
			t.Run(fmt.Sprintf("caller=%v/upload=%v", isCaller, isUpload), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					cluster := rpctest.NewCluster(t, peerCount+1)
					cluster.SetConditions(rpctest.Conditions{DeliversPartialFrames: true})
					cluster.Link.BytesPerSecond = bytesPerSecond
					slow, ctx := cluster.RestartNode(1), admission.WithClass(t.Context(), admission.ClassMove)
					request, reply := make([]byte, transferBytes), []byte{}
					for index := range request {
						request[index] = byte(index % 251)
					}
					if !isUpload {
						request, reply = reply, request
					}
					for _, transport := range cluster.Transports {
						transport.Handle(testMethod, func(_ context.Context, _ clustermap.NodeID, received []byte) ([]byte, error) {
							assert.True(t, bytes.Equal(request, received))
							return reply, nil
						})
					}
					go func() {
						for slow.GetLink().RecordClient(); wait.Sleep(t.Context(), time.Second) == nil; {
							slow.GetLink().RecordClient()
						}
					}()
					synctest.Wait()
					var calls errgroup.Group
					startTime := time.Now()
					for _, peer := range cluster.Transports[1:] {
						caller, callee := slow, peer
						if !isCaller {
							caller, callee = peer, slow
						}
						calls.Go(func() error {
							received, err := caller.Call(ctx, callee.GetNodeID(), rpc.ClassBulk, testMethod, request)
							assert.True(t, err != nil || bytes.Equal(reply, received))
							return err
						})
					}
					require.NoError(t, calls.Wait())
					require.Less(t, peerCount*transferBytes/time.Since(startTime).Seconds(), 1.05*bytesPerSecond/2, "the budget still applies")
				})
			})
		}
	}
}
