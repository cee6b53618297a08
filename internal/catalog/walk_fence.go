package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrFenced means that a set's state no longer matches, or does not yet match, the
// Fence of a step of the walk. The step had no effect.
var ErrFenced = rpc.NewError("catalog.fenced", "step of the walk is fenced")

// Fence is the state in which a batch was read. Every step of the walk carries it,
// and each set checks its half when it applies the step, so a step may be repeated
// or arrive arbitrarily late.
type Fence struct {
	Run    clustermap.RunID // zero while no run is active
	Source clustermap.Source
	Target clustermap.SetID
	Slots  clustermap.SlotRange // within one partition
}

// AppendTo appends the encoding of f.
func (f Fence) AppendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(dst, f.Run), f.Source.Set), f.Source.SealEpoch)
	return codec.AppendUint16(codec.AppendUint16(codec.AppendUvarint(dst, f.Target), uint16(f.Slots.First)), uint16(f.Slots.Last))
}

// ReadFence reads what Fence.AppendTo wrote.
func ReadFence(r *codec.Reader) Fence {
	fence := Fence{
		Run:    clustermap.RunID(r.Uvarint()),
		Source: clustermap.Source{Set: clustermap.SetID(r.Uvarint()), SealEpoch: clustermap.Epoch(r.Uvarint())},
		Target: clustermap.SetID(r.Uvarint()),
		Slots:  clustermap.SlotRange{First: clustermap.Slot(r.Uint16()), Last: clustermap.Slot(r.Uint16())},
	}
	if err := validateSlotRange(fence.Slots); err != nil {
		r.Failf("%v", err)
	}
	return fence
}

func (s *setState) checkRun(run clustermap.RunID) error {
	if s.Run != run {
		return fmt.Errorf("%w: the step belongs to run %d and the set is in run %d", ErrFenced, run, s.Run)
	}
	return nil
}

// checkSlots returns ErrFenced unless isExpected holds for every slot of the fence.
func (s *setState) checkSlots(fence Fence, expectation string, isExpected func(SlotState) bool) error {
	if err := validateSlotRange(fence.Slots); err != nil {
		return err
	}
	for _, state := range s.Slots.getStates(fence.Slots) {
		if !isExpected(state) {
			return fmt.Errorf("%w: slots %d-%d are not %s (source set %d, seal epoch %d, target set %d)",
				ErrFenced, state.Slots.First, state.Slots.Last, expectation, fence.Source.Set, fence.Source.SealEpoch, fence.Target)
		}
	}
	return nil
}

// checkOwnedSinceSeal requires that this set has acquired the slots after the source sealed them.
func (s *setState) checkOwnedSinceSeal(fence Fence) error {
	return s.checkSlots(fence, "owned since that seal", func(state SlotState) bool {
		return state.Status == SlotOwned && state.Epoch >= fence.Source.SealEpoch
	})
}

// checkTargetFence is the fence of Import and of receipts. Only the slots of entries must list the
// source: an interrupted ReleaseSlots leaves empty slots sealed at the source and dropped here.
func (s *setState) checkTargetFence(fence Fence, entries []WalkEntry) error {
	if err := cmp.Or(s.checkRun(fence.Run), s.checkOwnedSinceSeal(fence)); err != nil {
		return err
	}
	return s.checkSlots(fence, "owned with that source", func(state SlotState) bool {
		return slices.Contains(state.Sources, fence.Source) ||
			!slices.ContainsFunc(entries, func(entry WalkEntry) bool { return state.Slots.Contains(entry.Value.Slot()) })
	})
}

// checkSealed is the fence of Remove and Release.
func (s *setState) checkSealed(fence Fence) error {
	return s.checkSlots(fence, "sealed at that epoch", func(state SlotState) bool {
		return state.Status == SlotSealed && state.Epoch == fence.Source.SealEpoch
	})
}
