package throttle

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestClusterIsOverloadedOnlyIfEnoughGatewaysHaveABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, gatewayCount int
		pressure                  float64
		isOverloaded              bool
	}{
		"one abused gateway of 1,000":     {1000, 1, 1e6, false},
		"ten starved machines of 200":     {1000, 50, 1e6, false},
		"every gateway":                   {1000, 1000, 1, true},
		"every gateway, with few clients": {1000, 1000, 0.9, false},
		"the gateways of one pool":        {80, 16, 8, true},
		"a small cluster's only gateway":  {12, 1, 20, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := overloadDetector{countMembers: func() int { return test.memberCount }, reports: map[clustermap.NodeID]pressureReport{}}
				for node := range test.gatewayCount {
					_, err := d.handleCheckOverload(t.Context(), clustermap.NodeID(node+1), overloadRequest{&test.pressure})
					require.NoError(t, err)
				}
				time.Sleep(getReportInterval(test.memberCount))
				isOverloaded, err := d.handleCheckOverload(t.Context(), 1, overloadRequest{})
				require.NoError(t, err)
				require.Equal(t, test.isOverloaded, isOverloaded)

				time.Sleep(verdictLifetime + time.Millisecond)
				isOverloaded, err = d.handleCheckOverload(t.Context(), 1, overloadRequest{})
				require.NoError(t, err)
				require.False(t, isOverloaded, "the reports of gateways that have crashed must expire")
			})
		})
	}
}

func TestYieldingIsBounded(t *testing.T) {
	const duration, stepDuration = 20 * time.Minute, 10 * time.Millisecond
	for name, isOverloadedAt := range map[string]func(elapsed time.Duration) bool{
		"lasting overload": func(time.Duration) bool { return true },
		"short recoveries": func(elapsed time.Duration) bool { return elapsed%(5*time.Second) > 100*time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				budget, startTime := yieldBudget{minRunShare: 0.15}, time.Now()
				var runTime time.Duration
				for ; time.Since(startTime) < duration; runTime += stepDuration {
					waitStart := time.Now()
					require.NoError(t, budget.yieldWhile(t.Context(), func() bool { return isOverloadedAt(time.Since(startTime)) }))
					require.LessOrEqual(t, time.Since(waitStart), maxYieldDuration+yieldCheckInterval)
					time.Sleep(stepDuration)
				}
				require.InDelta(t, 0.15, float64(runTime)/float64(duration), 0.01)
				require.InDelta(t, 0.85, float64(budget.getTotalTime())/float64(duration), 0.01)
			})
		})
	}
}

func TestVerdictIsAwaitedOnlyIfTheLastHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		cache := verdictCache{fetchVerdict: func() bool {
			callCount++
			time.Sleep(renewTimeout)
			return true
		}}
		require.True(t, cache.getVerdict(t.Context()))
		startTime := time.Now()
		for range 1000 {
			time.Sleep(10 * time.Millisecond)
			require.True(t, cache.getVerdict(t.Context()))
		}
		require.Equal(t, 10*time.Second, time.Since(startTime))

		time.Sleep(time.Minute)
		require.Less(t, callCount, 12)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.False(t, cache.getVerdict(ctx))
		time.Sleep(renewTimeout)
	})
}
