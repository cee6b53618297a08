package statemachine

import (
	"bytes"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// LocalReader reads the locally applied state, without a barrier or the sources. It is
// the part of a store that background services may use.
type LocalReader struct{ store *Store }

// GetLocalReader returns the store's LocalReader.
func (s *Store) GetLocalReader() LocalReader { return LocalReader{s} }

// CountTombstones returns the number of locally applied tombstones in slots.
func (s LocalReader) CountTombstones(slots clustermap.SlotRange) int64 {
	return s.store.counters.sumSlots(slots).Tombstones
}

// ScanRecords visits the locally applied records and tombstones of slots in key
// order, starting after the key after (nil for all), until visit returns false.
// The arguments of visit are valid only during the call.
func (s LocalReader) ScanRecords(
	slots clustermap.SlotRange, after record.Key, visit func(record.Key, record.Value) bool,
) error {
	lower, upper := []byte{byte(record.GetPartition(slots.First))}, []byte{byte(record.GetPartition(slots.Last)) + 1}
	if bytes.Compare(after, upper) >= 0 {
		return nil
	}
	if bytes.Compare(after, lower) >= 0 {
		lower = record.GetSuccessor(after)
	}
	return s.store.readView(func(view *reader) error {
		var yielder wait.Yielder
		view.scanStored(lower, upper, func(key record.Key, value record.Value) bool {
			yielder.YieldIfDue()
			return !slots.Contains(value.Slot()) || visit(key, value)
		})
		return nil
	})
}

// VisitRecords is ScanRecords for those of keys, which must be sorted, that exist.
func (s LocalReader) VisitRecords(keys []record.Key, visit func(record.Key, record.Value) bool) error {
	return s.store.readView(func(view *reader) error {
		view.visitStored(keys, visit)
		return nil
	})
}

// ScanPrefix visits the records and tombstones that this replica stores under prefix, after
// the key after (nil for all), until visit returns false. IsAtRest means that no other set
// holds records of the object key. The arguments of visit are valid only during the call.
func (s LocalReader) ScanPrefix(
	prefix []byte, after record.Key, visit func(key record.Key, value record.Value, isAtRest bool) bool,
) error {
	lower, upper := prefix, record.GetPrefixEnd(prefix)
	if after != nil {
		lower = record.GetSuccessor(after)
	}
	return s.store.readView(func(view *reader) error {
		view.scanStored(lower, upper, func(key record.Key, value record.Value) bool {
			return visit(key, value, view.state.Slots.GetState(value.Slot()).IsAtRest())
		})
		return nil
	})
}

// HasSources reports whether records may still move into this set.
func (s LocalReader) HasSources() bool { return s.store.state.Load().Slots.HasSources() }

// GetSettingsRevision returns the revision of the locally applied settings.
func (s LocalReader) GetSettingsRevision() uint64 { return s.store.GetSettingsRevision() }

// HasBucket reports whether a bucket exists in this replica's settings. Unlike a node's
// settings, these are never older than a stored record of the bucket.
func (s LocalReader) HasBucket(id clustermap.BucketID) bool {
	_, exists := s.store.state.Load().settings.FindBucketSummary(id)
	return exists
}

// ID returns the set's ID.
func (s LocalReader) ID() clustermap.SetID { return s.store.set }

// StateChanged returns a channel that is closed when the applied epoch, run, slot
// states or settings next change.
func (s LocalReader) StateChanged() <-chan struct{} { return *s.store.stateChanged.Load() }

// UnpackResult returns the reply or the error of a proposed command.
func UnpackResult(result any, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	applied := result.(commandResult)
	return applied.reply, applied.err
}
