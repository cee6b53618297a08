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
	clusterMap, prefixes := s.server.config.View.GetMap(), make([][]byte, 0, 2*len(hints))
	for _, hint := range hints {
		identity := record.Identity{
			Slot: clusterMap.HashSlot(hint.Bucket, hint.Key), Bucket: hint.Bucket, Key: hint.Key,
		}
		for _, identity.Kind = range []record.Kind{record.KindVersion, record.KindPart} {
			prefixes = append(prefixes, identity.AppendObjectPrefix(nil))
		}
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return s.VisitPrefixes(slices.CompactFunc(prefixes, bytes.Equal), visit)
}
