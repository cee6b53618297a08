package statemachine

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// mergedRecord is a live record, merged over the owner and its sources. It aliases no iterator.
type mergedRecord struct {
	key     record.Key
	value   record.Value
	stored  record.Value     // the owner's own copy, or the zero Value
	bodySet clustermap.SetID // the set that value's location points into; zero without a location
}

// mergeRecord merges the copies of one record. It returns nil unless the result is live.
func (k *keyContext) mergeRecord(key record.Key, stored record.Value, copies []sourceEntry) (*mergedRecord, error) {
	merged := mergedRecord{key: key, value: stored, stored: stored, bodySet: k.reader.store.set}
	for _, entry := range copies {
		value, err := record.Merge(merged.value, entry.value)
		switch {
		case errors.Is(err, record.ErrConflict):
			// The walk reports the conflict. Until then, the version is served from its source.
			value, merged.bodySet = entry.value, entry.set
		case err != nil:
			return nil, fmt.Errorf("key %q: %w", k.Key, err)
		case !merged.value.HasLocation() || !merged.value.IsIntact() ||
			merged.value.IsPlaceholder() && !value.IsPlaceholder():
			merged.bodySet = entry.set
		case k.avoidedBodySet != 0 && merged.bodySet == k.avoidedBodySet && value.HasLocation() &&
			entry.value.HasLocation() && entry.value.IsIntact() && !entry.value.IsPlaceholder():
			value, merged.bodySet = value.WithLocation(entry.value.Location()), entry.set
		}
		merged.value = value
	}
	if !merged.value.IsLive() || key.Kind() == record.KindVersion && k.deletedRanges.contains(key.Sequence()) {
		return nil, nil
	}
	if !merged.value.HasLocation() {
		merged.bodySet = 0
	}
	return &merged, nil
}

// getRecord returns the live record with the given database key, or nil.
func (k *keyContext) getRecord(key record.Key) (*mergedRecord, error) {
	var copies []sourceEntry
	if k.mayBeOnSource(key.Sequence()) {
		page, upper := k.sourceRecords.findPage(key), record.GetSuccessor(key)
		if page == nil {
			return nil, (*missingSourceError)(newRecordQuery(key))
		}
		copies = page.entries[page.findEntry(key):page.findEntry(upper)]
	}
	return k.mergeRecord(key, k.reader.getStored(key), copies)
}

// scanRecords visits the key's live records in [lower, upper), in key order, until
// visit returns false. lower must start with the result of encodePrefix. expectedCount
// sizes the first read from the sources.
func (k *keyContext) scanRecords(lower, upper []byte, expectedCount int, visit func(*mergedRecord) bool) error {
	if len(k.slotState.Sources) == 0 {
		return k.scanOwnRecords(lower, upper, visit)
	}
	for proceed := true; proceed && bytes.Compare(lower, upper) < 0; {
		page := k.sourceRecords.findPage(lower)
		if page == nil {
			return &missingSourceError{lower: lower, upper: upper, limit: expectedCount + k.countTombstones(lower, upper)}
		}
		end := upper
		if bytes.Compare(page.upper, end) < 0 {
			end = page.upper
		}
		k.skippedCount += page.skippedCount
		var err error
		if proceed, err = k.mergeRange(lower, end, page.entries[page.findEntry(lower):page.findEntry(end)],
			visit); err != nil {
			return err
		}
		lower = end
	}
	return nil
}

// findFirstRecord returns the first live alias or fence that differs from last only in its sequence, which is zero in last.
// Unlike a scan, it can be prefetched while the slot has no sources.
func (k *keyContext) findFirstRecord(last record.Key) (first *mergedRecord, err error) {
	if len(k.slotState.Sources) == 0 {
		if key, stored := k.reader.getFirstStored(last); key == nil {
			return nil, nil
		} else if stored.IsLive() {
			return k.mergeRecord(key, stored, nil)
		}
	}
	err = k.scanRecords(last.Prefix(), record.GetPrefixEnd(last.Prefix()), 1, func(found *mergedRecord) bool { first = found; return false })
	return first, err
}

// countTombstones returns how many of the owner's first records in [lower, upper) are tombstones, up to
// minDeletedRangeRecords. Each may hide a source's record, and asking for its successor later would take another round trip.
func (k *keyContext) countTombstones(lower, upper []byte) (count int) {
	iterator := k.reader.openIterator(lower, upper)
	defer k.reader.closeIterator(iterator)
	for valid := iterator.SeekPrefixGE(lower); valid && count < minDeletedRangeRecords; valid = iterator.Next() {
		if !k.reader.parseStored(iterator.Key(), iterator.Value()).IsTombstone() {
			break
		}
		count++
	}
	return count
}

// scanOwnRecords is scanRecords for a range in which no source can hold a record.
func (k *keyContext) scanOwnRecords(lower, upper []byte, visit func(*mergedRecord) bool) error {
	_, err := k.mergeRange(lower, upper, nil, visit)
	return err
}

// mergeRange merges the owner's records in [lower, upper) with entries.
func (k *keyContext) mergeRange(
	lower, upper []byte, entries []sourceEntry, visit func(*mergedRecord) bool,
) (proceed bool, err error) {
	iterator := k.reader.openIterator(lower, upper)
	defer k.reader.closeIterator(iterator)
	defer func() { k.skippedCount += countSkippedKeys(iterator) }()
	for valid := iterator.SeekPrefixGE(lower); valid || len(entries) > 0; {
		var key record.Key
		var stored record.Value
		isStored := valid && (len(entries) == 0 || bytes.Compare(iterator.Key(), entries[0].key) <= 0)
		if isStored {
			key, stored = bytes.Clone(iterator.Key()), k.reader.parseStored(iterator.Key(),
				bytes.Clone(iterator.Value()))
		} else {
			key = entries[0].key
		}
		copyCount := 0
		for copyCount < len(entries) && bytes.Equal(entries[copyCount].key, key) {
			copyCount++
		}
		merged, err := k.mergeRecord(key, stored, entries[:copyCount])
		if err != nil || merged != nil && !visit(merged) {
			return false, err
		}
		if merged == nil {
			k.skippedCount++
			k.lastDeleted = key.Sequence()
		}
		entries = entries[copyCount:]
		if isStored {
			valid = iterator.Next()
		}
	}
	return true, nil
}

// findNewestVersion returns the newest live version at or after the database key lower, or nil.
func (k *keyContext) findNewestVersion(lower []byte) (newest *mergedRecord, err error) {
	prefix := k.getVersionPrefix()
	for _, g := range k.deletedRanges {
		newest, err = k.findFirstVersion(lower, record.AppendKeySequence(prefix, g.top))
		if newest != nil || err != nil {
			return newest, err
		}
		if floor := record.AppendKeySequence(prefix, g.floor); bytes.Compare(floor, lower) > 0 {
			lower = floor
		}
	}
	return k.findFirstVersion(lower, record.GetPrefixEnd(prefix))
}

// findFirstVersion returns the first live version in [lower, upper), or nil. Versions
// of the current ownership epoch sort first and are found without the sources.
func (k *keyContext) findFirstVersion(lower, upper []byte) (first *mergedRecord, err error) {
	visit := func(version *mergedRecord) bool { first = version; return false }
	ownEnd := upper
	if len(k.slotState.Sources) > 0 {
		if epochEnd := k.encodeKey(record.KindVersion,
			record.Sequence{Epoch: k.slotState.Epoch}); bytes.Compare(epochEnd, upper) < 0 {
			ownEnd = epochEnd
		}
	}
	if bytes.Compare(lower, ownEnd) < 0 {
		err, lower = k.scanOwnRecords(lower, ownEnd, visit), ownEnd
	}
	if first == nil && err == nil && bytes.Compare(lower, upper) < 0 {
		err = k.scanRecords(lower, upper, 1, visit)
	}
	return first, err
}

// findLatestVersion returns the newest live version, which may be a marker, or nil.
func (k *keyContext) findLatestVersion() (*mergedRecord, error) {
	k.skippedCount, k.lastDeleted = 0, k.sequence
	latest, err := k.findNewestVersion(k.getVersionPrefix())
	passed := deletedRange{top: record.Sequence{Epoch: k.sequence.Epoch, Position: k.sequence.Position - 1}}
	if err != nil {
		passed.floor = k.lastDeleted
	} else if latest != nil {
		passed.floor = latest.key.Sequence()
	}
	if !k.hasFixedDeletedRanges && k.skippedCount >= minDeletedRangeRecords && passed.floor.Compare(passed.top) < 0 {
		k.deletedRanges, k.hasNewDeletedRange = k.deletedRanges.addNewest(passed), true
	}
	return latest, err
}

// findNullVersion returns the newest live null version, or nil.
func (k *keyContext) findNullVersion() (*mergedRecord, error) {
	indexed, err := k.findIndexedNullVersion()
	if err != nil {
		return nil, err
	}
	orphans, err := k.listOrphanedNullVersions(indexed)
	if err != nil {
		return nil, err
	}
	if len(orphans) > 0 && (indexed == nil || orphans[0].key.Sequence().Compare(indexed.key.Sequence()) > 0) {
		return orphans[0], nil
	}
	return indexed, nil
}

func (k *keyContext) findIndexedNullVersion() (*mergedRecord, error) {
	sequence := k.reader.getNullSequence(k.getVersionPrefix())
	if k.mayBeOnSource(sequence) {
		if !k.sourceRecords.hasReadNull {
			return nil, &missingSourceError{lower: k.getVersionPrefix(), limit: 1, isNullLookup: true}
		}
		if k.sourceRecords.nullSequence.Compare(sequence) > 0 {
			sequence = k.sourceRecords.nullSequence
		}
	}
	if sequence.IsZero() {
		return nil, nil
	}
	return k.getRecord(k.encodeKey(record.KindVersion, sequence))
}

// findVersion returns the selected live version, which may be a marker, or nil.
func (k *keyContext) findVersion(selector catalog.Selector) (*mergedRecord, error) {
	switch {
	case selector.Null:
		return k.findNullVersion()
	case selector.ExternalID != "":
		return k.findExternalVersion(selector.ExternalID)
	case selector.IsLatest():
		return k.findLatestVersion()
	case selector.IsNotNull && (k.bucket.IsMirror || k.bucket.SequenceBase != 0 && k.formatVersion >= clustermap.FormatVersion6):
		// A listing reveals the sequence of an imported version as its marker, but that is not its ID.
		return k.findVersionByID(selector.Sequence.FormatID())
	}
	version, err := k.getRecord(k.encodeKey(record.KindVersion, selector.Sequence))
	if version != nil && selector.IsNotNull && version.value.IsNull() {
		return nil, err
	}
	return version, err
}

// requireVersion is findVersion with ErrNoSuchKey or ErrNoSuchVersion in place of nil.
func (k *keyContext) requireVersion(selector catalog.Selector) (*mergedRecord, error) {
	version, err := k.findVersion(selector)
	switch {
	case version != nil || err != nil:
		return version, err
	case selector.IsLatest():
		return nil, catalog.ErrNoSuchKey
	}
	return nil, catalog.ErrNoSuchVersion
}
