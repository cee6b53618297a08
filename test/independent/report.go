package main

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	examplesPerRule = 5
	// maxEvidenceCount keeps long histories out of evidence.txt.
	maxEvidenceCount = 2000
)

// runCheck prints the counts and the violations of the history in directory.
// It writes timeline.txt, and evidence.txt with the operations on each violating key.
func runCheck(directory string, requiredFaults []string, requiresAvailableSets bool) error {
	h, err := loadHistory(directory)
	if err != nil {
		return err
	}
	h.requiresAvailableSets = requiresAvailableSets
	printCounts(h)
	if err := os.WriteFile(filepath.Join(directory, "timeline.txt"), formatTimeline(h), 0o644); err != nil {
		return err
	}
	found := checkHistory(h, requiredFaults)
	var evidence []byte
	byKey, ruleCounts := groupByKey(h.operations), map[string]int64{}
	for _, v := range found {
		if ruleCounts[v.rule]++; ruleCounts[v.rule] > examplesPerRule {
			continue
		}
		evidence = fmt.Appendf(evidence, "\n%s %s: %s\n", v.rule, v.key, v.detail)
		slices.SortFunc(byKey[v.key], compareStartTimes)
		for _, o := range byKey[v.key][:min(len(byKey[v.key]), maxEvidenceCount)] {
			if len(o.Entries) > maxEvidenceCount {
				continue
			}
			evidence = fmt.Appendln(evidence, o)
		}
	}
	return errors.Join(reportViolations(found), os.WriteFile(filepath.Join(directory, "evidence.txt"), evidence, 0o644))
}

// reportViolations prints a few examples and the count of each rule. It returns an error if there is any.
func reportViolations(found violations) error {
	if len(found) == 0 {
		fmt.Println("PASS: no violation")
		return nil
	}
	ruleCounts := map[string]int64{}
	for _, v := range found {
		if ruleCounts[v.rule]++; ruleCounts[v.rule] <= examplesPerRule {
			fmt.Printf("VIOLATION %s %s: %.700s\n", v.rule, v.key, v.detail)
		}
	}
	printTable("Violations", ruleCounts)
	return fmt.Errorf("%d violations", len(found))
}

func printTable(title string, counts map[string]int64) {
	fmt.Println(title)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%12d  %s\n", counts[name], name)
	}
}

func printCounts(h *history) {
	answered, failed, totals := map[string]int64{}, map[string]int64{}, map[string]int64{"operations": int64(len(h.operations))}
	for _, o := range h.operations {
		switch {
		case o.isFailure():
			failed[fmt.Sprintf("%d %.40s", o.Status, o.Error)]++
			if o.mayHaveApplied() {
				totals["writes with an unknown outcome"]++
			}
		case o.IsAudit:
			answered["audit "+o.Kind]++
			totals["audited bytes"] += o.BodyLength
			if o.IsRestored {
				totals["audited restored copies"]++
			}
		default:
			answered[o.Kind]++
			if o.Kind == kindDeleteVersion && o.Status == http.StatusForbidden {
				totals["deletes refused by a lock"]++
			}
			if o.Kind == kindDeleteVersion && o.isSuccess() && o.Received.IsMarker {
				totals["markers deleted by ID"]++
			}
			if o.Kind == kindRestore && o.isSuccess() {
				totals["accepted restores"]++
			}
			if o.isUpload() && isExpiringKey(o.Key) {
				totals["writes under expiration rules"]++
			}
			if o.IsBatched {
				totals["deletes in batches"]++
			}
			if o.mayHaveApplied() {
				totals["acknowledged writes"]++
				totals["acknowledged bytes"] += o.Sent.Size
			}
		}
	}
	for _, d := range h.disasters {
		totals["disasters: "+d.Kind]++
		totals["versions lost or quarantined in disasters"] += int64(len(d.LostVersions))
	}
	if h.watchTime != 0 {
		totals["events"] = int64(len(h.notifications))
	}
	outages, commandCounts, movedCounts := h.listOutages(), map[string]int64{}, map[int64]versionCounts{}
	for _, c := range h.commands {
		run := c.parseOutput().Run
		if moved, previous := run.Account.Moved, movedCounts[run.RunID]; moved.Versions > previous.Versions {
			totals["versions moved by "+run.Kind+" "+run.Pool] += moved.Versions - previous.Versions
			totals["tiered versions moved"] += moved.TieredVersions - previous.TieredVersions
			movedCounts[run.RunID] = moved
		}
		if c.DrainingPool != "" && c.ExitCode == 0 {
			totals["placement probes"]++
		}
		if c.isStart() || c.isStop() {
			commandCounts[fmt.Sprintf("%s: exit status %d", c.Line, c.ExitCode)]++
			if slices.ContainsFunc(outages, func(o outage) bool { return o.coversCommand(c) }) {
				totals["starts and stops within an outage"]++
			}
		}
	}
	printTable("Totals", totals)
	printTable("Answered operations", answered)
	printTable("Failed operations", failed)
	printTable("Starts and stops", commandCounts)
	printTable("Node faults that began while versions were moving", countFaultsDuringMoves(h))
}

// formatTimeline lists the outages, the run's progress and the clients' errors and latency, in order of time.
func formatTimeline(h *history) []byte {
	const intervalLength, slowLatency = 4_000_000, 2_000_000 // microseconds
	type interval struct {
		operationCount, failedCount, slowCount, maxLatency int64
		failedNodes, slowNodes                             map[string]bool
		status                                             string
	}
	intervals := map[int64]*interval{}
	for _, o := range h.operations {
		i := intervals[o.Start/intervalLength]
		if i == nil {
			i = &interval{failedNodes: map[string]bool{}, slowNodes: map[string]bool{}}
			intervals[o.Start/intervalLength] = i
		}
		i.operationCount++
		if o.isUnknown() {
			i.failedCount++
			i.failedNodes[o.Endpoint] = true
		} else if !o.isListing() {
			if i.maxLatency = max(i.maxLatency, o.End-o.Start); o.End-o.Start > slowLatency {
				i.slowCount++
				i.slowNodes[o.Endpoint] = true
			}
		}
	}
	for _, c := range h.commands {
		if i, output := intervals[c.End/intervalLength], c.parseOutput(); i != nil && output.Health != "" {
			i.status = fmt.Sprintf("%s, run %d %s %s, moved %d", output.Health, output.Run.RunID, output.Run.Kind, output.Run.State, output.Run.MovedVersions)
		}
	}
	formatTime := func(microseconds int64) string { return time.UnixMicro(microseconds).Format(time.DateTime) }
	var lines []string
	for index, i := range intervals {
		lines = append(lines, fmt.Sprintf("%s sent %d, failed %d on %d nodes, over 2 s %d on %d nodes, max %d ms; %s\n", formatTime(index*intervalLength),
			i.operationCount, i.failedCount, len(i.failedNodes), i.slowCount, len(i.slowNodes), i.maxLatency/1000, i.status))
	}
	for _, mark := range h.marks {
		lines = append(lines, fmt.Sprintf("%s # %s fault=%q\n", formatTime(mark.Time), mark.Node, mark.Fault))
	}
	slices.Sort(lines)
	return []byte(strings.Join(lines, ""))
}
