package main

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
)

// outage is an interval throughout which a member node had a fault. Unless isReachable, it could not acknowledge anything.
type outage struct {
	node, fault string
	start, end  int64
	isReachable bool
}

func (o outage) coversCommand(c *command) bool {
	return !o.isReachable && o.start < c.Start && c.End < o.end
}

// listOutages pairs the marks. An outage also ends when its node is evicted.
func (h *history) listOutages() []outage {
	const clockTolerance = 100_000 // microseconds between the clocks of two machines
	var outages []outage
	for index, mark := range h.marks {
		if mark.Fault == "" {
			continue
		}
		o := outage{mark.Node, mark.Fault, mark.Time + clockTolerance, math.MaxInt64, mark.IsReachable}
		for _, later := range h.marks[index+1:] {
			if later.Node == mark.Node {
				o.end = min(o.end, later.Time-clockTolerance)
			}
		}
		for _, c := range h.commands {
			if strings.HasPrefix(c.Line, "node evict") && c.ExitCode != exitRefused && slices.Contains(strings.Fields(c.Line), mark.Node) {
				o.end = min(o.end, c.Start)
			}
		}
		outages = append(outages, o)
	}
	return outages
}

func checkCommands(h *history) violations {
	return slices.Concat(checkAcknowledgements(h), checkOutcomes(h.commands, h.findLastControlOverride()), checkRunStates(h.commands), checkReports(h),
		checkFailures(h), checkScrubs(h.commands), checkPauses(h.commands), checkDrain(h.commands))
}

// checkAcknowledgements requires that no start or stop succeeds without a node,
// and that after a successful start no node writes to the draining pool.
func checkAcknowledgements(h *history) (found violations) {
	outages := h.listOutages()
	for _, c := range h.commands {
		if c.ExitCode != 0 {
			continue
		}
		for _, o := range outages {
			if (c.isStart() || c.isStop()) && o.coversCommand(c) {
				found.addf("missing-acknowledgement", "", "%q succeeded at %d during the fault %q of %s", c.Line, c.Start, o.fault, o.node)
			}
		}
		for _, inspected := range c.parseOutput().Versions {
			if c.DrainingPool != "" && inspected.Pool == c.DrainingPool {
				found.addf("write-to-draining-pool", "", "%s: %s", c.Line, c.Output)
			}
		}
	}
	return found
}

// checkOutcomes compares the exit status of each start and stop from startTime on with the cluster's final history.
func checkOutcomes(commands []*command, startTime int64) (found violations) {
	var entries []commandOutput
	var lastOutput string
	for _, c := range commands {
		if c.Line == "migration history" {
			lastOutput = c.Output
		}
	}
	if json.Unmarshal([]byte(lastOutput), &entries) != nil {
		found.addf("history-missing", "", "`migration history` was not recorded")
		return found
	}
	appliedCounts := map[string]int{}
	for _, e := range entries {
		if e.Outcome == "applied" {
			appliedCounts[e.OperationID]++
		}
	}
	expectedCounts := map[int][]int{0: {1}, exitRefused: {0}, exitUnknown: {0, 1}}
	for _, c := range commands {
		if !c.isStart() && !c.isStop() || c.Start < startTime {
			continue
		}
		if count := appliedCounts[c.parseOutput().OperationID]; !slices.Contains(expectedCounts[c.ExitCode], count) {
			found.addf("command-outcome", "", "%q exited with %d and was applied %d times: %s", c.Line, c.ExitCode, count, c.Output)
		}
	}
	return found
}

// checkRunStates requires that each status agrees with the starts and stops before it, and never regresses.
func checkRunStates(commands []*command) (found violations) {
	runs := map[*command]runStatus{}
	for _, c := range commands {
		if c.ExitCode == 0 && c.Line == "status" {
			runs[c] = c.parseOutput().Run
		} else if c.ExitCode == 0 && c.isStart() {
			runs[c] = runStatus{RunID: c.parseOutput().RunID}
		} else if c.ExitCode == 0 && c.isStop() {
			runs[c] = runStatus{RunID: c.parseOutput().RunID, State: "stopped"}
		}
	}
	for status, run := range runs {
		if status.Line != "status" {
			continue
		}
		isStarted, isStopped := false, false
		for _, c := range commands {
			if c.Start > status.End {
				break
			}
			earlier, isKnown := runs[c]
			if isKnown && c.isStart() && earlier.RunID < run.RunID { // commands before this one concern older runs
				isStarted, isStopped = false, false
			}
			if c.ExitCode == exitUnknown || isKnown && earlier.RunID == run.RunID {
				isStarted, isStopped = isStarted || c.isStart(), isStopped || c.isStop()
			}
			isStopped = isStopped || strings.Contains(c.Line, " abandon ")
			if isKnown && c.End < status.Start && hasRegressed(earlier, run) {
				found.addf("run-regressed", "", "%q at %d gave %+v, and the status at %d gave %+v", c.Line, c.Start, earlier, status.Start, run)
			}
		}
		if !isStarted || run.State == "stopped" && !isStopped {
			found.addf("refusal-had-effect", "", "no accepted command explains that run %d is %s at %d", run.RunID, run.State, status.Start)
		}
	}
	return found
}

func hasRegressed(earlier, later runStatus) bool {
	if earlier.RunID != later.RunID {
		return later.RunID < earlier.RunID
	}
	hasEnded := earlier.State == "stopped" || earlier.State == "completed"
	return hasEnded && later.State != earlier.State || later.MovedVersions < earlier.MovedVersions || later.MovedBytes < earlier.MovedBytes
}

// checkReports requires that every completed run accounts for each version, that no eviction
// or replacement fails within the fault model, and that the final decommission is safe to power off.
func checkReports(h *history) (found violations) {
	isSafe := slices.ContainsFunc(h.disasters, func(d *disaster) bool { return d.Pool == "pool-1" })
	for _, c := range h.commands {
		output := c.parseOutput()
		run := output.Run
		if c.Line == finalReport {
			run = output.runStatus
			isSafe = run.State == "completed" && run.SafeToPowerOff
		}
		if strings.HasPrefix(c.Line, "node evict") && c.ExitCode != 0 {
			found.addf("eviction-refused", "", "%q at %d: %s", c.Line, c.Start, c.Output)
		}
		if strings.HasPrefix(c.Line, "node replace") && c.ExitCode != 0 {
			found.addf("replacement-refused", "", "%q at %d: %s", c.Line, c.Start, c.Output)
		}
		a := run.Account
		isBalanced := a.Remaining.Versions == 0 && a.SourceDigest == a.TargetDigest && a.Sealed == a.Moved.add(a.Deleted)
		if run.State == "completed" && !isBalanced {
			found.addf("unbalanced-account", "", "%q at %d: %+v", c.Line, c.Start, run)
		}
	}
	if !isSafe {
		found.addf("decommission-incomplete", "", "`%s` did not report a pool that is safe to power off", finalReport)
	}
	return found
}
