package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

func serveReadReceipts(s *Store, payload []byte) ([]byte, error) {
	fence, entries, err := catalog.DecodeWalkRequest(payload)
	if err != nil {
		return nil, err
	}
	reply := make([]byte, 0, 24*len(entries))
	sequence, err := s.VisitImported(fence, entries, func(entry *catalog.WalkEntry, stored record.Value) {
		reply = catalog.AppendReceiptInFormat(reply, entry.Key, stored, s.GetFormatVersion())
	})
	return catalog.AppendReceiptSequence(reply, sequence), err
}

// VisitImported checks fence, and visits each entry with what the set stores under its key, or the zero Value.
// It returns the sequence of the receipts.
func (s *Store) VisitImported(
	fence catalog.Fence, entries []catalog.WalkEntry, visit func(entry *catalog.WalkEntry, stored record.Value),
) (sequence record.Sequence, err error) {
	err = s.readView(func(view *reader) error {
		if err := view.state.checkTargetFence(fence, entries); err != nil {
			return err
		}
		view.joinStored(entries, visit)
		sequence = view.readReceiptSequence(fence.Slots)
		return nil
	})
	return sequence, err
}

func (r *reader) readReceiptSequence(slots clustermap.SlotRange) record.Sequence {
	// Store.position is published after the batch, so it may be below that of the view.
	reached, err := decodeProgress(r.get([]byte{prefixProgress}))
	r.check(err)
	sequence := record.Sequence{Position: reached.position}
	for _, state := range r.state.Slots.GetStates(slots) {
		sequence.Epoch = max(sequence.Epoch, state.Epoch)
	}
	return sequence
}

func serveCountTombstones(s *Store, slots clustermap.SlotRange) (int64, error) {
	return s.counters.sumSlots(slots).Tombstones, nil
}
