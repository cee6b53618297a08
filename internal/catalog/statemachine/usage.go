package statemachine

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

func serveGetSlotStates(s *Store, _ struct{}) ([]catalog.SlotState, error) {
	return s.state.Load().Slots, nil
}

// SummarizeState returns the locally applied summary, without Leader and Walk.
func (s *Store) SummarizeState() clustermap.SetSummary {
	state := s.state.Load()
	summary := clustermap.SetSummary{
		Epoch:            state.Epoch,
		Run:              state.Run,
		SettingsRevision: state.settings.Revision,
		SettingsDigest:   state.settings.Digest,
		AppliedIndex:     s.GetAppliedIndex(),
		Position:         s.GetPosition(),
		AbandonmentEpoch: state.AbandonmentEpoch,
	}
	if state.hasUnheldLoss() {
		summary.UnheldLoss = new(state.UnheldLoss)
	}
	summary.PositionSkips = *s.positionSkips.Load()
	for _, slots := range state.Slots {
		counts := s.counters.sumSlots(slots.Slots).VersionCounts
		summary.Stored.Add(counts)
		if slots.Status == catalog.SlotSealed {
			summary.Sealed.Add(counts)
		}
	}
	return summary
}

// GetSlotStates returns the locally applied state of every slot, in slot order.
// The result must not be modified.
func (s LocalReader) GetSlotStates() []catalog.SlotState { return s.store.state.Load().Slots }

func serveGetUsage(s *Store, _ []byte) ([]byte, error) {
	var sealed []clustermap.SlotRange
	for _, state := range s.state.Load().Slots {
		if state.Status == catalog.SlotSealed {
			sealed = append(sealed, state.Slots)
		}
	}
	reply := codec.AppendUvarint(nil, len(sealed))
	for _, slots := range sealed {
		reply = codec.AppendUint16(codec.AppendUint16(reply, uint16(slots.First)), uint16(slots.Last))
	}
	s.counters.visitSlots(catalog.GetAllSlots(), func(slot clustermap.Slot, counted catalog.SlotCounters) {
		reply = catalog.AppendSlotCounters(reply, slot, &counted)
	})
	return reply, nil
}

func serveCheckEmpty(s *Store, _ struct{}) (reason string, err error) {
	err = s.readView(func(view *reader) error {
		reason = view.describeContent()
		return nil
	})
	return reason, err
}

func (r *reader) describeContent() (description string) {
	for _, state := range r.state.Slots {
		if state.Status == catalog.SlotOwned {
			return fmt.Sprintf("set %d owns slots %d-%d", r.store.set, state.Slots.First, state.Slots.Last)
		}
	}
	r.scanStored([]byte{0}, []byte{record.PartitionCount}, func(key record.Key, _ record.Value) bool {
		description = fmt.Sprintf("set %d stores a record of key %q in bucket %d", r.store.set, key.ObjectKey(),
			key.Bucket())
		return false
	})
	if open := r.listOpenExtents(); description == "" && len(open) > 0 {
		return fmt.Sprintf("set %d has %d open extents; an upload that began before the run leaves its extent when it "+
			"next receives data or times out, and that of a failed node is closed within %v",
			r.store.set, len(open), extent.DrainedLeaseDuration)
	}
	return description
}
