package report

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/bench/latency"
)

const (
	// referenceTime is the traffic before the first move that latency is compared with, and
	// the time for which it must have settled before that.
	referenceTime = 2 * time.Minute
	// quietTime is the traffic after each move that shows whether the reference was slow.
	quietTime = time.Minute
	// pauseSettlingTime, at the start of a pause, belongs to no state: batches in flight finish in it.
	pauseSettlingTime = 3 * time.Second
)

// state is the seconds of a run in which the cluster did one thing, without those of faults.
type state struct {
	name    string
	seconds []int64 // ascending Unix times
	summary latency.Summary
	nodes   []*nodeTotals
	// resampledP99s caches resampleP99s.
	resampledP99s map[string][]float64
	timeline      latency.Timeline
}

func (s *state) contains(second int64) bool {
	_, found := slices.BinarySearch(s.seconds, second)
	return found
}

// phaseStates are the states of one move. Any of them may have no seconds.
type phaseStates struct{ running, paused, quiet *state }

// runStates divides a run.
type runStates struct {
	reference *state
	phases    []phaseStates
}

func (r runStates) listStates() []*state {
	states := []*state{r.reference}
	for _, phase := range r.phases {
		states = append(states, phase.paused, phase.running, phase.quiet)
	}
	return slices.DeleteFunc(states, func(s *state) bool { return len(s.seconds) == 0 })
}

// newState takes the seconds from first up to end that are free of faults and that include accepts.
func (d *Document) newState(name string, first, end int64, include func(second int64) bool) *state {
	s := &state{name: name, timeline: d.Traffic.Timeline, resampledP99s: map[string][]float64{}}
	for second := max(first, d.Traffic.Start.Unix()); second < min(end, d.Traffic.End.Unix()+1); second++ {
		if d.isFaultFree(second) && (include == nil || include(second)) {
			s.seconds = append(s.seconds, second)
		}
	}
	s.summary, s.nodes = s.timeline.Summarize(s.contains), d.sumNodes(s)
	return s
}

// getIdleEnd returns the start of the phase at index, or the end of the traffic if there is no such phase.
func (d *Document) getIdleEnd(index int) time.Time {
	if index < len(d.Phases) {
		return d.Phases[index].Start
	}
	return d.Traffic.End
}

func (d *Document) divideRun() runStates {
	if d.Traffic == nil {
		return runStates{reference: &state{}}
	}
	end := d.getIdleEnd(0)
	idleTime := end.Sub(d.Traffic.Start)
	start := d.Traffic.Start.Add(max(WarmUp, idleTime/4, idleTime-referenceTime))
	run := runStates{reference: d.newState("no move", start.Unix(), end.Unix(), nil)}
	for index, phase := range d.Phases {
		isPausedFor := func(second int64, duration time.Duration) bool {
			return slices.ContainsFunc(phase.Pauses, func(pause Interval) bool {
				return pause.Start.Add(duration).Unix() < second && second < pause.End.Unix()
			})
		}
		first, end := phase.Start.Unix(), phase.End.Unix()+1
		run.phases = append(run.phases, phaseStates{
			running: d.newState(phase.Name, first, end, func(second int64) bool { return !isPausedFor(second, 0) }),
			paused:  d.newState("paused", first, end, func(second int64) bool { return isPausedFor(second, pauseSettlingTime) }),
			quiet:   d.newState("afterwards", end, min(end+int64(quietTime.Seconds()), d.getIdleEnd(index+1).Unix()), nil),
		})
	}
	return run
}

func formatLatencies(states []*state) string {
	all := latency.Summary{}
	for _, s := range states {
		maps.Copy(all, s.summary)
	}
	rows := append([]string{"(seconds)"}, slices.Sorted(maps.Keys(all))...)
	return formatTable("p50 / p99 in ms", states, rows, func(row int, s *state) string {
		if row == 0 {
			return fmt.Sprint(len(s.seconds))
		}
		histogram := s.summary[rows[row]]
		if histogram == nil {
			return ""
		}
		return formatNumber(GetMilliseconds(histogram, 0.5)) + " / " + formatNumber(GetMilliseconds(histogram, 0.99))
	})
}
