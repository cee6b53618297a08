package statemachine

import (
	"bytes"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// A version is counted by one set. The owner's revision of a version that is still on a source shows this by its lack of a
// location, unless the version is empty or tiered. From format version 4, an index lists those revisions until the
// walk imports the source's record. The index affects only the counters.

func encodeUncountedKey(key record.Key) []byte { return append([]byte{prefixUncountedIndex}, key...) }

// isUncounted reports whether the index lists value, which the set stores under key.
func (a *applyContext) isUncounted(key record.Key, value record.Value) bool {
	return a.formatVersion >= clustermap.FormatVersion4 && a.isListedAsUncounted(key, value)
}

func (r *reader) isListedAsUncounted(key record.Key, value record.Value) bool {
	return value.IsLive() && value.Revision().Epoch > key.Sequence().Epoch && r.get(encodeUncountedKey(key)) != nil
}

// getCounts returns what value, which the set stores under key, adds to its counters.
func (a *applyContext) getCounts(key record.Key, value record.Value) clustermap.VersionCounts {
	counts := value.VersionCounts(key.Kind())
	if counts.Versions > 0 && a.isUncounted(key, value) {
		return clustermap.VersionCounts{Bytes: counts.Bytes}
	}
	return counts
}

// setUncounted adds value, which the set stores under key, to the index or removes it, and corrects the counters.
func (a *applyContext) setUncounted(key record.Key, value record.Value, isUncounted bool) {
	a.countRecord(key, value, -1)
	if isUncounted {
		a.set(encodeUncountedKey(key), []byte{1})
	} else {
		a.delete(encodeUncountedKey(key))
	}
	a.countRecord(key, value, 1)
}

// indexRevision follows a key operation's write of a record.
func (a *applyContext) indexRevision(k *keyContext, write stagedWrite) {
	if kind := write.key.Kind(); a.formatVersion >= clustermap.FormatVersion4 && k.mayBeOnSource(write.key.Sequence()) &&
		write.value.VersionCounts(kind).Versions > 0 && write.previous.VersionCounts(kind).Versions == 0 {
		a.setUncounted(write.key, write.value, true)
	}
}

// countRevisionsWithoutSources unlists the revisions in those of slots that have lost their last source. The
// source has then removed its record against a receipt, without an import.
func (a *applyContext) countRevisionsWithoutSources(slots clustermap.SlotRange) {
	var keys []record.Key
	lower, upper := record.GetPartition(slots.First), record.GetPartition(slots.Last)+1
	a.scan([]byte{prefixUncountedIndex, byte(lower)}, []byte{prefixUncountedIndex, byte(upper)}, func(indexKey, _ []byte) bool {
		keys = append(keys, bytes.Clone(indexKey[1:]))
		return true
	})
	for _, key := range keys {
		if value := a.getStored(key); a.isUncounted(key, value) && slots.Contains(value.Slot()) &&
			len(a.state.Slots.GetState(value.Slot()).Sources) == 0 {
			a.setUncounted(key, value, false)
		}
	}
}
