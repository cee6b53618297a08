package catalog

import (
	"bytes"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// Background services read the locally applied state, without a barrier or the sources.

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
		var yielder wait.Yielder
		view.scanStored(lower, upper, func(key record.Key, value record.Value) bool {
			yielder.YieldIfDue()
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

// ScanPrefix visits the records and tombstones that this replica stores under prefix, after
// the key after (nil for all), until visit returns false. isAtRest means that no other set
// holds records of the object key. The arguments of visit are valid only during the call.
func (s *Set) ScanPrefix(prefix []byte, after record.Key, visit func(key record.Key, value record.Value, isAtRest bool) bool) error {
	lower, upper := prefix, getPrefixEnd(prefix)
	if after != nil {
		lower = getSuccessor(after)
	}
	return s.store.readView(func(view *reader) error {
		view.scanStored(lower, upper, func(key record.Key, value record.Value) bool {
			return visit(key, value, view.state.Slots.getState(value.Slot()).isAtRest())
		})
		return nil
	})
}

// HasSources reports whether records may still move into this set.
func (s *Set) HasSources() bool { return s.store.state.Load().Slots.hasSources() }

// HasBucket reports whether a bucket exists in this replica's settings. Unlike a node's
// settings, these are never older than a stored record of the bucket.
func (s *Set) HasBucket(id clustermap.BucketID) bool {
	_, exists := s.store.state.Load().settings.Buckets[id]
	return exists
}
