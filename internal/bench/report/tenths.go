package report

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// minTenthsSeconds is the shortest phase that is divided into tenths. The store logs its totals once a second.
	minTenthsSeconds = 10
	// forecastTolerance is the relative error within which a forecast counts as right.
	forecastTolerance = 0.2
)

// getRunningSecondsAt returns the time from the phase's start to instant, without pauses.
func (p *Phase) getRunningSecondsAt(instant time.Time) float64 {
	seconds := instant.Sub(p.Start).Seconds()
	for _, pause := range p.Pauses {
		seconds -= min(max(instant.Sub(pause.Start).Seconds(), 0), pause.GetSeconds())
	}
	return seconds
}

// listSamplesUntil returns the samples of the first runningSeconds.
func (p *Phase) listSamplesUntil(runningSeconds float64) []Progress {
	if end := slices.IndexFunc(p.Samples, func(s Progress) bool { return p.getRunningSecondsAt(s.Time) > runningSeconds }); end >= 0 {
		return p.Samples[:end]
	}
	return p.Samples
}

// computeForecastRatio returns the forecast of a sample divided by the time that the phase then took, or zero if it has none.
func (p *Phase) computeForecastRatio(sample Progress) float64 {
	trueSeconds := p.getRunningSeconds() - p.getRunningSecondsAt(sample.Time)
	if sample.Forecast == nil || sample.Forecast.RemainingSeconds == nil || trueSeconds <= 0 {
		return 0
	}
	return *sample.Forecast.RemainingSeconds / trueSeconds
}

// countBusySets returns the sets that had work in the last of samples that has flows.
func countBusySets(samples []Progress) (sourceCount, targetCount int) {
	sources, targets := map[int]bool{}, map[int]bool{}
	for _, sample := range slices.Backward(samples) {
		for _, flow := range sample.Flows {
			if flow.Versions > 0 {
				sources[flow.Source], targets[flow.Target] = true, true
			}
		}
		if len(sample.Flows) > 0 {
			break
		}
	}
	return len(sources), len(targets)
}

// formatTenths returns a table of the rate in each tenth of the running time, and of the state at its end.
func (p *Phase) formatTenths() string {
	seconds := p.getRunningSeconds()
	if seconds < minTenthsSeconds || p.HasFailed || p.IsUnfinished || p.GetMoved().Forecast == nil {
		return ""
	}
	rows := []string{p.Name + " at", "  versions/s", "  MB/s", "  busy sources", "  busy targets", "  forecast/true"}
	for index, name := range rows {
		rows[index] = fmt.Sprintf("%-16s", name)
	}
	var previous Progress
	for tenth := 1; tenth <= 10; tenth++ {
		samples, sample := p.listSamplesUntil(seconds*float64(tenth)/10), previous
		if len(samples) > 0 {
			sample = samples[len(samples)-1]
		}
		rows[0] += fmt.Sprintf(" %6d%%", 10*tenth)
		rows[1] += fmt.Sprintf(" %7.0f", float64(sample.Versions-previous.Versions)/(seconds/10))
		rows[2] += fmt.Sprintf(" %7.1f", float64(sample.Bytes-previous.Bytes)/(seconds/10)/1e6)
		if previous = sample; tenth < 10 {
			sourceCount, targetCount := countBusySets(samples)
			rows[3] += fmt.Sprintf(" %7d", sourceCount)
			rows[4] += fmt.Sprintf(" %7d", targetCount)
			rows[5] += fmt.Sprintf(" %7.2f", p.computeForecastRatio(sample))
		}
	}
	rows[5] += fmt.Sprintf("  (within %.0f%% in %.0f%% of the samples)", 100*forecastTolerance, 100*p.computeAccurateShare())
	return strings.Join(rows, "\n") + "\n"
}

// computeAccurateShare returns the share of the samples, from the first tenth to the ninth, whose forecast was right.
func (p *Phase) computeAccurateShare() float64 {
	seconds, accurateCount := p.getRunningSeconds(), 0
	samples := p.listSamplesUntil(0.9 * seconds)[len(p.listSamplesUntil(0.1*seconds)):]
	for _, sample := range samples {
		if ratio := p.computeForecastRatio(sample); ratio >= 1-forecastTolerance && ratio <= 1+forecastTolerance {
			accurateCount++
		}
	}
	return float64(accurateCount) / float64(max(len(samples), 1))
}
