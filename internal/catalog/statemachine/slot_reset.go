package statemachine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

func applyResetSlots(a *applyContext, command catalog.ResetSlotsCommand) (struct{}, error) {
	stale := command.Stale
	if err := catalog.ValidateSlotRange(stale.Slots); err != nil {
		return struct{}{}, err
	}
	a.handOffSlots(a.state.Slots.UpdateStates(stale.Slots, func(state *catalog.SlotState) {
		switch {
		case state.Status != stale.Status || state.Epoch != stale.Epoch:
		case command.SealEpoch == 0:
			state.Status, state.Sources, state.RetrySources = catalog.SlotAbsent, nil, nil
		case command.SealEpoch > state.Epoch:
			state.Status, state.Epoch, state.Sources = catalog.SlotSealed, command.SealEpoch, command.Sources
			state.RetrySources = nil
		}
	}))
	return struct{}{}, nil
}

// applyPurgeAbsent deletes no remote object, because the record that has moved away still names it.
func applyPurgeAbsent(a *applyContext, command catalog.PurgeAbsentCommand) (next []byte, err error) {
	partition := byte(record.GetPartition(command.Slot))
	lower, upper := []byte{partition}, []byte{partition + 1}
	if len(command.Cursor) > 0 {
		if lower = command.Cursor; lower[0] != partition {
			return nil, fmt.Errorf("%w: cursor %x is outside partition %d", catalog.ErrInvalidRequest, lower, partition)
		}
	}
	var discarded []catalog.WalkEntry
	visitedCount := 0
	a.scanStored(lower, upper, func(key record.Key, value record.Value) bool {
		if visitedCount++; visitedCount > maxSkippedRecords || len(discarded) == purgeBatchSize {
			next = bytes.Clone(key)
		} else if a.state.Slots.GetState(value.Slot()).Status == catalog.SlotAbsent {
			_, value = value.CloneInto(nil)
			discarded = append(discarded, catalog.WalkEntry{Key: bytes.Clone(key), Value: value})
		}
		return next == nil
	})
	for _, entry := range discarded {
		a.accountRecord(entry.Key, entry.Value, record.Value{})
		a.delete(entry.Key)
	}
	return next, nil
}

// checkAcquirable refuses slots whose stored records would pass for the owner's although they are out of date. A set
// that is no source of some slots has neither records nor the ownership of them, unless an override has brought them back.
func (s *setState) checkAcquirable(
	set clustermap.SetID, epoch clustermap.Epoch, handoff catalog.Handoff, sumSlots func(clustermap.SlotRange) catalog.SlotCounters,
) error {
	if slices.ContainsFunc(handoff.Sources, func(source clustermap.Source) bool { return source.Set == set }) {
		return nil
	}
	for _, state := range s.Slots.GetStates(handoff.Slots) {
		isStale := state.Status == catalog.SlotOwned || sumSlots(state.Slots).Records > 0
		if state.Epoch < epoch && isStale {
			return fmt.Errorf("%w: set %d still has its state of slots %v from before an override", catalog.ErrFenced,
				set, state.Slots)
		}
	}
	return nil
}
