package progress

import (
	"maps"
	"math"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// The rates leave out the first skippedWorkShare of the work done so far, and
	// so the slow start. In a shorter window, passing changes would count for too much.
	skippedWorkShare = 0.1
	// snapshotSpacing times a run's duration separates its snapshots, so that a window has about 115.
	snapshotSpacing = 0.02
	// The rate of one set counts as much as the mean rate once it has been measured for noiseSeconds.
	// The slowest of many sets in a shorter window is mostly slow by chance.
	noiseSeconds = 10
	// endSeconds covers the release of the last slots, and the steps that end a run.
	endSeconds = 0.5
)

// Flow is the part of a run that goes from one set to another.
type Flow struct{ Source, Target clustermap.SetID }

// FlowMeter forecasts the end of a run from its flows. Each set moves at a rate of its own and has
// a fixed amount of work, so the slowest decides, and the total rate falls as the others finish.
// Its clock is the run's duration without pauses and stalls. The zero value has seen nothing.
type FlowMeter struct {
	startSeconds, startCost float64
	current                 flowSnapshot
	history                 []flowSnapshot
}

type flowSnapshot struct {
	seconds        float64
	remainingCosts map[Flow]float64
}

func sumCosts(costs map[Flow]float64) (sum float64) {
	for _, cost := range costs {
		sum += cost
	}
	return sum
}

// AddObservation takes the work that remains after runningSeconds. A flow
// that is missing has ended if its source is in reportingSets, and otherwise keeps its last value.
func (m *FlowMeter) AddObservation(
	runningSeconds float64, reportingSets map[clustermap.SetID]bool, remaining map[Flow]Amount, isStalled bool,
) {
	previousCosts, costs := m.current.remainingCosts, map[Flow]float64{}
	for flow, cost := range previousCosts {
		if costs[flow] = cost; reportingSets[flow.Source] {
			costs[flow] = 0
		}
	}
	for flow, amount := range remaining {
		if costs[flow] = amount.GetCost(); costs[flow] > 0 && previousCosts[flow] == 0 {
			m.startSeconds, m.history = runningSeconds, nil // the run has begun, or extended itself
		}
	}
	if m.current = (flowSnapshot{runningSeconds, costs}); len(m.history) == 0 {
		m.startCost = sumCosts(costs)
	} else if isStalled { // The clock stands still, so this work belongs to no rate.
		m.startCost += sumCosts(costs) - sumCosts(previousCosts)
		for _, snapshot := range m.history {
			for flow, cost := range costs {
				snapshot.remainingCosts[flow] += cost - previousCosts[flow]
			}
		}
	}
	duration := runningSeconds - m.startSeconds
	if count := len(m.history); count == 0 || runningSeconds-m.history[count-1].seconds > snapshotSpacing*duration {
		m.history = append(m.history, flowSnapshot{runningSeconds, maps.Clone(costs)})
	}
	windowStartCost := m.startCost - skippedWorkShare*(m.startCost-sumCosts(costs))
	for len(m.history) > 1 && sumCosts(m.history[1].remainingCosts) >= windowStartCost {
		m.history = slices.Delete(m.history, 0, 1)
	}
}

// GetRemainingSeconds returns nil while the unfinished sets have no measurable rate.
func (m *FlowMeter) GetRemainingSeconds() *float64 {
	if len(m.history) == 0 {
		return nil
	}
	sources := m.forecastSide(func(flow Flow) clustermap.SetID { return flow.Source })
	targets := m.forecastSide(func(flow Flow) clustermap.SetID { return flow.Target })
	if sources.setCount == 0 {
		return roundSeconds(endSeconds)
	}
	if sources.seconds == 0 || targets.seconds == 0 {
		return nil
	}
	// The side with fewer sets limits a run. A set on the other side has spare
	// capacity, and catches up when the walks give its flows a larger share.
	narrow, wide := sources, targets
	if narrow.setCount > wide.setCount {
		narrow, wide = wide, narrow
	}
	wide.seconds *= math.Sqrt(float64(narrow.setCount) / float64(wide.setCount))
	return roundSeconds(max(narrow.seconds, wide.seconds) + endSeconds)
}

// sideForecast describes the unfinished sources, or targets.
type sideForecast struct {
	setCount int
	seconds  float64 // that the slowest needs, or zero if they have no rate
}

// forecastSide sums the flows by getSet, since a set's other flows take the capacity that a finished one leaves.
func (m *FlowMeter) forecastSide(getSet func(Flow) clustermap.SetID) sideForecast {
	first := m.history[0]
	remainingCosts, doneCosts := map[clustermap.SetID]float64{}, map[clustermap.SetID]float64{}
	for flow, cost := range m.current.remainingCosts {
		remainingCosts[getSet(flow)] += cost
		doneCosts[getSet(flow)] += first.remainingCosts[flow] - cost
	}
	maps.DeleteFunc(remainingCosts, func(_ clustermap.SetID, cost float64) bool { return cost == 0 })
	var remainingSum, doneSum float64
	for set, cost := range remainingCosts {
		remainingSum, doneSum = remainingSum+cost, doneSum+doneCosts[set]
	}
	side := sideForecast{setCount: len(remainingCosts)}
	if doneSum <= 0 {
		return side
	}
	windowSeconds := m.current.seconds - first.seconds
	weight := windowSeconds / (windowSeconds + noiseSeconds)
	for set, cost := range remainingCosts {
		// Both terms are the fraction of the remaining work that one window takes.
		side.seconds = max(side.seconds, windowSeconds/(weight*max(doneCosts[set], 0)/cost+(1-weight)*doneSum/remainingSum))
	}
	return side
}
