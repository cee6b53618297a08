package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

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
