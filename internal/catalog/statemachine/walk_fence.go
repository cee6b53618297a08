package statemachine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func (s *setState) checkRun(run clustermap.RunID) error {
	if s.Run != run {
		return fmt.Errorf("%w: the step belongs to run %d and the set is in run %d", catalog.ErrFenced, run, s.Run)
	}
	return nil
}

// checkSlots returns ErrFenced unless isExpected holds for every slot of the fence.
func (s *setState) checkSlots(fence catalog.Fence, expectation string, isExpected func(catalog.SlotState) bool) error {
	if err := catalog.ValidateSlotRange(fence.Slots); err != nil {
		return err
	}
	for _, state := range s.Slots.GetStates(fence.Slots) {
		if !isExpected(state) {
			return fmt.Errorf("%w: slots %d-%d are not %s (source set %d, seal epoch %d, target set %d)",
				catalog.ErrFenced, state.Slots.First, state.Slots.Last, expectation, fence.Source.Set,
				fence.Source.SealEpoch, fence.Target)
		}
	}
	return nil
}

// checkOwnedSinceSeal requires that this set has acquired the slots after the source sealed them.
func (s *setState) checkOwnedSinceSeal(fence catalog.Fence) error {
	return s.checkSlots(fence, "owned since that seal", func(state catalog.SlotState) bool {
		return state.Status == catalog.SlotOwned && state.Epoch >= fence.Source.SealEpoch
	})
}

// checkTargetFence is the fence of Import and of receipts. Only the slots of entries must list the
// source: an interrupted ReleaseSlots leaves empty slots sealed at the source and dropped here.
func (s *setState) checkTargetFence(fence catalog.Fence, entries []catalog.WalkEntry) error {
	if err := cmp.Or(s.checkRun(fence.Run), s.checkOwnedSinceSeal(fence)); err != nil {
		return err
	}
	return s.checkSlots(fence, "owned with that source", func(state catalog.SlotState) bool {
		return slices.Contains(state.Sources, fence.Source) ||
			!slices.ContainsFunc(entries,
				func(entry catalog.WalkEntry) bool { return state.Slots.Contains(entry.Value.Slot()) })
	})
}

// checkSealed is the fence of Remove and Release.
func (s *setState) checkSealed(fence catalog.Fence) error {
	if err := s.checkTargetNotAbandoned(fence); err != nil {
		return err
	}
	return s.checkSlots(fence, "sealed at that epoch", func(state catalog.SlotState) bool {
		return state.Status == catalog.SlotSealed && state.Epoch == fence.Source.SealEpoch
	})
}
