package main

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// getRecoveryTime returns the microseconds after o.end in which the node may still be catching up or be rebuilt.
func (o outage) getRecoveryTime() int64 {
	if strings.HasPrefix(o.fault, "old-") || strings.HasPrefix(o.fault, "empty-") || o.fault == faultDestroy {
		return 30_000_000
	}
	return 10_000_000
}

// erasureSet has every node that was ever a member.
type erasureSet struct {
	parity  int
	members map[string]bool
}

// parseTopology returns the node names by endpoint, and the sets by ID.
func parseTopology(commands []*command) (map[string]string, map[int]erasureSet) {
	nodeNames, parities, sets := map[string]string{}, map[string]int{}, map[int]erasureSet{}
	for _, c := range commands {
		output := c.parseOutput()
		for _, node := range output.Nodes {
			nodeNames[formatEndpoint(node.Endpoint)] = node.Name
		}
		for _, pool := range output.Pools {
			parities[pool.Name] = pool.ParityShards
		}
		for _, drive := range output.Drives {
			if drive.Set == 0 {
				continue
			}
			if _, ok := sets[drive.Set]; !ok {
				sets[drive.Set] = erasureSet{parities[drive.Pool], map[string]bool{}}
			}
			sets[drive.Set].members[drive.Node] = true
		}
	}
	return nodeNames, sets
}

func (s erasureSet) toleratesFaults(isFaulty map[string]bool) bool {
	faultyCount := 0
	for node := range s.members {
		if isFaulty[node] {
			faultyCount++
		}
	}
	return faultyCount <= s.parity
}

var setNamePattern = regexp.MustCompile(`\bset (\d+)`)

// listBlamedSets returns the IDs of the sets that the error message of o names.
func (o *operation) listBlamedSets() (ids []int) {
	for _, match := range setNamePattern.FindAllStringSubmatch(o.Message, -1) {
		if id, err := strconv.Atoi(match[1]); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkAvailability requires an answer to every request, unless its own node or more than m nodes of one set had a fault at about that time.
// If the error names sets, that set must be among them.
// A stop does not count towards m, because `node check` has promised that the sets serve without that node.
func checkAvailability(h *history) (found violations) {
	const markDelay = 3_000_000 // microseconds until an external fault is logged
	nodeNames, sets := parseTopology(h.commands)
	if h.requiresAvailableSets {
		clear(sets) // so that none excuses a failure
	}
	outages := h.listOutages()
	for _, o := range h.operations {
		if !o.isFailure() {
			continue
		}
		isFaulty, hasUnplannedFault := map[string]bool{}, map[string]bool{}
		for _, interval := range outages {
			if interval.start-markDelay <= o.End && o.Start-interval.getRecoveryTime() <= interval.end {
				isFaulty[interval.node] = true
				hasUnplannedFault[interval.node] = hasUnplannedFault[interval.node] || interval.fault != faultStop
			}
		}
		isExcused, blamedSets := isFaulty[nodeNames[o.Endpoint]], o.listBlamedSets()
		for id, set := range sets {
			isExcused = isExcused || !set.toleratesFaults(hasUnplannedFault) && (len(blamedSets) == 0 || slices.Contains(blamedSets, id))
		}
		if !isExcused && !h.provesRequestOvertaken(o) {
			found.addf("unavailable", o.Key, "with the faulty nodes %v: %s", slices.Sorted(maps.Keys(isFaulty)), o)
		}
	}
	return found
}

// provesRequestOvertaken is provesOvertaken for o, or for any entry of its batch.
func (h *history) provesRequestOvertaken(o *operation) bool {
	if !o.IsBatched || !o.isRefusedAsOvertaken() {
		return h.provesOvertaken(o)
	}
	return slices.ContainsFunc(h.operations, func(entry *operation) bool {
		return entry.IsBatched && entry.Endpoint == o.Endpoint && entry.Start == o.Start && h.provesOvertaken(entry)
	})
}

// provesOvertaken reports whether o has the one refusal that the guarantees allow for a waiting client: something outside the
// cluster has held it up for over a second, and a later write of its key has begun meanwhile. A wait inside the cluster excuses
// nothing, because requestTimeout ends it first. All recorded writes have one principal and address.
func (h *history) provesOvertaken(o *operation) bool {
	const second, minBodyStall = 1_000_000, 2_000_000 // microseconds
	stalls := slices.DeleteFunc(slices.Clone(h.stalls), func(s stall) bool { return !s.overlaps(o) })
	isHeldUp := o.End-o.Start > second && (len(stalls) > 0 || o.SendDuration > minBodyStall)
	// The retry of a refused write must be accepted, unless it takes much longer.
	mayBeRefused := o.RefusedDuration == 0 || o.End-o.Start > 2*o.RefusedDuration+second
	return o.isRefusedAsOvertaken() && o.Kind != kindDeleteVersion && isHeldUp && mayBeRefused &&
		slices.ContainsFunc(h.operations, func(later *operation) bool {
			// A write that began earlier can arrive later only if a stall has held it up too.
			isLater := later.Start >= o.Start || slices.ContainsFunc(stalls, func(s stall) bool { return s.overlaps(later) })
			return later.Key == o.Key && later.IsReplica == o.IsReplica && later.isWrite() && later.Kind != kindDeleteVersion && !later.IsUnsent &&
				(!later.isRefusedAsOvertaken() || later.IsBatched && later != o) && isLater && later.Start < o.End && later.End >= o.Start
		})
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
