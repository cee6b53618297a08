package statemachine

import (
	"cmp"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func decodeRelocations(payload []byte) (relocations []catalog.Relocation, err error) {
	for r := codec.NewReader(payload); r.Len() > 0 && err == nil; {
		relocation := catalog.Relocation{Key: r.Bytes(), Old: record.ReadLocation(r), New: record.ReadLocation(r)}
		relocations, err = append(relocations, relocation), cmp.Or(r.Err(), relocation.Key.Validate())
	}
	return relocations, err
}

func applyRelocate(a *applyContext, relocations []catalog.Relocation) (reply []byte, err error) {
	a.isBulk = true
	for _, relocation := range relocations {
		stored := a.getStored(relocation.Key)
		matches := stored.HasLocation() && slices.Equal(stored.Location(), relocation.Old) &&
			a.checkLocation(relocation.New) == nil
		if matches {
			a.putRecord(relocation.Key, stored, stored.WithLocation(relocation.New))
		}
		reply = codec.AppendBool(reply, matches)
	}
	return reply, nil
}
