package main

import (
	"math"
	"slices"
)

// getRecoveryTime returns the microseconds after o.end in which the node may still be catching up or be rebuilt.
func (o outage) getRecoveryTime() int64 {
	if slices.Contains([]string{"old-disk", "empty-disk", faultDestroy}, o.fault) {
		return 30_000_000
	}
	return 10_000_000
}

// checkAvailability requires an answer to every request, unless its own node or more than m nodes had a fault at about that time.
func checkAvailability(h *history) (found violations) {
	const markDelay = 3_000_000 // microseconds until an external fault is logged
	nodeNames, parity := map[string]string{}, math.MaxInt
	for _, c := range h.commands {
		output := c.parseOutput()
		for _, node := range output.Nodes {
			nodeNames[formatEndpoint(node.Endpoint)] = node.Name
		}
		for _, pool := range output.Pools {
			parity = min(parity, pool.ParityShards)
		}
	}
	outages := h.listOutages()
	for _, o := range h.operations {
		if !o.isFailure() {
			continue
		}
		isFaulty := map[string]bool{}
		for _, interval := range outages {
			if interval.start-markDelay <= o.End && o.Start-interval.getRecoveryTime() <= interval.end {
				isFaulty[interval.node] = true
			}
		}
		if len(isFaulty) <= parity && !isFaulty[nodeNames[o.Endpoint]] {
			found.addf("unavailable", o.Key, "with %d faulty nodes: %s", len(isFaulty), o)
		}
	}
	return found
}

// checkCoverage requires that each of requiredFaults began during a move in every phase. It judges the test, not the cluster.
func checkCoverage(h *history, requiredFaults []string) (found violations) {
	counts := countFaultsDuringMoves(h)
	for _, phase := range phases {
		for _, fault := range requiredFaults {
			if counts[phase.name+": "+fault] == 0 {
				found.addf("fault-not-covered", "", "no fault %q began while the phase %q was moving versions", fault, phase.name)
			}
		}
	}
	return found
}

// countFaultsDuringMoves counts, by "PHASE: FAULT", the faults that began shortly after
// a status showed a run's progress, and before any stop of that run had returned.
func countFaultsDuringMoves(h *history) map[string]int64 {
	const maxProgressAge = 5_000_000 // microseconds
	type progress struct {
		phase       string
		runID, time int64
	}
	var samples []progress
	var previous runStatus
	phaseIndex, stopTimes := 0, map[int64]int64{}
	for _, c := range h.commands {
		switch output := c.parseOutput(); {
		case c.ExitCode != 0:
		case phaseIndex+1 < len(phases) && c.Line == phases[phaseIndex+1].starts[0]:
			phaseIndex++
		case c.isStop():
			stopTimes[output.RunID] = c.End
		case output.Run.hasMovedSince(previous):
			samples, previous = append(samples, progress{phases[phaseIndex].name, output.Run.RunID, c.End}), output.Run
		}
	}
	counts := map[string]int64{}
	for _, mark := range h.marks {
		index := slices.IndexFunc(samples, func(p progress) bool {
			stopTime, isStopped := stopTimes[p.runID]
			return p.time <= mark.Time && mark.Time <= p.time+maxProgressAge && (!isStopped || mark.Time < stopTime)
		})
		if mark.Fault != "" && index >= 0 {
			counts[samples[index].phase+": "+mark.Fault]++
		}
	}
	return counts
}
