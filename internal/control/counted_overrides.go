package control

import (
	"fmt"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
)

// Releases before format version 4 align no override. If one has lost a slot's handoff and its return, the set has diverged:
// it takes writes at its outdated epoch. An alignment would rank them below older versions of the other set, or discard them.
// It therefore waits for another override, which is the operator's consent to a loss.

// reportDivergedSets reports whether a set has diverged, and names the first one in `status`.
func (c *mapChanger) reportDivergedSets(
	s *controlstate.State, tables slotTables, lastOwners []lastOwner, generations map[clustermap.SetID]uint64,
) bool {
	isOutdated := func(handoff controlstate.Handoff) bool { return tables.hasOutdatedOwnership(handoff, lastOwners) }
	for _, set := range slices.Sorted(maps.Keys(generations)) {
		var assigned controlstate.Handoff
		assigned.ID.Source = set
		for _, assignment := range s.Map.Assignments {
			if assignment.Owner == set {
				assigned.Slots = append(assigned.Slots, assignment.Slots)
			}
		}
		if replica.IsCountedOverride(generations[set]) && slices.ContainsFunc(append(s.ListUnsealed(set), assigned), isOutdated) {
			c.agent.config.Faults.SetReportFor(divergenceReportLifetime, fault.Report{
				Kind:  fault.OverrideNeedsRepetition,
				Cause: fmt.Sprintf("an earlier release has overridden set %d from a catalog that lacks handoffs, so its slots cannot move", set),
				Remedy: fmt.Sprintf("copy out what was written since that override, which can be lost; then stop a majority of the set's "+
					"voters and run `poolstore cluster recover %d` again", set),
			})
			return true
		}
	}
	c.agent.config.Faults.ClearReport(fault.OverrideNeedsRepetition, "")
	return false
}

// checkCountedOverridesReconciled refuses a map that changes the slots of a set that may have diverged.
func (c *mapChanger) checkCountedOverridesReconciled(current, next *clustermap.Map) error {
	for _, set := range current.ListLiveSets() {
		if replica.IsCountedOverride(c.monitor.getSetObservation(set).Summary.Generation) && c.needsReconciliation(set) &&
			len(current.ListLostSlots(next)[set])+len(next.ListLostSlots(current)[set]) > 0 {
			return fmt.Errorf("an earlier release has overridden set %d, whose slots are not yet aligned with the other sets; "+
				"try again once `poolstore status` shows no problem with a set", set)
		}
	}
	return nil
}
