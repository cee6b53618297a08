package statemachine

import (
	"bytes"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// maxRecentRemovals covers about a second of the fastest walk, which exceeds the time between the reads of a listing.
const maxRecentRemovals = 256

// removalHistory is what readers must know of the walk's removals at a source; see catalog.ReceiptBound.
// A published value is immutable. It is published before its batch is committed, and a view loads it
// after it has opened its iterator, so it includes every removal that the view shows.
type removalHistory struct {
	bounds catalog.ReceiptBounds // of all removals; the only field that is stored in the database
	// With recent and olderBounds, a read depends only on the removals in its own key range.
	recent      []recentRemoval
	olderBounds catalog.ReceiptBounds // of the removals that are not in recent
	// firstKeys has a lower bound of the records in some partitions without an owned slot. A scan that
	// started below it would step over deleted records until compaction has dropped them.
	firstKeys map[record.Partition][]byte
}

// recentRemoval is a command that removed records in [lower, upper).
type recentRemoval struct {
	catalog.ReceiptBound
	lower, upper []byte
}

func encodeReceiptBoundsKey() []byte { return []byte{prefixWalk, walkKeyReceiptBounds} }

func loadRemovalHistory(r *reader) *removalHistory {
	var bounds catalog.ReceiptBounds
	if data := r.get(encodeReceiptBoundsKey()); data != nil {
		fields := codec.NewReader(data)
		bounds = catalog.ReadReceiptBounds(fields)
		r.check(fields.Finish())
	}
	return &removalHistory{bounds: bounds, olderBounds: bounds}
}

// findBounds returns bounds for at least the removals whose key range is relevant.
func (h *removalHistory) findBounds(isRelevant func(lower, upper []byte) bool) catalog.ReceiptBounds {
	bounds := h.olderBounds
	for i := range h.recent {
		if removal := &h.recent[i]; isRelevant(removal.lower, removal.upper) {
			bounds = bounds.AddBound(removal.ReceiptBound)
		}
	}
	return bounds
}

// recordRemoval must follow each deletion of sealed records, which lie in [lower, upper).
// bound.Sequence is zero if the owner was at format version 2.
func (a *applyContext) recordRemoval(bound catalog.ReceiptBound, lower, upper []byte) {
	history := *a.history
	if !bound.Sequence.IsZero() {
		if len(history.recent) == maxRecentRemovals {
			history.olderBounds = history.olderBounds.AddBound(history.recent[0].ReceiptBound)
			history.recent = history.recent[1:]
		}
		history.recent = append(history.recent, recentRemoval{bound, bytes.Clone(lower), bytes.Clone(upper)})
		history.bounds = history.bounds.AddBound(bound)
		a.set(encodeReceiptBoundsKey(), history.bounds.AppendTo(nil))
	}
	partition := record.GetPartition(bound.Slots.First)
	if first := history.firstKeys[partition]; !a.state.hasSlot(partition.Slots(), catalog.SlotOwned) &&
		(first == nil || bytes.Compare(lower, first) <= 0) { // Otherwise the first record is still there.
		history.firstKeys = map[record.Partition][]byte{}
		maps.Copy(history.firstKeys, a.history.firstKeys)
		history.firstKeys[partition] = a.findFirstKey(partition)
	}
	a.history = &history
}

// findFirstKey returns the key of a partition's first record or, if it has none, its end.
func (a *applyContext) findFirstKey(partition record.Partition) []byte {
	lower, first := a.history.firstKeys[partition], []byte{byte(partition) + 1}
	if lower == nil {
		lower = []byte{byte(partition)}
	}
	a.scan(lower, first, func(key, _ []byte) bool {
		first = bytes.Clone(key)
		return false
	})
	return first
}

// pruneRemovalHistory follows each change of the slot table.
func (a *applyContext) pruneRemovalHistory() {
	isObsolete := func(bound catalog.ReceiptBound) bool { return !a.state.hasSlot(bound.Slots, catalog.SlotSealed) }
	previous := a.history
	a.history = &removalHistory{
		bounds:      slices.DeleteFunc(slices.Clone(previous.bounds), isObsolete),
		olderBounds: slices.DeleteFunc(slices.Clone(previous.olderBounds), isObsolete),
		recent: slices.DeleteFunc(slices.Clone(previous.recent),
			func(removal recentRemoval) bool { return isObsolete(removal.ReceiptBound) }),
		firstKeys: maps.Clone(previous.firstKeys),
	}
	maps.DeleteFunc(a.history.firstKeys, func(partition record.Partition, _ []byte) bool {
		return a.state.hasSlot(partition.Slots(), catalog.SlotOwned)
	})
	if len(a.history.bounds) < len(previous.bounds) {
		a.set(encodeReceiptBoundsKey(), a.history.bounds.AppendTo(nil))
	}
}

// hasSlot reports whether any of slots has status.
func (s *setState) hasSlot(slots clustermap.SlotRange, status catalog.SlotStatus) bool {
	return slices.ContainsFunc(s.Slots.GetStates(slots),
		func(state catalog.SlotState) bool { return state.Status == status })
}
