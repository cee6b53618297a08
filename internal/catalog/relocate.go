package catalog

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// ScanRecords visits the locally applied records and tombstones of slots in key
// order, starting after the key after (nil for all), until visit returns false.
// The arguments of visit are valid only during the call.
func (s *Set) ScanRecords(slots clustermap.SlotRange, after record.Key, visit func(record.Key, record.Value) bool) error {
	lower, upper := []byte{byte(record.GetPartition(slots.First))}, []byte{byte(record.GetPartition(slots.Last)) + 1}
	if bytes.Compare(after, upper) >= 0 {
		return nil
	}
	if bytes.Compare(after, lower) >= 0 {
		lower = getSuccessor(after)
	}
	return s.store.readView(func(view *reader) error {
		view.scanStored(lower, upper, func(key record.Key, value record.Value) bool {
			return !slots.Contains(value.Slot()) || visit(key, value)
		})
		return nil
	})
}

// VisitRecords is ScanRecords for those of keys, which must be sorted, that exist.
func (s *Set) VisitRecords(keys []record.Key, visit func(record.Key, record.Value) bool) error {
	return s.store.readView(func(view *reader) error {
		view.visitStored(keys, visit)
		return nil
	})
}

// Relocate applies relocations in one log entry and reports which took effect. It
// never inserts a record. The replica must be the leader.
func (s *Set) Relocate(ctx context.Context, relocations []Relocation) ([]bool, error) {
	var payload []byte
	for _, relocation := range relocations {
		if err := relocation.Key.Validate(); err != nil {
			return nil, err
		}
		if oldSize, newSize := relocation.Old.Size(), relocation.New.Size(); oldSize != newSize {
			return nil, fmt.Errorf("%w: relocation changes the body size from %d to %d bytes", ErrInvalidRequest, oldSize, newSize)
		}
		payload = record.AppendLocation(record.AppendLocation(codec.AppendBytes(payload, relocation.Key), relocation.Old), relocation.New)
	}
	reply, err := s.propose(ctx, opRelocate, payload)
	if err != nil {
		return nil, err
	}
	applied := make([]bool, len(reply))
	for i := range reply {
		applied[i] = reply[i] != 0
	}
	return applied, nil
}

func applyRelocate(a *applyContext, payload []byte) (reply []byte, err error) {
	for r := codec.NewReader(payload); r.Len() > 0; {
		key, oldLocation, newLocation := record.Key(r.Bytes()), record.ReadLocation(r), record.ReadLocation(r)
		if r.Err() != nil {
			return nil, r.Err()
		}
		stored := a.getStored(key)
		matches := stored.HasLocation() && slices.Equal(stored.Location(), oldLocation) && a.checkLocation(newLocation) == nil
		if matches {
			a.putRecord(key, stored, stored.WithLocation(newLocation))
		}
		reply = codec.AppendBool(reply, matches)
	}
	return reply, nil
}
