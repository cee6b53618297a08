package progress

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// simulateRun moves 4,000,000 versions from each of four sources to each of 25 targets, whose rates differ by a factor of
// three, rise for 5 s, and vary by half in each second. It returns the forecast after each second that is not stalled.
func simulateRun(isStalled func(second int) bool) (forecasts []*float64) {
	random, remaining, sources := rand.New(rand.NewPCG(1, 1)), map[Flow]Amount{}, map[clustermap.SetID]bool{}
	for source := range clustermap.SetID(100) {
		remaining[Flow{source, 100 + source/4}], sources[source] = Amount{Versions: 4e6}, true
	}
	var meter FlowMeter
	meter.AddObservation(0, sources, remaining, false)
	for second := 1; len(remaining) > 0; second++ {
		targetVersions := map[clustermap.SetID]float64{}
		for flow, amount := range remaining {
			targetVersions[flow.Target] += float64(amount.Versions)
		}
		for source := range clustermap.SetID(100) {
			flow := Flow{source, 100 + source/4}
			share := float64(remaining[flow].Versions) / max(targetVersions[flow.Target], 1) // as the walks divide a target
			rate := share * (16_000 + 1333*float64(source/4)) * min(float64(second)/5, 1) * (0.5 + random.Float64())
			if isStalled(second) && source < 50 {
				continue
			}
			if remaining[flow] = (Amount{Versions: remaining[flow].Versions - int64(rate)}); remaining[flow].Versions <= 0 {
				delete(remaining, flow)
			}
		}
		if !isStalled(second) {
			forecasts = append(forecasts, nil)
		}
		meter.AddObservation(float64(len(forecasts)), sources, remaining, isStalled(second))
		forecasts[len(forecasts)-1] = meter.GetRemainingSeconds()
	}
	return forecasts
}

func TestForecastFollowsTheSlowestTarget(t *testing.T) {
	for name, isStalled := range map[string]func(int) bool{
		"steady": func(int) bool { return false }, "stalled": func(second int) bool { return second/200 == 1 },
	} {
		forecasts := simulateRun(isStalled)
		for index := len(forecasts) / 10; index < len(forecasts); index++ {
			trueSeconds := float64(len(forecasts) - 1 - index)
			require.NotNil(t, forecasts[index], "%s, second %d", name, index)
			require.InDelta(t, trueSeconds, *forecasts[index], max(0.2*trueSeconds, 2), "%s, second %d", name, index)
		}
	}
}

func TestSourceWithoutAWalkKeepsItsWork(t *testing.T) {
	var meter FlowMeter
	first, second := Flow{1, 3}, Flow{2, 4}
	meter.AddObservation(0, nil, map[Flow]Amount{first: {Bytes: 200}, second: {Bytes: 1100}}, false)
	meter.AddObservation(100, nil, map[Flow]Amount{first: {Bytes: 100}, second: {Bytes: 1000}}, false)
	meter.AddObservation(100, map[clustermap.SetID]bool{1: true}, map[Flow]Amount{first: {Bytes: 100}}, false)
	require.InEpsilon(t, 1000, *meter.GetRemainingSeconds(), 0.1)
	meter.AddObservation(100, map[clustermap.SetID]bool{1: true, 2: true}, map[Flow]Amount{first: {Bytes: 100}}, false)
	require.Equal(t, 100.0+endSeconds, *meter.GetRemainingSeconds())
}

func TestExtensionOfARunIsMeasuredAnew(t *testing.T) {
	var meter FlowMeter
	for second, bytes := range []int64{100, 50, 0, 0, 0, 0, 1000, 990} {
		meter.AddObservation(float64(second), nil, map[Flow]Amount{{1, 2}: {Bytes: bytes}}, false)
	}
	require.Equal(t, 99.0+endSeconds, *meter.GetRemainingSeconds())
}

func TestLagOfOneSourceCountsLessWhileItsTargetIsTheLimit(t *testing.T) {
	var meter FlowMeter
	start, now := map[Flow]Amount{}, map[Flow]Amount{}
	for source, bytes := range []int64{600, 500, 500, 400} {
		flow := Flow{clustermap.SetID(source), 9}
		start[flow], now[flow] = Amount{Bytes: 1000}, Amount{Bytes: bytes}
	}
	meter.AddObservation(0, nil, start, false)
	meter.AddObservation(100, nil, now, false)
	require.Equal(t, 100+endSeconds, *meter.GetRemainingSeconds())
}

func TestSlowStartDoesNotCount(t *testing.T) {
	var meter FlowMeter
	for second, bytes := range []int64{1000, 1000, 1000, 1000, 999, 998, 988, 978, 968} {
		meter.AddObservation(float64(second), nil, map[Flow]Amount{{1, 2}: {Bytes: bytes}}, false)
	}
	require.InDelta(t, 96.8+endSeconds, *meter.GetRemainingSeconds(), 0.01)
}
