package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// An override can take handoffs and steps of the walk out of a set's log, while the other ends of those steps remain.
// For each slot, the state with the highest epoch, that of its holder, is then the truth:
//
//   - An overridden set that the holder lists as a source is sealed at that epoch. One that it does not list is absent.
//   - The holder lists no source that has released the slot.
//   - If the holder is not the map's owner, the slot is handed off again.
//
// A leader repeats these steps until it has found every table in order, under the sets' present generations.

// divergenceReportLifetime outlasts a round of the maintenance loop, and ends the report of a leader that has been deposed.
const divergenceReportLifetime = 30 * time.Second

// slotTables has the slot table of each live set.
type slotTables map[clustermap.SetID]catalog.SlotTable

// reconcileOverriddenSets runs on the maintenance loop alone. It does nothing in a cluster that has had no override of a set.
func (c *mapChanger) reconcileOverriddenSets() error {
	generations := map[clustermap.SetID]uint64{}
	for _, set := range c.getState().Map.ListLiveSets() {
		observation := c.monitor.getSetObservation(set)
		// Such a set answers, and refuses a step of a handoff until the alignment.
		if errors.Is(observation.Err, catalog.ErrFenced) || errors.Is(observation.Err, catalog.ErrNotOwner) {
			ctx, cancel := context.WithTimeout(c.ctx, clusterhealth.SetCallTimeout)
			observation.Summary, observation.Err = c.catalogs.GetSummary(ctx, set)
			cancel()
		}
		// An alignment lets other sets serve the overridden one's records, so each needs the deletion hold first.
		if observation.Err != nil || observation.Summary.UnheldLoss != nil ||
			observation.Summary.SettingsRevision < c.getState().Settings.GetTombstoneLossRevision() {
			return nil
		}
		if observation.Summary.Generation > 1 {
			generations[set] = observation.Summary.Generation
		}
	}
	if reconciled := c.reconciledGenerations.Load(); reconciled == nil && len(generations) == 0 || reconciled != nil && maps.Equal(generations, *reconciled) {
		return nil
	}
	c.mapLock.lock() // No handoff begins meanwhile.
	defer c.mapLock.unlock()
	s := c.getState()
	if s.AreHandoffsLost {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	sets := s.Map.ListLiveSets()
	tables, lastOwners, err := c.fetchLastOwners(ctx, sets)
	if err != nil {
		return err
	}
	for _, set := range sets {
		if slices.ContainsFunc(tables[set], func(state catalog.SlotState) bool { return state.Epoch > s.Map.Epoch }) {
			return fmt.Errorf("set %d has slots of an epoch above the map's %d", set, s.Map.Epoch)
		}
	}
	if c.reportDivergedSets(s, tables, lastOwners, generations) {
		return nil
	}
	// The ownership does not wait for a reset that fails.
	steps := c.planReconciliation(tables, lastOwners, generations)
	_, errs := mapConcurrently(steps, func(step func(context.Context) error) (struct{}, error) { return struct{}{}, step(ctx) })
	if tables.needsNewHandoffs(s, lastOwners) {
		c.logger.Warn("handing slots off again after an override")
		return c.commitRebuiltHandoffs(lastOwners)
	}
	if len(steps) == 0 && len(s.Handoffs) == 0 {
		c.reconciledGenerations.Store(&generations)
	}
	return cmp.Or(errs...)
}

// needsReconciliation reports whether set has had an override that this leader has not aligned.
func (c *mapChanger) needsReconciliation(set clustermap.SetID) bool {
	generation, reconciled := c.monitor.getSetObservation(set).Summary.Generation, c.reconciledGenerations.Load()
	return generation > 1 && (reconciled == nil || (*reconciled)[set] != generation)
}

// checkReconcilable refuses a map whose handoffs would wait for an alignment that cannot run. Their
// slots would have no owner meanwhile. The caller holds mapLock.
func (c *mapChanger) checkReconcilable(next *clustermap.Map) error {
	current := c.getState().Map
	if err := c.checkCountedOverridesReconciled(current, next); err != nil {
		return err
	}
	for _, source := range current.ListLiveSets() {
		if !c.needsReconciliation(source) || len(current.ListLostSlots(next)[source]) == 0 {
			continue
		}
		unavailable := slices.DeleteFunc(current.ListLiveSets(), func(set clustermap.SetID) bool {
			return set == source || !c.monitor.getSetObservation(set).IsDown()
		})
		if len(unavailable) > 0 {
			return fmt.Errorf("overridden set %d cannot hand off slots without an answer from %s; restore its quorum and try again, "+
				"or use `poolstore migration pause`", source, c.monitor.describeSets(current, unavailable))
		}
	}
	return nil
}

// fetchLastOwners returns the slot tables of sets, and the holder of each slot.
func (c *mapChanger) fetchLastOwners(ctx context.Context, sets []clustermap.SetID) (slotTables, []lastOwner, error) {
	states, err := c.fetchSlotTables(ctx, sets)
	if err != nil {
		return nil, nil, err
	}
	tables := slotTables{}
	for index, set := range sets {
		tables[set] = states[index]
	}
	return tables, findLastOwners(sets, states), nil
}

// planReconciliation returns the calls that make the holders' source lists and the overridden sets' tables agree.
// Each is conditional on the state that was read, so it may arrive late.
func (c *mapChanger) planReconciliation(
	tables slotTables, lastOwners []lastOwner, generations map[clustermap.SetID]uint64,
) (steps []func(context.Context) error) {
	for slots, owner := range splitByLastOwner(catalog.GetAllSlots(), lastOwners) {
		for _, set := range slices.Sorted(maps.Keys(generations)) {
			for _, command := range tables.listResets(set, owner, slots) {
				steps = append(steps, func(ctx context.Context) error { return c.catalogs.ResetSlots(ctx, set, command) })
			}
		}
		for _, fence := range tables.listReleasedSources(owner, slots) {
			steps = append(steps, func(ctx context.Context) error { return c.catalogs.DropReleasedSource(ctx, fence) })
		}
	}
	return steps
}

// splitByLastOwner yields the ranges within slots that have one holder each. It skips slots without a holder.
func splitByLastOwner(slots clustermap.SlotRange, lastOwners []lastOwner) iter.Seq2[clustermap.SlotRange, lastOwner] {
	return func(yield func(clustermap.SlotRange, lastOwner) bool) {
		for first, end := int(slots.First), 0; first <= int(slots.Last); first = end {
			owner := lastOwners[first]
			for end = first; end <= int(slots.Last) && lastOwners[end] == owner; {
				end++
			}
			if owner.state != nil && !yield(clustermap.SlotRange{First: clustermap.Slot(first), Last: clustermap.Slot(end - 1)}, owner) {
				return
			}
		}
	}
}

// listResets returns the commands that bring an overridden set up to date with the holder of slots.
func (t slotTables) listResets(set clustermap.SetID, owner lastOwner, slots clustermap.SlotRange) (resets []catalog.ResetSlotsCommand) {
	if set == owner.set || t[set] == nil {
		return nil
	}
	sources := owner.state.Sources
	index := slices.IndexFunc(sources, func(source clustermap.Source) bool { return source.Set == set })
	for _, state := range t[set].GetStates(slots) {
		if index < 0 && state.Status != catalog.SlotAbsent {
			resets = append(resets, catalog.ResetSlotsCommand{Stale: state})
		} else if index >= 0 && state.Epoch < sources[index].SealEpoch {
			resets = append(resets,
				catalog.ResetSlotsCommand{Stale: state, SealEpoch: sources[index].SealEpoch, Sources: sources[index+1:]})
		}
	}
	return resets
}

// listReleasedSources returns the sources of an owner that have released slots, or whose pool is retired.
func (t slotTables) listReleasedSources(owner lastOwner, slots clustermap.SlotRange) (fences []catalog.Fence) {
	if owner.state.Status != catalog.SlotOwned {
		return nil
	}
	for _, source := range owner.state.Sources {
		states := []catalog.SlotState{{Slots: slots, Epoch: source.SealEpoch}}
		if table := t[source.Set]; table != nil {
			states = table.GetStates(slots)
		}
		for _, state := range states {
			if state.Status == catalog.SlotAbsent && state.Epoch >= source.SealEpoch {
				fences = append(fences, catalog.Fence{Source: source, Target: owner.set, Slots: state.Slots})
			}
		}
	}
	return fences
}

// hasOutdatedOwnership reports whether the source of handoff, an overridden set, owns slots of it that are due for a reset.
func (t slotTables) hasOutdatedOwnership(handoff controlstate.Handoff, lastOwners []lastOwner) bool {
	isOwned := func(reset catalog.ResetSlotsCommand) bool { return reset.Stale.Status == catalog.SlotOwned }
	for _, handoffSlots := range handoff.Slots {
		for slots, owner := range splitByLastOwner(handoffSlots, lastOwners) {
			if slices.ContainsFunc(t.listResets(handoff.ID.Source, owner, slots), isOwned) {
				return true
			}
		}
	}
	return false
}

// isUnsealable reports whether handoff waits for the seal of slots that its source does not own.
func (t slotTables) isUnsealable(handoff controlstate.Handoff) bool {
	isRefused := func(state catalog.SlotState) bool {
		return state.Status != catalog.SlotOwned && state.Epoch < handoff.ID.Epoch
	}
	return handoff.Output == nil && slices.ContainsFunc(handoff.Slots, func(slots clustermap.SlotRange) bool {
		return slices.ContainsFunc(t[handoff.ID.Source].GetStates(slots), isRefused)
	})
}

// isSuperseded reports whether the target of handoff holds slots of it as their owner since an earlier epoch, and so
// refuses them. The acquisition of a handoff that commitRebuiltHandoffs has replaced can arrive that late.
func isSuperseded(handoff controlstate.Handoff, lastOwners []lastOwner) bool {
	return slices.ContainsFunc(handoff.Slots, func(slots clustermap.SlotRange) bool {
		return slices.ContainsFunc(lastOwners[slots.First:int(slots.Last)+1], func(owner lastOwner) bool {
			return owner.set == handoff.ID.Target && owner.state.Status == catalog.SlotOwned && owner.state.Epoch < handoff.ID.Epoch
		})
	})
}

// needsNewHandoffs reports whether a logged handoff cannot complete or, with none left, a set lacks slots of the map.
func (t slotTables) needsNewHandoffs(s *controlstate.State, lastOwners []lastOwner) bool {
	if slices.ContainsFunc(s.Handoffs, func(h controlstate.Handoff) bool { return t.isUnsealable(h) || isSuperseded(h, lastOwners) }) {
		return true
	}
	return len(s.Handoffs) == 0 && slices.ContainsFunc(s.Map.Assignments, func(assignment clustermap.Assignment) bool {
		return slices.ContainsFunc(lastOwners[assignment.Slots.First:int(assignment.Slots.Last)+1], func(owner lastOwner) bool {
			return owner.set != assignment.Owner || owner.state.Status != catalog.SlotOwned || owner.state.Epoch != assignment.Epoch
		})
	})
}
