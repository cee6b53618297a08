package report_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/report"
)

func TestTenthsLeaveOutPausesAndCompareForecastsWithTheTrueTime(t *testing.T) {
	phase := report.Phase{
		Interval: report.Interval{Name: "rebalance", Start: getTime(0), End: getTime(130)},
		Pauses:   []report.Interval{{Start: getTime(25), End: getTime(55)}},
	}
	for runningSecond := range int64(101) {
		sample := report.Progress{
			Time: getTime(runningSecond), Versions: 7 * runningSecond,
			Forecast: &report.Forecast{RemainingSeconds: new(float64(100 - runningSecond))},
			Flows: []report.Flow{
				{Source: 1, Target: 3, Versions: max(50-runningSecond, 0)}, {Source: 2, Target: 3, Versions: 1},
			},
		}
		if runningSecond > 25 {
			sample.Time = getTime(runningSecond + 30)
		}
		if runningSecond > 70 {
			*sample.Forecast.RemainingSeconds /= 2
		}
		phase.Samples = append(phase.Samples, sample)
	}
	text := (&report.Document{Phases: []report.Phase{phase}}).String()
	require.Regexp(t, `versions/s( +7){10}\n`, text)
	require.Regexp(t, `busy sources( +2){4}( +1){5}\n +busy targets( +1){9}\n`, text)
	require.Regexp(t, `forecast/true( +1\.00){7}( +0\.50){2} +\(within 20% in 75% of the samples\)`, text)
}
