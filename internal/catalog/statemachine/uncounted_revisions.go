package statemachine

import (
	"bytes"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// A version is counted by one set. The owner's revision of a version that is still on a source shows this by its lack of a
// location, unless the version is empty or tiered. From format version 4, an index lists those revisions until the
// walk or the source's reclaimer imports the version. The index affects only the counters, and what the reclaimer looks at.

// A page of revisions ends after maxRevisionPageKeys of the index, or with records of maxRevisionPageBytes.
const (
	maxRevisionPageKeys  = 1024
	maxRevisionPageBytes = 1 << 20
)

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

func serveListRevisions(s *Store, payload []byte) ([]byte, error) {
	var query catalog.RevisionQuery
	if err := codec.DecodeJSON(payload, &query); err != nil {
		return nil, err
	}
	fence, page := query.Fence, catalog.RevisionPage{}
	err := s.readView(func(view *reader) error {
		if err := view.state.checkTargetFence(fence, nil); err != nil {
			return err
		}
		page.HasOneSource = !slices.ContainsFunc(view.state.Slots.GetStates(fence.Slots), func(state catalog.SlotState) bool {
			return !slices.Equal(state.Sources, []clustermap.Source{fence.Source})
		})
		partition := byte(record.GetPartition(fence.Slots.First))
		lower := []byte{prefixUncountedIndex, partition}
		if len(query.After) > 0 {
			lower = encodeUncountedKey(record.GetSuccessor(query.After))
		}
		keyCount, byteCount := 0, 0
		view.scan(lower, []byte{prefixUncountedIndex, partition + 1}, func(indexKey, _ []byte) bool {
			key := record.Key(bytes.Clone(indexKey[1:]))
			if value := view.getStored(key); value.IsLive() && value.IsIntact() && fence.Slots.Contains(value.Slot()) {
				page.Entries = append(page.Entries, catalog.WalkEntry{Key: key, Value: value.WithoutLocation()})
				byteCount += len(key) + len(value.Bytes())
			}
			if keyCount++; keyCount == maxRevisionPageKeys || byteCount >= maxRevisionPageBytes {
				page.After = key
			}
			return page.After == nil
		})
		return nil
	})
	return page.Encode(fence), err
}

// VisitCountedRecords is VisitRecords, but visit may keep key. isCounted is false for a revision of a version that another set counts.
func (s LocalReader) VisitCountedRecords(keys []record.Key, visit func(key record.Key, value record.Value, isCounted bool)) error {
	return s.store.readView(func(view *reader) error {
		view.visitStored(keys, func(key record.Key, value record.Value) bool {
			visit(bytes.Clone(key), value, value.VersionCounts(key.Kind()).Versions > 0 && !view.isListedAsUncounted(key, value))
			return true
		})
		return nil
	})
}
