package report_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/report"
)

func TestBreakdownNamesTheLastSetAndEachRolesTime(t *testing.T) {
	phase := report.Phase{
		Interval: report.Interval{Name: "decommission", Start: getTime(0), End: getTime(10)},
		Sets: []report.Set{
			{ID: 1, Pool: "old", Nodes: []string{"a:1", "b:1"}},
			{ID: 2, Pool: "new", Nodes: []string{"c:1"}},
			{ID: 3, Pool: "new", Nodes: []string{"d:1"}},
		},
	}
	// Set 2 finishes after 4 s. Set 3 has three times its work.
	for second := range int64(10) {
		phase.Samples = append(phase.Samples, report.Progress{
			Time: getTime(second), Forecast: &report.Forecast{Fraction: float64(second) / 10}, Limit: []string{"log", "link"}[second/8],
			Flows: []report.Flow{
				{Source: 1, Target: 2, Versions: max(100-25*second, 0), Bytes: 1},
				{Source: 1, Target: 3, Versions: 300 - 30*second, Bytes: 1},
			},
		})
	}
	newSample := func(name string, isLeader bool, busySeconds, stolenSeconds float64) report.NodeSample {
		sample := report.NodeSample{
			Interval: report.Interval{Name: name, Start: getTime(0), End: getTime(10)},
			Counters: map[string]float64{
				report.MachineCPUSeconds: busySeconds, report.StolenCPUSeconds: stolenSeconds,
				report.IdleCPUSeconds: 40 - busySeconds - stolenSeconds, report.SentBytes: 5e7,
				"poolstore_migration_step_seconds_total{copy}": 3, "poolstore_migration_step_seconds_total{import}": 1,
			},
		}
		if isLeader {
			sample.Gauges = map[string]float64{"poolstore_raft_admitted_records_per_second{}": 4000}
		}
		return sample
	}
	document := report.Document{Phases: []report.Phase{phase}, Nodes: []report.NodeSample{
		newSample("http://a:1", true, 20, 0), newSample("b:1", false, 4, 0), newSample("c:1", true, 8, 0), newSample("d:1", true, 16, 20),
	}}
	text := document.String()
	require.Contains(t, text, "of the work  5 / 9 / 10\n")
	require.Contains(t, text, "2 targets  4 / 10 / 10; the last, set 3 of new, had 1.50 times the mean versions and 1.00 times the bytes; "+
		"the most starved leader among its nodes, d:1, lost 2.00 cores\n")
	require.Contains(t, text, "status named: log 80%, link 20%\n  the workers' time: copy 75%, import 25%\n")
	require.Regexp(t, `source leaders +other sources +target leaders\ncomputing, % of the cores +50 +10 +30\n`, text)
	require.Regexp(t, `\nwithheld by the host +0 +0 +25\n`, text)
	require.Regexp(t, `\nsent MB/s +5 +5 +5\n`, text)
}
