package catalogserver

import (
	"bytes"
	"slices"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// VisitHintedRecords visits the locally applied versions and parts of the objects that hints name.
// The arguments of visit are valid only during the call.
func (s *Set) VisitHintedRecords(hints []extent.RecordHint, visit func(record.Key, record.Value)) error {
	clusterMap, identities := s.server.config.View.GetMap(), make([]record.Identity, len(hints))
	for index, hint := range hints {
		identities[index] = record.Identity{Slot: clusterMap.HashSlot(hint.Bucket, hint.Key), Bucket: hint.Bucket, Key: hint.Key}
	}
	var arena []byte
	prefixes := make([][]byte, len(hints))
	for _, kind := range []record.Kind{record.KindVersion, record.KindPart} {
		arena = arena[:0]
		for index := range identities {
			start := len(arena)
			identities[index].Kind = kind
			arena = identities[index].AppendObjectPrefix(arena)
			prefixes[index] = arena[start:len(arena):len(arena)]
		}
		slices.SortFunc(prefixes, bytes.Compare)
		if err := s.VisitPrefixes(slices.CompactFunc(prefixes, bytes.Equal), visit); err != nil {
			return err
		}
	}
	return nil
}
