package report

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/latency"
)

const (
	// WarmUp is the first part of the traffic, which the no-move latency leaves out.
	WarmUp = 3 * time.Second
	// recoveryTime is how long after its end a fault may still affect requests.
	recoveryTime = 2 * time.Second
	// minQuietSeconds is the least traffic after a phase that is compared with it.
	minQuietSeconds = 4
)

func (i Interval) overlaps(second int64) bool {
	return i.Start.Unix() <= second && second <= i.End.Unix()
}

// affects also covers the second before a fault, whose requests may have been in flight.
func (i Interval) affects(second int64) bool {
	return Interval{Start: i.Start.Add(-time.Second), End: i.End.Add(recoveryTime)}.overlaps(second)
}

func (d *Document) isFaultFree(second int64) bool {
	return !slices.ContainsFunc(d.Faults, func(fault Interval) bool { return fault.affects(second) })
}

// Err returns the reasons why the run is invalid: discrepancies, refused
// requests, and failed requests outside the faults.
func (d *Document) Err() error {
	var problems []error
	// A load sends as fast as it can, so SlowDown is its flow control.
	if d.hasUnexcusedErrors(d.Load) && (d.Load.Failure != nil || d.Load.ErrorCount > d.Load.SlowDownCount) {
		problems = append(problems, d.Load.Err())
	}
	if d.hasUnexcusedErrors(d.Traffic) {
		problems = append(problems, d.Traffic.Err())
	}
	if d.Audit != nil {
		problems = append(problems, d.Audit.Err())
	}
	return errors.Join(problems...)
}

func (d *Document) hasUnexcusedErrors(result *bench.Result) bool {
	return result != nil &&
		(result.Failure != nil || result.RefusalCount > 0 || result.Timeline.Summarize(d.isFaultFree).GetTotal().ErrorCount > 0)
}

// String formats the figures, with the move rates, the verdict and the summary last.
func (d *Document) String() string {
	var text strings.Builder
	if d.Load != nil {
		total, seconds := d.Load.Timeline.Summarize(nil).GetTotal(), d.Load.End.Sub(d.Load.Start).Seconds()
		stored := total.Count - total.ErrorCount
		fmt.Fprintf(&text, "load: %d versions, %s in %.1f s (%.0f per second, %.1f MB per second), %d errors, %d of them SlowDown\n", stored,
			humanize.Bytes(uint64(total.Units)), seconds, float64(stored)/seconds, float64(total.Units)/seconds/1e6,
			total.ErrorCount, d.Load.SlowDownCount)
	}
	if d.Traffic != nil {
		d.formatTraffic(&text)
	}
	run := d.divideRun()
	if states := run.listStates(); len(states) > 0 && len(d.Phases)+len(d.Nodes) > 0 {
		text.WriteString("\n" + formatLatencies(states) + d.formatNodes(states))
	}
	for _, phase := range d.Phases {
		formatCost(&text, &phase)
		text.WriteString(phase.formatTenths() + d.formatBreakdown(&phase))
	}
	var rates strings.Builder
	for index, phase := range d.Phases {
		moved, seconds, comparison := phase.GetMoved(), phase.getRunningSeconds(), ""
		if d.Traffic != nil {
			comparison = formatRatios(&text, run.phases[index], run.reference)
		}
		fmt.Fprintf(
			&rates,
			"%s: %d versions, %s in %.1f s (start acknowledged in %.2f s): %.0f versions/s, %.1f MB/s%s%s\n",
			phase.Name,
			moved.Versions,
			humanize.Bytes(uint64(moved.Bytes)),
			seconds,
			phase.StartLatency.Seconds(),
			float64(moved.Versions)/seconds,
			float64(moved.Bytes)/seconds/1e6,
			formatRooflineShare(&phase),
			comparison,
		)
	}
	if d.Audit != nil {
		fmt.Fprintf(&text, "audit: %v\n", d.Audit)
		if searched := d.Audit.LinearizableKeys + d.Audit.UndecidedKeys; searched > 0 {
			fmt.Fprintf(&text, "linearizability: %d keys proven, %d undecided\n", d.Audit.LinearizableKeys,
				d.Audit.UndecidedKeys)
		}
	}
	if len(run.phases) > 0 {
		fmt.Fprintf(&rates, "verdict: %v\n", d.judgeRun(run))
	}
	return text.String() + rates.String() + d.formatSummary(run)
}

// GetMilliseconds returns a quantile of the histogram in milliseconds.
func GetMilliseconds(histogram *latency.Histogram, quantile float64) float64 {
	return histogram.GetQuantile(quantile).Seconds() * 1000
}

// FormatOperations returns a table of each operation's count and latency.
func FormatOperations(summary latency.Summary, seconds float64) string {
	text := &strings.Builder{}
	fmt.Fprintf(text, "%-16s %11s %9s %7s %9s %9s %9s %9s\n", "operation", "requests", "per sec", "errors", "p50 ms",
		"p99 ms", "p99.9 ms", "max ms")
	for _, operation := range slices.Sorted(maps.Keys(summary)) {
		h := summary[operation]
		fmt.Fprintf(text, "%-16s %11d %9.0f %7d %9.2f %9.2f %9.2f %9.2f\n", operation, h.Count,
			float64(h.Count)/seconds, h.ErrorCount, GetMilliseconds(h, 0.5), GetMilliseconds(h, 0.99),
			GetMilliseconds(h, 0.999), GetMilliseconds(h, 1))
	}
	return text.String()
}

func (d *Document) formatTraffic(text *strings.Builder) {
	text.WriteString(FormatOperations(d.Traffic.Timeline.Summarize(nil), d.Traffic.End.Sub(d.Traffic.Start).Seconds()))
	for _, fault := range d.Faults {
		total := d.Traffic.Timeline.Summarize(fault.affects).GetTotal()
		fmt.Fprintf(text, "fault at %4.0f s for %4.1f s: %-44s %6d errors, p99 %7.1f ms, max %7.1f ms\n",
			fault.Start.Sub(d.Traffic.Start).Seconds(), fault.GetSeconds(), fault.Name, total.ErrorCount,
			GetMilliseconds(total, 0.99), GetMilliseconds(total, 1))
	}
}

// formatRatios writes the ratios of each operation's p99 during the move, and returns a summary. The paused
// move and the traffic afterwards are further references: they have the same owners as the running move.
func formatRatios(text *strings.Builder, phase phaseStates, noMove *state) (summary string) {
	for _, reference := range []*state{noMove, phase.paused, phase.quiet} {
		ratios := compareStates(phase.running, reference)
		if len(ratios) == 0 || reference == phase.quiet && len(reference.seconds) < minQuietSeconds {
			continue
		}
		var cells []string
		for _, r := range ratios {
			cells = append(cells, r.operation+" "+r.formatValue())
		}
		fmt.Fprintf(text, "p99 ratios (90%% interval), %s to %s: %s\n", phase.running.name, reference.name, strings.Join(cells, ", "))
		if worst, found := findWorstRatio(ratios); found {
			summary += fmt.Sprintf(", worst p99 ratio %.2f (%s)", worst.value, worst.operation)
			if reference != noMove {
				summary += " to that " + reference.name
			}
		}
	}
	return summary
}

func formatCost(text *strings.Builder, phase *Phase) {
	cost, moved := phase.Cost, phase.GetMoved()
	if cost == nil || moved.Versions == 0 {
		return
	}
	versions, bytes := float64(moved.Versions), float64(moved.Bytes)
	fmt.Fprintf(text, "%s per version: %.1f us CPU, %.0f B read, %.0f B written, %.0f B on the network\n", phase.Name,
		cost.CPUSeconds*1e6/versions, cost.DiskReadBytes/versions, cost.DiskWriteBytes/versions,
		cost.NetworkBytes/versions)
	if bytes > 0 {
		fmt.Fprintf(text,
			"%s per byte: %.2f ns CPU, %.2f read, %.2f written, %.2f on the network, %.2f freed on disk, %.2f rewritten\n",
			phase.Name, cost.CPUSeconds*1e9/bytes, cost.DiskReadBytes/bytes, cost.DiskWriteBytes/bytes,
			cost.NetworkBytes/bytes, float64(cost.FreedBytes)/bytes, cost.RewrittenBytes/bytes)
	}
	fmt.Fprintf(text, "%s used %.1f cores; peak memory of one node %s\n", phase.Name,
		cost.CPUSeconds/phase.GetSeconds(), humanize.IBytes(cost.PeakMemoryBytes))
	if len(cost.Disks) > 0 {
		text.WriteString(cost.Disks.Format(phase.Name, phase.GetSeconds(), "version", versions, bytes))
	} else if cost.DiskBusySeconds > 0 {
		fmt.Fprintf(text, "%s kept the disk busy %.0f%% of the time, with %.1f requests queued on average\n",
			phase.Name, 100*cost.DiskBusySeconds/phase.GetSeconds(), cost.DiskQueueSeconds/phase.GetSeconds())
	}
	if cost.TrafficCores > 0 {
		fmt.Fprintf(text, "%s costs include the traffic, which used %.1f cores with no move\n", phase.Name, cost.TrafficCores)
	}
}
