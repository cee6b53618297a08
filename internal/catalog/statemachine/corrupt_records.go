package statemachine

import (
	"bytes"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// No command stores a record that fails its digest, and Pebble checks its blocks, so such
// a record was damaged in memory. A replica that holds one refuses commands that the others
// apply. Whenever it reads one, it therefore compares it with the other voters' copies:
//
//   - If any voter's copy is not corrupt, this replica stops, and its node copies a new one.
//   - If every copy is corrupt, a command replaces them with a record.NewPlaceholder.

// maxCorruptReports bounds the queue. A dropped report recurs when its record is next read.
const maxCorruptReports = 16

// CorruptReport is a stored value that fails its digest.
type CorruptReport struct {
	catalog.CopyQuery
	Value record.Value
}

// isCorruptRecord keeps a replica from using, and reporting as its own, a corrupt value that the leader has prefetched.
func isCorruptRecord(key, data []byte) bool {
	if key[0] >= record.PartitionCount || data == nil {
		return false
	}
	value, err := record.ParseValue(data)
	return err != nil || !value.IsIntact()
}

func (s *Store) reportCorruptRecord(key record.Key, value record.Value) {
	select {
	case s.corruptReports <- CorruptReport{catalog.CopyQuery{Key: bytes.Clone(key), Position: s.position.Load()},
		value.Clone()}:
	default:
	}
}

func serveReadCopy(s *Store, query catalog.CopyQuery) (data []byte, err error) {
	if s.position.Load() < query.Position {
		return nil, catalog.ErrReplicaBehind
	}
	err = s.readView(func(view *reader) error {
		data = view.get(query.Key)
		return nil
	})
	return data, err
}

func applyStorePlaceholder(a *applyContext, command catalog.PlaceholderCommand) (struct{}, error) {
	proposed, err := record.ParseValue(command.Value)
	if err != nil {
		return struct{}{}, err
	}
	// getStored would report the record again. An absent record does not parse.
	if stored, err := record.ParseValue(a.get(command.Key)); err == nil && !stored.IsIntact() {
		key := command.Key
		placeholder := record.NewPlaceholder(proposed.WithLocation(stored.Location()), record.PlaceholderFields{
			Slot: command.Slot, Now: command.Now, MayBeTransformed: a.formatVersion >= clustermap.FormatVersion5,
			Null:          key.Kind() == record.KindVersion && a.getNullSequence(key.Prefix()) == key.Sequence(),
			HasObjectLock: a.state.settings.GetBucketSummary(key.Bucket()).ObjectLock.Enabled,
		})
		// The counters and indexes hold the record as it was written, not its corrupt fields.
		a.set(key, placeholder.Bytes())
		a.recordKeyChange(command.Slot, key)
	}
	return struct{}{}, nil
}

// GetCorruptReports returns the channel of the corrupt records that reads have found.
func (s *Store) GetCorruptReports() <-chan CorruptReport { return s.corruptReports }
