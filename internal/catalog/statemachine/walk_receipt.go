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
	err = s.VisitImported(fence, entries, func(entry *catalog.WalkEntry, stored record.Value) {
		reply = catalog.AppendReceipt(reply, entry.Key, stored)
	})
	return reply, err
}

// VisitImported checks fence, and visits each entry with what the set stores under its key, or the zero Value.
func (s *Store) VisitImported(
	fence catalog.Fence, entries []catalog.WalkEntry, visit func(entry *catalog.WalkEntry, stored record.Value),
) error {
	return s.readView(func(view *reader) error {
		if err := view.state.checkTargetFence(fence, entries); err != nil {
			return err
		}
		view.joinStored(entries, visit)
		return nil
	})
}

func serveCountTombstones(s *Store, slots clustermap.SlotRange) (int64, error) {
	return s.counters.sumSlots(slots).Tombstones, nil
}
