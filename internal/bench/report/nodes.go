package report

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
)

// minReportedWaitMilliseconds hides the queues whose p99.9 is below it in every state.
const minReportedWaitMilliseconds = 0.5

// resource is one row of the table of nodes: a counter's rate, multiplied by scale.
type resource struct {
	title, counter string
	scale          float64
}

var resources = []resource{
	{"machine cores", MachineCPUSeconds, 1},
	{"process cores", ProcessCPUSeconds, 1},
	{"stolen cores", StolenCPUSeconds, 1},
	{"sent MB/s", SentBytes, 1e-6},
	{"received MB/s", ReceivedBytes, 1e-6},
	{"packets/s", Packets, 1},
	{"RPC sent MB/s", "poolstore_rpc_sent_bytes_total", 1e-6},
	{"RPC messages/s", "poolstore_rpc_messages_total", 1},
	{"disk busy %", DiskBusySeconds, 100},
	{"disk operations/s", DiskOperations, 1},
	{"disk MB/s", DiskBytes, 1e-6},
}

// nodeTotals is the sum of one node's samples in one state.
type nodeTotals struct {
	name     string
	seconds  float64
	counters map[string]float64
	queues   map[string]Waits
}

// sumNodes attributes a sample to the state that holds its first and its last second.
func (d *Document) sumNodes(s *state) []*nodeTotals {
	byName := map[string]*nodeTotals{}
	for _, sample := range d.Nodes {
		if !s.contains(sample.Start.Unix()) || !s.contains(max(sample.End.Unix()-1, sample.Start.Unix())) {
			continue
		}
		node := byName[sample.Name]
		if node == nil {
			node = &nodeTotals{name: sample.Name, counters: map[string]float64{}, queues: map[string]Waits{}}
			byName[sample.Name] = node
		}
		node.seconds += sample.GetSeconds()
		for name, value := range sample.Counters {
			node.counters[name] += value
		}
		for name, value := range sample.Gauges {
			node.counters[name] += value * sample.GetSeconds() // The rate of this integral is the mean.
		}
		for name, waits := range sample.Queues {
			node.queues[name] = node.queues[name].add(waits)
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *nodeTotals) int { return cmp.Compare(a.name, b.name) })
}

// formatTable returns a table with a column for each state.
func formatTable(title string, states []*state, rows []string, formatCell func(row int, s *state) string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for row := -1; row < len(rows); row++ {
		cells := []string{title}
		for _, s := range states {
			if row < 0 {
				cells = append(cells, s.name)
			} else {
				cells[0] = rows[row]
				cells = append(cells, cmp.Or(formatCell(row, s), "-"))
			}
		}
		_, _ = fmt.Fprintln(table, strings.Join(cells, "\t")) // A strings.Builder does not fail.
	}
	_ = table.Flush()
	return text.String() + "\n"
}

// formatNumber keeps up to three significant digits, and all digits before the point.
func formatNumber(value float64) string {
	switch {
	case value >= 100:
		return fmt.Sprintf("%.0f", value)
	case value >= 10:
		return fmt.Sprintf("%.1f", value)
	case value < 0.01:
		return fmt.Sprintf("%.2g", value)
	}
	return fmt.Sprintf("%.2f", value)
}

func formatResources(states []*state, rows []resource) string {
	var titles []string
	for _, row := range rows {
		titles = append(titles, row.title)
	}
	return formatTable("all / median / busiest node", states, titles, func(row int, s *state) string {
		if len(s.nodes) == 0 {
			return ""
		}
		getRate := func(node *nodeTotals) float64 {
			return node.counters[rows[row].counter] * rows[row].scale / node.seconds
		}
		nodes, total := slices.Clone(s.nodes), 0.0
		slices.SortStableFunc(nodes, func(a, b *nodeTotals) int { return cmp.Compare(getRate(b), getRate(a)) })
		for _, node := range nodes {
			total += getRate(node)
		}
		return fmt.Sprintf("%s / %s / %s %s", formatNumber(total), formatNumber(getRate(nodes[len(nodes)/2])),
			formatNumber(getRate(nodes[0])), nodes[0].name)
	})
}

func (s *state) sumWaits(queue string) (total Waits) {
	for _, node := range s.nodes {
		total = total.add(node.queues[queue])
	}
	return total
}

// formatQueues names, for each queue, the node that has the most of its slowest 1% of waits.
func formatQueues(states []*state) string {
	isReported := map[string]bool{}
	for _, s := range states {
		queues := map[string]Waits{}
		for _, node := range s.nodes {
			maps.Copy(queues, node.queues)
		}
		for name := range queues {
			if s.sumWaits(name).getMilliseconds(0.999) >= minReportedWaitMilliseconds {
				isReported[name] = true
			}
		}
	}
	names := slices.Sorted(maps.Keys(isReported))
	return "queue waits: count per second, mean / p99 / p99.9 in ms, and the node with the largest share of the slowest 1%\n" +
		formatTable("queue", states, names, func(row int, s *state) string {
			total := s.sumWaits(names[row])
			count, p99 := total.countAbove(0), total.getMilliseconds(0.99)
			if count == 0 {
				return ""
			}
			countSlow := func(node *nodeTotals) float64 { return node.queues[names[row]].countAbove(p99) }
			worst := slices.MaxFunc(s.nodes, func(a, b *nodeTotals) int { return cmp.Compare(countSlow(a), countSlow(b)) })
			return fmt.Sprintf("%.0f, %s / %s / %s %s %.0f%%", count/worst.seconds, formatNumber(1000*total.Seconds/count),
				formatNumber(p99), formatNumber(total.getMilliseconds(0.999)), worst.name, 100*countSlow(worst)/total.countAbove(p99))
		})
}

func (d *Document) formatNodes(states []*state) string {
	if len(d.Nodes) == 0 {
		return ""
	}
	largest := slices.MaxFunc(d.Nodes, func(a, b NodeSample) int { return cmp.Compare(a.MemoryBytes, b.MemoryBytes) })
	return formatResources(states, resources) + formatQueues(states) +
		fmt.Sprintf("largest resident memory: %.0f MiB on %s\n", largest.MemoryBytes/(1<<20), largest.Name)
}

// FormatCounters returns, for each state, the rate per second of each counter and the mean of each gauge that matches pattern.
func (d *Document) FormatCounters(pattern *regexp.Regexp) string {
	counters := map[string]float64{}
	for _, sample := range d.Nodes {
		maps.Copy(counters, sample.Counters)
		maps.Copy(counters, sample.Gauges)
	}
	var rows []resource
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		if pattern.MatchString(name) {
			rows = append(rows, resource{strings.TrimPrefix(name, "poolstore_"), name, 1})
		}
	}
	return formatResources(d.divideRun().listStates(), rows)
}
