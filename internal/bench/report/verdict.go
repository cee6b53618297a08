package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/bench/latency"
)

// maxP99Ratio is how much a move may raise any operation's p99.
const maxP99Ratio = 1.25

// Outcome says whether a run's move rates count.
type Outcome string

// The outcomes. A violation takes precedence over missing evidence.
const (
	Valid        Outcome = "valid"
	NotValid     Outcome = "not valid"
	Inconclusive Outcome = "inconclusive"
)

// Verdict judges a run of moves under traffic.
type Verdict struct {
	Outcome Outcome
	Reasons []string
}

func (v Verdict) String() string { return string(v.Outcome) + ": " + strings.Join(v.Reasons, "; ") }

// GetVerdict judges the run. It cannot see the servers' settings.
func (d *Document) GetVerdict() Verdict { return d.judgeRun(d.divideRun()) }

func (d *Document) judgeRun(run runStates) Verdict {
	violations, doubts := d.listFailures(), d.listMissingEvidence(run)
	var passed []string
	for _, phase := range run.phases {
		for _, reference := range []*state{run.reference, phase.paused} {
			ratios := compareStates(phase.running, reference)
			if worst, found := findWorstRatio(ratios); found && worst.value > maxP99Ratio {
				violations = append(violations, describeRatio(worst))
			} else if found {
				passed = append(passed, "at worst, "+describeRatio(worst))
			}
			for _, sparse := range slices.DeleteFunc(ratios, ratio.hasEnoughRequests) {
				if sparse.low > maxP99Ratio {
					violations = append(violations, sparse.String())
				} else {
					doubts = append(doubts, sparse.String())
				}
			}
		}
	}
	switch {
	case len(violations) > 0:
		return Verdict{NotValid, violations}
	case len(doubts) > 0:
		return Verdict{Inconclusive, append(doubts, passed...)}
	}
	return Verdict{Valid, passed}
}

func describeRatio(r ratio) string {
	if r.low <= maxP99Ratio && maxP99Ratio < r.high {
		return fmt.Sprintf("%v, within sampling error of the limit %.2f", r, maxP99Ratio)
	}
	return r.String()
}

func (d *Document) listFailures() (failures []string) {
	if d.hasUnexcusedErrors(d.Traffic) {
		failures = append(failures, fmt.Sprintf("the traffic failed, with %d errors outside faults and %d refusals",
			d.Traffic.Timeline.Summarize(d.isFaultFree).GetTotal().ErrorCount, d.Traffic.RefusalCount))
	}
	if d.Audit != nil && d.Audit.Err() != nil {
		failures = append(failures, "the audit found discrepancies")
	}
	for _, phase := range d.Phases {
		if phase.HasFailed {
			failures = append(failures, "the "+phase.Name+" failed")
		}
	}
	return failures
}

func (d *Document) listMissingEvidence(run runStates) (doubts []string) {
	if len(run.phases) == 0 {
		return []string{"no move under traffic"}
	}
	if d.Audit == nil {
		doubts = append(doubts, "no audit")
	}
	if idleTime := d.Phases[0].Start.Sub(d.Traffic.Start); idleTime < 2*referenceTime {
		doubts = append(doubts, fmt.Sprintf("%.0f s of traffic before the first move, expected %.0f",
			idleTime.Seconds(), 2*referenceTime.Seconds()))
	}
	quiet := latency.Summary{}
	for index, phase := range run.phases {
		name := phase.running.name
		quiet.Merge(phase.quiet.summary)
		if d.Phases[index].IsUnfinished {
			doubts = append(doubts, "the "+name+" was not run to its end")
		} else if count := len(phase.quiet.seconds); count < int(quietTime.Seconds()) {
			doubts = append(doubts, fmt.Sprintf("%d quiet seconds after the %s, expected %.0f", count, name, quietTime.Seconds()))
		}
		if count := len(compareStates(phase.running, run.reference)); count == 0 ||
			count < max(len(phase.running.summary), len(run.reference.summary)) {
			doubts = append(doubts, "an operation has no requests in the reference or in the "+name)
		}
	}
	return append(doubts, listSlowReferences(run.reference.summary, quiet)...)
}

// listSlowReferences names the PUTs and GETs that were slower in the reference than in the quiet minutes.
func listSlowReferences(reference, quiet latency.Summary) (doubts []string) {
	for operation, histogram := range reference {
		isPutOrGet := strings.HasPrefix(operation, "put") || strings.HasPrefix(operation, "get")
		if !isPutOrGet || quiet[operation] == nil || quiet[operation].Count < minP99Count {
			continue
		}
		if value := GetMilliseconds(histogram, 0.99) / GetMilliseconds(quiet[operation], 0.99); value > maxP99Ratio {
			doubts = append(doubts, fmt.Sprintf("the reference's %s p99 is %.2f times that of the quiet minutes", operation, value))
		}
	}
	slices.Sort(doubts)
	return doubts
}
