package statemachine

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// CountRecords returns the number of locally applied records and tombstones in slots.
func (s LocalReader) CountRecords(slots clustermap.SlotRange) int64 {
	return s.store.counters.sumSlots(slots).Records
}

// CountBytes returns the size of the bodies that the locally applied records of slots reference.
func (s LocalReader) CountBytes(slots clustermap.SlotRange) int64 {
	return s.store.counters.sumSlots(slots).Bytes
}

// CheckSlotsEmpty returns ErrFenced unless the fence's slots are sealed at its epoch and hold no record.
func (s *Store) CheckSlotsEmpty(fence catalog.Fence) error {
	return s.readView(func(view *reader) error {
		err := view.state.checkSealed(fence)
		partition := byte(record.GetPartition(fence.Slots.First))
		view.scanStored([]byte{partition}, []byte{partition + 1}, func(_ record.Key, value record.Value) bool {
			if fence.Slots.Contains(value.Slot()) {
				err = newNotEmptyError(fence)
			}
			return err == nil
		})
		return err
	})
}

func newNotEmptyError(fence catalog.Fence) error {
	return fmt.Errorf("%w: set %d still stores records of slots %d-%d", catalog.ErrFenced, fence.Source.Set,
		fence.Slots.First, fence.Slots.Last)
}

// applyDropSource succeeds only at a set that acquired the slots after the seal, so
// success means that no present or future source list contains the source.
func applyDropSource(a *applyContext, fence catalog.Fence) (struct{}, error) {
	err := a.state.checkOwnedSinceSeal(fence)
	if err == nil {
		err = a.state.checkRetriesCopied(fence)
	}
	if err == nil {
		a.updateSlots(fence.Slots, func(state *catalog.SlotState) {
			state.Sources = slices.DeleteFunc(slices.Clone(state.Sources),
				func(source clustermap.Source) bool { return source == fence.Source })
		})
		a.countRevisionsWithoutSources(fence.Slots)
	}
	return struct{}{}, err
}

func applyRelease(a *applyContext, fence catalog.Fence) (struct{}, error) {
	if err := a.state.checkSealed(fence); err != nil {
		return struct{}{}, err
	}
	if a.sumSlots(fence.Slots).Records != 0 {
		return struct{}{}, newNotEmptyError(fence)
	}
	a.updateSlots(fence.Slots, func(state *catalog.SlotState) {
		state.Status, state.Sources, state.RetrySources = catalog.SlotAbsent, nil, nil
	})
	return struct{}{}, nil
}

func (a *applyContext) updateSlots(slots clustermap.SlotRange, update func(*catalog.SlotState)) {
	a.updateState(func(state *setState) { state.Slots = state.Slots.UpdateStates(slots, update) })
	a.dropObsoleteSegments()
	a.dropObsoleteCopies()
	a.pruneRemovalHistory()
}
