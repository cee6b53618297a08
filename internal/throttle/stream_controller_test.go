package throttle

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// runStreams returns the mean rate, if the disks allow 1e9 and delayedCount of 80 nodes queue above linkRate.
func runStreams(linkRate float64, delayedCount int) (meanRate float64) {
	const stepCount = 200
	c := newStreamController()
	for step := range stepCount {
		rate, roundTrips := min(c.rate, 1e9, float64(step)*1e9), slices.Repeat([]time.Duration{time.Millisecond}, 80)
		if rate > linkRate {
			copy(roundTrips, slices.Repeat([]time.Duration{30 * time.Millisecond}, delayedCount))
		}
		c.step(roundTrips, rate, 100*time.Millisecond)
		meanRate += rate / stepCount
	}
	return meanRate
}

func TestStreamsYieldOnlyToQueuesOnManyNodes(t *testing.T) {
	require.InEpsilon(t, 1e9, runStreams(math.Inf(1), 0), 0.01)
	require.InEpsilon(t, 1e9, runStreams(0, 5), 0.01, "busy leaders")
	require.InEpsilon(t, 4e8, runStreams(4e8, 28), 0.15, "a full network")
}

func TestStreamBytesAreChargedAtTheirOwnRate(t *testing.T) {
	view := &catalogtest.View{}
	view.Publish(&clustermap.Map{}, &clustermap.Settings{})
	l := &Limiter{service: &Service{config: Config{View: view}}, grant: rateReply{AutomaticRate: 10 * recordCost}}
	work := Work{Bytes: 10 * recordCost, Records: 10}
	require.Equal(t, 2*time.Second, l.EstimateDuration(work))
	work.IsStream = true
	require.Equal(t, time.Second, l.EstimateDuration(work))
	l.grant.StreamRate = 20 * recordCost
	require.Equal(t, 1500*time.Millisecond, l.EstimateDuration(work))
	l.grant.AutomaticRate = 0
	require.Equal(t, 500*time.Millisecond, l.EstimateDuration(work))
}

func TestSlowRequestsLimitStreamsOnlyIfTheNetworkQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 10
		network, view := rpctest.NewCluster(t, nodeCount), &catalogtest.View{}
		clusterMap := &clustermap.Map{Pools: []clustermap.Pool{{ID: 1}}, Sets: []clustermap.Set{{ID: 1, Pool: 1}}}
		for id := range clustermap.NodeID(nodeCount) {
			clusterMap.Nodes = append(clusterMap.Nodes, clustermap.Node{ID: id + 1, Pool: 1})
		}
		view.Publish(clusterMap, &clustermap.Settings{})
		var service *Service
		for _, transport := range network.Transports {
			service = New(Config{Transport: transport, View: view})
			defer service.Close()
		}
		var limiter *Limiter
		runFor := func(duration, latency time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				for range 500 {
					service.ObserveLatency("PutObject", latency)
				}
				if limiter != nil {
					require.NoError(t, limiter.Wait(t.Context(), Work{Bytes: 100e6, IsStream: true}))
				}
			}
		}
		runFor(20*time.Second, 10*time.Millisecond)
		limiter = service.NewLimiter(t.Context(), 1, 1, func() Demand { return nil })
		runFor(5*time.Second, 30*time.Millisecond)
		require.Less(t, limiter.GetRate(false), 4.0*floorRate)
		require.True(t, math.IsInf(limiter.GetRate(true), 1))

		network.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
		runFor(5*time.Second, 30*time.Millisecond)
		require.Less(t, limiter.GetRate(true), 500e6)
	})
}
