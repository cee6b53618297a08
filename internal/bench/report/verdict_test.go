package report_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/check"
	"github.com/poolstore/poolstore/internal/bench/latency"
	"github.com/poolstore/poolstore/internal/bench/report"
)

const moveStart, moveEnd, trafficEnd = 240, 320, 382

func isMoving(second int64) bool { return moveStart <= second && second <= moveEnd }

// newRun has an audit, one move, and 50 PUTs in each second. Those take 100 ms, or slowMilliseconds where isSlow.
func newRun(slowMilliseconds int, isSlow func(second int64) bool) *report.Document {
	var recorder latency.Recorder
	for index := range int64(trafficEnd * 50) {
		duration := 100 * time.Millisecond
		if isSlow(index / 50) {
			duration = time.Duration(slowMilliseconds) * time.Millisecond
		}
		recorder.Record("put", getTime(index/50), duration, 0, false)
	}
	return &report.Document{
		Traffic: &bench.Result{Start: getTime(0), End: getTime(trafficEnd), Timeline: recorder.GetTimeline()},
		Audit:   &bench.Report{},
		Phases: []report.Phase{{
			Interval: newInterval("rebalance", moveStart, moveEnd),
			Samples:  []report.Progress{{Time: getTime(moveEnd), Versions: 8000}},
		}},
	}
}

func newInterval(name string, start, end int64) report.Interval {
	return report.Interval{Name: name, Start: getTime(start), End: getTime(end)}
}

// addRequests adds one request to each second from first up to end.
func addRequests(d *report.Document, operation string, first, end int64, duration time.Duration, hasFailed bool) {
	var recorder latency.Recorder
	for second := first; second < end; second++ {
		recorder.Record(operation, getTime(second), duration, 0, hasFailed)
	}
	d.Traffic.Timeline.Merge(recorder.GetTimeline())
}

func TestVerdictJudgesLatency(t *testing.T) {
	for expected, document := range map[string]*report.Document{
		`^valid: at worst, put p99, rebalance to no move, is 1.20 \(1.20 to 1.20\)$`: newRun(120, isMoving),
		`^not valid: put p99, rebalance to no move, is 1.30 \(1.30 to 1.30\)$`:       newRun(130, isMoving),
		`^valid: .* is 1.00`: newRun(900, func(second int64) bool { return second < 120 }),
		`^inconclusive: the reference's put p99 is 2.00 times`: newRun(200,
			func(second int64) bool { return second <= moveEnd }),
		`^not valid: .* is 2.00 \(1.00 to 2.00\), within sampling error`: newRun(200,
			func(second int64) bool { return second == 300 }),
	} {
		require.Regexp(t, expected, document.GetVerdict().String())
	}
}

func TestVerdictNeedsCompleteAndCleanEvidence(t *testing.T) {
	for expected, change := range map[string]func(*report.Document){
		"^inconclusive: no audit":                 func(d *report.Document) { d.Audit = nil },
		"^inconclusive: no move under traffic":    func(d *report.Document) { d.Traffic = nil },
		"^inconclusive: 140 s of traffic before":  func(d *report.Document) { d.Traffic.Start = getTime(100) },
		"^inconclusive: 29 quiet seconds":         func(d *report.Document) { d.Traffic.End = getTime(moveEnd + 30) },
		"^inconclusive: .* not run to its end":    func(d *report.Document) { d.Phases[0].IsUnfinished = true },
		"^not valid: the rebalance failed":        func(d *report.Document) { d.Phases[0].HasFailed, d.Audit = true, nil },
		"^not valid: the audit found":             func(d *report.Document) { d.Audit.Discrepancies = map[check.Kind]int64{check.Lost: 1} },
		"^not valid: .* 1 errors outside faults":  func(d *report.Document) { addRequests(d, "put", 9, 10, time.Millisecond, true) },
		"^inconclusive: an operation has no requ": func(d *report.Document) { addRequests(d, "list", 0, moveStart, time.Second, false) },
		"^inconclusive: list .* only 81 requests": func(d *report.Document) { addRequests(d, "list", 0, trafficEnd, time.Second, false) },
		"^not valid: list .* only 80 requests": func(d *report.Document) {
			addRequests(d, "list", 0, moveStart, time.Second, false)
			addRequests(d, "list", moveStart, moveEnd, 2*time.Second, false)
		},
		"^valid": func(d *report.Document) {
			addRequests(d, "put", 250, 300, time.Minute, true)
			d.Faults = []report.Interval{newInterval("partition", 250, 300)}
		},
	} {
		document := newRun(100, isMoving)
		change(document)
		require.Regexp(t, expected, document.GetVerdict().String())
	}
}

func TestPausesAreAStateOfTheirOwn(t *testing.T) {
	document := newRun(50, func(second int64) bool { return 263 < second && second < 300 })
	document.Phases[0].Pauses = []report.Interval{newInterval("", 260, 300)}
	require.Regexp(t, `put +100 / 100 +50.2 / 50.2 +100 / 100 +100 / 100\n`, document.String())
	require.Regexp(t, `in 40.0 s .*: 200 versions/s.*\nverdict: not valid: put p99, rebalance to paused, is 2.00`, document.String())
}

func TestReportNamesTheBusiestNodeAndItsQueue(t *testing.T) {
	document := newRun(100, isMoving)
	for index, name := range []string{"idle", "median", "busy"} {
		weight := float64(index + 1)
		before := report.NodeSample{
			Interval: newInterval(name, 0, 250), Counters: map[string]float64{report.SentBytes: 5e9},
			Queues: map[string]report.Waits{"drive": {Seconds: 900, Counts: map[int64]float64{1e6: 900}}},
		}
		after := report.NodeSample{
			Interval: newInterval(name, 0, 260), Counters: map[string]float64{report.SentBytes: 5e9 + weight*1e8},
			Gauges: map[string]float64{"poolstore_window": weight},
			Queues: map[string]report.Waits{
				"drive": {Seconds: 900 + weight, Counts: map[int64]float64{1e6: 900, int64(weight * 10_000): 100}},
			},
		}
		document.Nodes = append(document.Nodes, after.Subtract(before))
	}
	require.Regexp(t, `sent MB/s +- +60.0 / 20.0 / 30.0 busy +-\n`, document.String())
	require.Regexp(t, `drive +- +30, 20.0 / 29.6 / 30.0 busy 100% +-\n`, document.String())
	require.Regexp(t, `window +- +6.00 / 2.00 / 3.00 busy`, document.FormatCounters(regexp.MustCompile("window")))
}
