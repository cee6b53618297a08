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
	// minRestTime is the least traffic after a phase that serves as a reference.
	minRestTime = 5 * time.Second
	// minP99Count is the least number of requests whose p99 is not just their maximum or near it.
	minP99Count = 500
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
	for _, result := range []*bench.Result{d.Load, d.Traffic} {
		if result != nil &&
			(result.Failure != nil || result.RefusalCount > 0 || result.Timeline.Summarize(d.isFaultFree).GetTotal().ErrorCount > 0) {
			problems = append(problems, result.Err())
		}
	}
	if d.Audit != nil {
		problems = append(problems, d.Audit.Err())
	}
	return errors.Join(problems...)
}

// String formats the figures, with the move rates last.
func (d *Document) String() string {
	var text strings.Builder
	if d.Load != nil {
		total, seconds := d.Load.Timeline.Summarize(nil).GetTotal(), d.Load.End.Sub(d.Load.Start).Seconds()
		stored := total.Count - total.ErrorCount
		fmt.Fprintf(&text, "load: %d versions, %s in %.1f s (%.0f per second, %.1f MB per second), %d errors\n", stored,
			humanize.Bytes(uint64(total.Units)), seconds, float64(stored)/seconds, float64(total.Units)/seconds/1e6,
			total.ErrorCount)
	}
	if d.Traffic != nil {
		d.formatTraffic(&text)
	}
	for _, phase := range d.Phases {
		formatCost(&text, &phase)
	}
	var rates strings.Builder
	for _, phase := range d.Phases {
		moved, seconds := phase.GetMoved(), phase.GetSeconds()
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
			d.compareLatency(&text, &phase),
		)
	}
	if d.Audit != nil {
		fmt.Fprintf(&text, "audit: %v\n", d.Audit)
		if searched := d.Audit.LinearizableKeys + d.Audit.UndecidedKeys; searched > 0 {
			fmt.Fprintf(&text, "linearizability: %d keys proven, %d undecided\n", d.Audit.LinearizableKeys,
				d.Audit.UndecidedKeys)
		}
	}
	return text.String() + rates.String()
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

// compareLatency writes each operation's p99 during the phase beside its p99 with no
// move, faults excluded, and returns a summary. The reference is the traffic before the
// first phase. The traffic after this phase is a second one: it has the same owners.
func (d *Document) compareLatency(text *strings.Builder, phase *Phase) string {
	if d.Traffic == nil {
		return ""
	}
	during := d.summarizeSeconds(phase.Start.Unix(), phase.End.Unix()+1)
	summary := compareP99(text, phase.Name, during,
		d.summarizeSeconds(d.Traffic.Start.Add(WarmUp).Unix(), d.Phases[0].Start.Unix()), "")
	restEnd := d.Traffic.End
	if next := slices.IndexFunc(d.Phases, func(other Phase) bool { return other.Start.After(phase.Start) }); next >= 0 {
		restEnd = d.Phases[next].Start
	}
	if restEnd.Sub(phase.End) >= minRestTime {
		summary += compareP99(text, phase.Name, during, d.summarizeSeconds(phase.End.Unix()+1, restEnd.Unix()), " afterwards")
	}
	return summary
}

func (d *Document) summarizeSeconds(first, end int64) latency.Summary {
	return d.Traffic.Timeline.Summarize(
		func(second int64) bool { return first <= second && second < end && d.isFaultFree(second) })
}

func compareP99(
	text *strings.Builder, phaseName string, during, reference latency.Summary, referenceName string,
) (summary string) {
	worst := 0.0
	for _, operation := range slices.Sorted(maps.Keys(during)) {
		if reference[operation] == nil {
			continue
		}
		base, moving, note := GetMilliseconds(reference[operation], 0.99), GetMilliseconds(during[operation], 0.99), ""
		if count := min(reference[operation].Count, during[operation].Count); count < minP99Count {
			note = fmt.Sprintf(" (only %d requests)", count)
		} else if moving/base > worst {
			worst = moving / base
			summary = fmt.Sprintf(", worst p99 ratio %.2f (%s)", worst, operation)
		}
		fmt.Fprintf(text, "%s p99: %-16s %9.2f ms, with no move%s %9.2f ms, ratio %.2f%s\n", phaseName, operation,
			moving, referenceName, base, moving/base, note)
	}
	if summary != "" && referenceName != "" {
		summary += " to that" + referenceName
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
