package statemachine

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// Tombstones are purged in small, spaced commands, so that client writes behind
// them in the log wait for about a millisecond at most.
const purgeBatchSize = 512

// maxIndexedKeyBytes is the longest database key whose tombstone has an entry in the tombstone index, from format
// version 6. The entry repeats the key, so a longer one would make a tombstone larger than the record that it hides.
const maxIndexedKeyBytes = 128

func isTombstoneIndexed(key record.Key, format clustermap.FormatVersion) bool {
	return len(key) <= maxIndexedKeyBytes || format < clustermap.FormatVersion6
}

// applyPurgeListedTombstones is applyPurgeTombstones for the tombstones that the leader has found by a scan.
// It ignores each key that no longer has a tombstone in a slot at rest.
func applyPurgeListedTombstones(a *applyContext, keys []record.Key) ([]byte, error) {
	for _, key := range keys {
		stored := a.getStored(key)
		if !stored.IsTombstone() || !a.state.Slots.GetState(stored.Slot()).IsAtRest() {
			continue
		}
		a.accountRecord(key, stored, record.Value{})
		a.deleteTombstone(key)
	}
	return nil, nil
}

func (a *applyContext) deleteTombstone(key record.Key) {
	if a.delete(key); key.Kind() == record.KindAlias && a.state.hasHadLoss() {
		a.restoreAlias(key)
	}
}

// applyPurgeTombstones deletes only in slots at rest, where no source is left whose version a tombstone hides.
func applyPurgeTombstones(a *applyContext, slots clustermap.SlotRange) (hasMore bool, err error) {
	if state := a.state.Slots.GetState(slots.First); !state.IsAtRest() || !state.Slots.Contains(slots.Last) {
		return false, nil
	}
	lower, upper := encodeTombstoneIndexKey(slots.First,
		nil), record.GetPrefixEnd(encodeTombstoneIndexKey(slots.Last, nil))
	purgedCount := 0
	a.scan(lower, upper, func(indexKey, _ []byte) bool {
		slot, key := decodeTombstoneIndexKey(indexKey)
		counters := a.editSlotCounters(slot)
		counters.Records, counters.Tombstones = counters.Records-1, counters.Tombstones-1
		a.deleteTombstone(key)
		purgedCount++
		if purgedCount == purgeBatchSize {
			hasMore, upper = true, record.GetSuccessor(indexKey)
		}
		return !hasMore
	})
	// With point deletes, each command would step over the index entries of all earlier ones.
	a.deleteRange(lower, upper)
	return hasMore, nil
}
