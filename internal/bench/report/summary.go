package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
)

// minSteadyDuration is the shortest move on hard disks whose start and end do not distort its rate.
const minSteadyDuration = 2 * time.Minute

// getSustainedRates returns the versions and bytes moved in a second, without the first and last tenth of the running time.
// Tenths of the bytes would overstate them: the first batches finish together, long after their copies began.
func (p *Phase) getSustainedRates() (versionRate, byteRate float64) {
	seconds := p.getRunningSeconds()
	findSample := func(share float64) Progress {
		until := Phase{Samples: p.listSamplesUntil(share * seconds)}
		return until.GetMoved()
	}
	first, last := findSample(0.1), findSample(0.9)
	return float64(last.Versions-first.Versions) / (0.8 * seconds), float64(last.Bytes-first.Bytes) / (0.8 * seconds)
}

// getNetCPUSeconds returns the CPU time of the move and of the work that followed it, less
// what the servers would have used in that time with no move.
func (p *Phase) getNetCPUSeconds() float64 {
	cost := p.Cost
	return cost.CPUSeconds + cost.FollowUpCPUSeconds - cost.BaselineCores*(p.GetSeconds()+cost.FollowUpSeconds)
}

// formatSummary returns a table with a column for each move that has a cost, or "" if none has.
// It leaves out the rows that apply to no move.
func (d *Document) formatSummary(run runStates) string {
	var names []string
	var columns [][]summaryCell
	for index := range d.Phases {
		phase := &d.Phases[index]
		if phase.Cost == nil {
			continue
		}
		var states phaseStates
		if index < len(run.phases) {
			states = run.phases[index]
		}
		names = append(names, phase.Name)
		columns = append(columns, slices.Concat(
			phase.listRateCells(), phase.listDiskCells(), listLatencyCells(run.reference, states.running), phase.listCostCells()))
	}
	if len(columns) == 0 {
		return ""
	}
	var text strings.Builder
	writeRow := func(label string, values []string) {
		fmt.Fprintf(&text, "%-36s", label)
		for _, value := range values {
			fmt.Fprintf(&text, " %15s", value)
		}
		text.WriteString("\n")
	}
	text.WriteString("\n")
	writeRow("summary", names)
	for row, first := range columns[0] {
		var values []string
		for _, column := range columns {
			values = append(values, column[row].value)
		}
		if strings.Join(values, "") != "" {
			writeRow(first.label, values)
		}
	}
	for _, phase := range d.Phases {
		if limits := phase.countLimits(); len(limits) > 0 {
			fmt.Fprintf(&text, "%s, limit that status named: %s\n", phase.Name, formatShares(limits))
		}
	}
	return text.String()
}

// summaryCell is one figure of a move. Its value is empty if it does not apply.
type summaryCell struct{ label, value string }

func newCell(label string, applies bool, format string, values ...any) summaryCell {
	if !applies {
		return summaryCell{label: label}
	}
	return summaryCell{label, fmt.Sprintf(format, values...)}
}

func (p *Phase) listRateCells() []summaryCell {
	moved, seconds, cost := p.GetMoved(), p.getRunningSeconds(), p.Cost
	whole := float64(moved.Bytes) / seconds
	sustainedVersions, sustained := p.getSustainedRates()
	roofline, left := cost.RooflineBytesPerSecond, cost.RemainingBytesPerSecond
	var done float64
	if moved.Forecast != nil {
		done = moved.Forecast.Fraction
	}
	return []summaryCell{
		newCell("versions, GB", true, "%d, %.1f", moved.Versions, float64(moved.Bytes)/1e9),
		newCell("time limit reached at", p.IsUnfinished, "%.2f%%", 100*done),
		newCell("seconds", true, "%.1f", seconds),
		newCell("  too short to be steady", roofline > 0 && seconds < minSteadyDuration.Seconds(), "yes"),
		newCell("  predicted by the dry run", p.PredictedSeconds > 0, "%.1f", p.PredictedSeconds),
		newCell("versions/s: whole, sustained", true, "%.0f, %.0f", float64(moved.Versions)/seconds, sustainedVersions),
		newCell("MB/s: whole, sustained", true, "%.1f, %.1f", whole/1e6, sustained/1e6),
		newCell("roofline, MB/s", roofline > 0, "%.1f", roofline/1e6),
		newCell("  share: whole, sustained", roofline > 0, "%.0f%%, %.0f%%", 100*whole/roofline, 100*sustained/roofline),
		newCell("roofline that clients leave, MB/s", left > 0, "%.1f", left/1e6),
		newCell("  share: whole, sustained", left > 0, "%.0f%%, %.0f%%", 100*whole/left, 100*sustained/left),
	}
}

func (p *Phase) listDiskCells() []summaryCell {
	sources, targets := p.Cost.Disks.selectDisks(false), p.Cost.Disks.selectDisks(true)
	hasDisks := len(sources) > 0 && len(targets) > 0
	return []summaryCell{
		newCell("MB for each seek: source, target", hasDisks && p.Cost.Disks.GetTotal().Seeks > 0, "%.2f, %.2f",
			sources.getBytesPerSeek()/1e6, targets.getBytesPerSeek()/1e6),
		newCell("busy: source, target", hasDisks, "%.0f%%, %.0f%%",
			100*sources.getBusyShare(p.GetSeconds()), 100*targets.getBusyShare(p.GetSeconds())),
	}
}

// listLatencyCells compares the move's traffic with the reference. running is nil without traffic.
func listLatencyCells(reference, running *state) []summaryCell {
	newLatencyCell := func(label string, operations ...bench.Operation) summaryCell {
		for _, operation := range operations {
			if running != nil && reference.summary[string(operation)] != nil && running.summary[string(operation)] != nil {
				return newCell(label, true, "%.1f, %.1f", GetMilliseconds(reference.summary[string(operation)], 0.99),
					GetMilliseconds(running.summary[string(operation)], 0.99))
			}
		}
		return summaryCell{label: label}
	}
	return []summaryCell{
		newLatencyCell("cold GET p99 ms: before, during", bench.ColdGet),
		newLatencyCell("GET p99 ms: before, during", bench.Get),
		newLatencyCell("small PUT p99 ms: before, during", bench.Put, bench.Put+bench.SmallSizeClass),
	}
}

func (p *Phase) listCostCells() []summaryCell {
	moved, cost := p.GetMoved(), p.Cost
	return []summaryCell{
		newCell("CPU us for each version", moved.Versions > 0, "%.1f", p.getNetCPUSeconds()*1e6/float64(moved.Versions)),
		newCell("  of that, after the move", moved.Versions > 0 && cost.FollowUpSeconds > 0, "%.1f",
			(cost.FollowUpCPUSeconds-cost.BaselineCores*cost.FollowUpSeconds)*1e6/float64(moved.Versions)),
		newCell("source reads for each byte", cost.SourceReadBytes > 0 && moved.Bytes > 0, "%.2f",
			cost.SourceReadBytes/float64(moved.Bytes)),
		newCell("peak memory of a node, MiB", cost.PeakMemoryBytes > 0, "%d", cost.PeakMemoryBytes>>20),
	}
}
