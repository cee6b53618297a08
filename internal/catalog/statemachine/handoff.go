package statemachine

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func applyEpoch(a *applyContext, command catalog.EpochCommand) (struct{}, error) {
	for _, slots := range command.DivertedSlots {
		if err := catalog.ValidateSlotRange(slots); err != nil {
			return struct{}{}, err
		}
	}
	if command.Epoch > a.state.Epoch {
		isOtherRun := command.Run != a.state.Run
		if !isOtherRun && !slices.Equal(command.DivertedSlots, a.state.DivertedSlots) {
			a.changeWalkedSlots(func(state *setState) { state.DivertedSlots = command.DivertedSlots })
			a.updateWalkReport(func(report *clustermap.WalkReport) { report.Finished = false })
		}
		a.updateState(func(state *setState) {
			state.Epoch, state.Run, state.DivertedSlots = command.Epoch, command.Run, command.DivertedSlots
		})
		if isOtherRun {
			a.beginWalkReport()
			a.dropCopiesOfEndedRun()
		}
	}
	return struct{}{}, nil
}

func applySeal(a *applyContext, command catalog.SealCommand) (handoffs []catalog.Handoff, err error) {
	if err := a.state.checkHandoffEpoch(command.Epoch); err != nil {
		return nil, err
	}
	table, self := a.state.Slots, clustermap.Source{Set: a.store.set, SealEpoch: command.Epoch}
	var counts retryCounts
	for _, slots := range command.Slots {
		if err := catalog.ValidateSlotRange(slots); err != nil {
			return nil, err
		}
		table = table.UpdateStates(slots, func(state *catalog.SlotState) {
			if state.Epoch < command.Epoch {
				if state.Status != catalog.SlotOwned {
					err = fmt.Errorf("%w: set %d cannot seal slots %v at epoch %d", catalog.ErrNotOwner, self.Set,
						state.Slots, command.Epoch)
				}
				state.Status, state.Epoch = catalog.SlotSealed, command.Epoch
			}
			if state.Status == catalog.SlotSealed && state.Epoch == command.Epoch {
				sources := append([]clustermap.Source{self}, state.Sources...)
				handoffs = append(handoffs, catalog.Handoff{
					Slots: state.Slots, Sources: sources, SettingsRevision: a.state.settings.Revision,
					FormatVersion: catalog.GetHandoffFormat(a.formatVersion), RetrySources: a.listRetrySources(state, self, &counts),
				})
			}
		})
	}
	if err != nil {
		return nil, err
	}
	a.handOffSlots(table)
	return handoffs, nil
}

func applyAcquire(a *applyContext, command catalog.AcquireCommand) (struct{}, error) {
	if err := a.state.checkHandoffEpoch(command.Epoch); err != nil {
		return struct{}{}, err
	}
	table := a.state.Slots
	for _, handoff := range command.Handoffs {
		if err := catalog.ValidateSlotRange(handoff.Slots); err != nil {
			return struct{}{}, err
		}
		if err := a.state.checkSettingsRevision(handoff.SettingsRevision); err != nil {
			return struct{}{}, err
		}
		if handoff.FormatVersion > a.formatVersion {
			return struct{}{}, fmt.Errorf("%w: slots %v were sealed at format version %d, and set %d has version %d",
				catalog.ErrStaleSettings, handoff.Slots, handoff.FormatVersion, a.store.set, a.formatVersion)
		}
		if a.formatVersion >= clustermap.FormatVersion4 {
			if err := a.state.checkAcquirable(a.store.set, command.Epoch, handoff, a.sumSlots); err != nil {
				return struct{}{}, err
			}
		}
		// A set that gets slots back is no longer their source: what it still stores is the owner's.
		sources := slices.DeleteFunc(handoff.Sources, func(source clustermap.Source) bool {
			return source.Set == a.store.set
		})
		table = table.UpdateStates(handoff.Slots, func(state *catalog.SlotState) {
			if state.Epoch < command.Epoch {
				state.Status, state.Epoch, state.Sources = catalog.SlotOwned, command.Epoch, sources
				state.RetrySources = omitRetrySource(handoff.RetrySources, a.store.set)
			}
		})
	}
	a.handOffSlots(table)
	return struct{}{}, nil
}
