package statemachine

import (
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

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
