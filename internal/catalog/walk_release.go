package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// CountRecords returns the number of locally applied records and tombstones in slots.
func (s *Set) CountRecords(slots clustermap.SlotRange) int64 {
	return s.store.counters.sumSlots(slots).Records
}

// CountBytes returns the size of the bodies that the locally applied records of slots reference.
func (s *Set) CountBytes(slots clustermap.SlotRange) int64 {
	return s.store.counters.sumSlots(slots).Bytes
}

// ReleaseSlots ends this set's role as a source of the fence's slots, if a scan finds
// them empty at the fence's seal epoch: the owner drops it from their source list,
// and then it forgets them. A sealed slot gains no record, so the scan needs no
// barrier. The replica must be the leader.
func (s *Set) ReleaseSlots(ctx context.Context, fence Fence) error {
	err := s.store.readView(func(view *reader) error {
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
	if err != nil {
		return err
	}
	if _, err := callSetJSON[struct{}](ctx, s.server.config.Client, fence.Target, opDropSource, fence); err != nil {
		return err
	}
	_, err = proposeJSON[struct{}](ctx, s, opRelease, fence)
	return err
}

func newNotEmptyError(fence Fence) error {
	return fmt.Errorf("%w: set %d still stores records of slots %d-%d", ErrFenced, fence.Source.Set, fence.Slots.First, fence.Slots.Last)
}

// applyDropSource succeeds only at a set that acquired the slots after the seal, so
// success means that no present or future source list contains the source.
func applyDropSource(a *applyContext, fence Fence) (struct{}, error) {
	err := a.state.checkOwnedSinceSeal(fence)
	if err == nil {
		a.updateSlots(fence.Slots, func(state *SlotState) {
			state.Sources = slices.DeleteFunc(slices.Clone(state.Sources), func(source clustermap.Source) bool { return source == fence.Source })
		})
	}
	return struct{}{}, err
}

func applyRelease(a *applyContext, fence Fence) (struct{}, error) {
	if err := a.state.checkSealed(fence); err != nil {
		return struct{}{}, err
	}
	if a.sumSlots(fence.Slots).Records != 0 {
		return struct{}{}, newNotEmptyError(fence)
	}
	a.updateSlots(fence.Slots, func(state *SlotState) { state.Status, state.Sources = SlotAbsent, nil })
	return struct{}{}, nil
}

func (a *applyContext) updateSlots(slots clustermap.SlotRange, update func(*SlotState)) {
	a.updateState(func(state *setState) { state.Slots = state.Slots.updateStates(slots, update) })
}
