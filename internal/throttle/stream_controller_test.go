package throttle

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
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
