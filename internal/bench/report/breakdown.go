package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// leaderGauge is above zero only on a node that leads a set.
	leaderGauge = "poolstore_raft_admitted_records_per_second{}"
	// stepSecondsPrefix starts the key of the time that a node's workers spent in one step.
	stepSecondsPrefix = "poolstore_migration_step_seconds_total{"
	// tailQuantile of the sets have finished when a move's tail begins.
	tailQuantile = 0.9
)

var roleNames = []string{"source leaders", "other sources", "target leaders", "other targets", "other nodes"}

// roleRow is a counter's share of the time of all cores, or else its rate on the mean node, multiplied by scale.
type roleRow struct {
	resource
	isShareOfCores bool
}

var roleRows = []roleRow{
	{resource{"computing, % of the cores", MachineCPUSeconds, 100}, true},
	{resource{"  in poolstore", ProcessCPUSeconds, 100}, true},
	{resource{"  in the kernel", KernelCPUSeconds, 100}, true},
	{resource{"withheld by the host", StolenCPUSeconds, 100}, true},
	{resource{"idle", IdleCPUSeconds, 100}, true},
	{resource{"a task waits for a core, % of the time", CPUWaitSeconds, 100}, false},
	{resource{"a task waits for the disk", IOWaitSeconds, 100}, false},
	{resource{"disk busy", DiskBusySeconds, 100}, false},
	{resource{"a link's gate holds work back, both directions", "poolstore_link_limited_seconds_total", 100}, false},
	{resource{"sent MB/s", SentBytes, 1e-6}, false},
	{resource{"received MB/s", ReceivedBytes, 1e-6}, false},
	{resource{"disk operations/s", DiskOperations, 1}, false},
	{resource{"disk MB/s", DiskBytes, 1e-6}, false},
}

// setProgress is one set's part in a move.
type setProgress struct {
	Set
	isSource bool
	// peak is the most work that the set had left, and endTime the first poll from which it had none.
	peak    Flow
	endTime time.Time
}

// listSetProgress returns the sets that had work, in the order in which they finished.
func (p *Phase) listSetProgress() (sets []*setProgress) {
	for _, set := range p.Sets {
		progress, hadWork := &setProgress{Set: set}, false
		for _, sample := range p.Samples {
			var remaining Flow
			for _, flow := range sample.Flows {
				if flow.Source == set.ID || flow.Target == set.ID {
					remaining.Versions, remaining.Bytes = remaining.Versions+flow.Versions, remaining.Bytes+flow.Bytes
					progress.isSource = flow.Source == set.ID
				}
			}
			if remaining.Versions > 0 {
				progress.peak = Flow{Versions: max(progress.peak.Versions, remaining.Versions), Bytes: max(progress.peak.Bytes, remaining.Bytes)}
				progress.endTime, hadWork = p.End, true
			} else if hadWork && len(sample.Flows) > 0 {
				progress.endTime, hadWork = sample.Time, false
			}
		}
		if progress.peak.Versions > 0 {
			sets = append(sets, progress)
		}
	}
	slices.SortStableFunc(sets, func(a, b *setProgress) int { return a.endTime.Compare(b.endTime) })
	return sets
}

func getQuantileEndTime(sets []*setProgress, quantile float64) time.Time {
	return sets[int(math.Ceil(quantile*float64(len(sets))))-1].endTime
}

// formatBreakdown shows when the sets of a move finished, and what their machines did until its tail.
func (d *Document) formatBreakdown(p *Phase) string {
	sets := p.listSetProgress()
	if len(sets) == 0 || p.HasFailed || p.IsUnfinished {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "\n%s: seconds until 50%% / 90%% / all had finished; the dry run predicted %.0f\n", p.Name, p.PredictedSeconds)
	fmt.Fprintf(&text, "  of the work  %s\n", formatQuantiles(p.getSecondsUntilShare))
	for _, kind := range []string{"sources", "targets"} {
		group := slices.DeleteFunc(slices.Clone(sets), func(set *setProgress) bool { return set.isSource != (kind == "sources") })
		if len(group) > 0 {
			fmt.Fprintf(&text, "  %3d %s  %s; %s\n", len(group), kind, formatQuantiles(func(quantile float64) float64 {
				return p.getRunningSecondsAt(getQuantileEndTime(group, quantile))
			}), d.describeLastSet(p, group))
		}
	}
	roles, stepSeconds := d.sumRoles(sets, p.Start, getQuantileEndTime(sets, tailQuantile)), map[string]float64{}
	for _, role := range roles {
		for name, seconds := range role.counters {
			if step, isStep := strings.CutPrefix(name, stepSecondsPrefix); isStep {
				stepSeconds[strings.TrimSuffix(step, "}")] += seconds
			}
		}
	}
	fmt.Fprintf(&text, "  the limit that status named: %s\n  the workers' time: %s\n", formatShares(p.countLimits()), formatShares(stepSeconds))
	return text.String() + formatRoles(roles)
}

// countLimits returns the number of samples in which the status has named each limit.
func (p *Phase) countLimits() map[string]float64 {
	limits := map[string]float64{}
	for _, sample := range p.Samples {
		if sample.Limit != "" {
			limits[sample.Limit]++
		}
	}
	return limits
}

func formatQuantiles(getSeconds func(quantile float64) float64) string {
	return fmt.Sprintf("%.0f / %.0f / %.0f", getSeconds(0.5), getSeconds(tailQuantile), getSeconds(1))
}

func (p *Phase) getSecondsUntilShare(share float64) float64 {
	for _, sample := range p.Samples {
		if sample.Forecast != nil && sample.Forecast.Fraction >= share {
			return p.getRunningSecondsAt(sample.Time)
		}
	}
	return p.getRunningSeconds()
}

// describeLastSet compares the work and the machines of the last of sets with those of all.
func (d *Document) describeLastSet(p *Phase, sets []*setProgress) string {
	last, count := sets[len(sets)-1], float64(len(sets))
	var versions, bytes float64
	for _, set := range sets {
		versions, bytes = versions+float64(set.peak.Versions), bytes+float64(set.peak.Bytes)
	}
	text := fmt.Sprintf("the last, set %d of %s, had %.2f times the mean versions and %.2f times the bytes", last.ID, last.Pool,
		float64(last.peak.Versions)*count/versions, float64(last.peak.Bytes)*count/max(bytes, 1))
	var worst NodeSample
	stolenSeconds := map[string]float64{}
	for _, sample := range d.Nodes {
		if sample.isWithin(p.Start, p.End) && sample.Gauges[leaderGauge] > 0 && slices.Contains(last.Nodes, TrimScheme(sample.Name)) {
			if stolenSeconds[sample.Name] += sample.Counters[StolenCPUSeconds]; stolenSeconds[sample.Name] > stolenSeconds[worst.Name] {
				worst = sample
			}
		}
	}
	if worst.Name != "" {
		text += fmt.Sprintf("; the most starved leader among its nodes, %s, lost %.2f cores", worst.Name, stolenSeconds[worst.Name]/p.GetSeconds())
	}
	return text
}

func (s NodeSample) isWithin(start, end time.Time) bool {
	return !s.Start.Before(start) && !s.End.After(end)
}

// sumRoles returns the totals of each of roleNames. A node changes its role when it gains or loses a leadership.
func (d *Document) sumRoles(sets []*setProgress, start, end time.Time) map[string]*nodeTotals {
	leaderRoles := map[string]int{} // indexes of roleNames
	for _, set := range sets {
		for _, node := range set.Nodes {
			if leaderRoles[node] = 2; set.isSource {
				leaderRoles[node] = 0
			}
		}
	}
	roles := map[string]*nodeTotals{}
	for _, sample := range d.Nodes {
		if !sample.isWithin(start, end) {
			continue
		}
		index, hasWork := leaderRoles[TrimScheme(sample.Name)]
		if !hasWork {
			index = len(roleNames) - 1
		} else if sample.Gauges[leaderGauge] == 0 {
			index++
		}
		name := roleNames[index]
		if roles[name] == nil {
			roles[name] = &nodeTotals{counters: map[string]float64{}}
		}
		roles[name].seconds += sample.GetSeconds()
		for counter, value := range sample.Counters {
			roles[name].counters[counter] += value
		}
	}
	return roles
}

func formatRoles(roles map[string]*nodeTotals) string {
	var columns []*state
	for _, name := range roleNames {
		if roles[name] != nil {
			columns = append(columns, &state{name: name})
		}
	}
	if len(columns) == 0 {
		return ""
	}
	var titles []string
	for _, row := range roleRows {
		titles = append(titles, row.title)
	}
	return formatTable("means until 90% of the sets had finished", columns, titles, func(index int, column *state) string {
		row, role := roleRows[index], roles[column.name]
		seconds := role.seconds
		if row.isShareOfCores {
			seconds = role.counters[MachineCPUSeconds] + role.counters[StolenCPUSeconds] + role.counters[IdleCPUSeconds]
		}
		if seconds == 0 {
			return ""
		}
		return fmt.Sprintf("%.0f", role.counters[row.counter]*row.scale/seconds)
	})
}

// formatShares lists the amounts of at least 1% of their sum, the largest first.
func formatShares(amounts map[string]float64) string {
	var total float64
	for _, amount := range amounts {
		total += amount
	}
	var cells []string
	for _, name := range slices.SortedFunc(maps.Keys(amounts), func(a, b string) int {
		return cmp.Or(cmp.Compare(amounts[b], amounts[a]), cmp.Compare(a, b))
	}) {
		if amounts[name] >= total/100 {
			cells = append(cells, fmt.Sprintf("%s %.0f%%", name, 100*amounts[name]/total))
		}
	}
	return cmp.Or(strings.Join(cells, ", "), "not recorded")
}
