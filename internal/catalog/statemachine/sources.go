package statemachine

import (
	"bytes"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// A source page holds most uploads with all their parts, and fits into one log entry.
	maxSourcePageRecords = 8192
	maxSourcePageBytes   = 1 << 20
)

// sourceRecords is what an owner's leader has read from the sources of one key. A write
// carries it in its proposal. It is valid while the slot's epoch and sources are
// unchanged: sources are immutable except for removals, and a record is removed
// only after the owner holds its equivalent or its tombstone.
type sourceRecords struct {
	epoch         clustermap.Epoch
	sourceCount   int // identifies the source list, which only shrinks within an epoch
	pages         []sourcePage
	deletedRanges deletedRangeList
	// nullSequence is the newest null version on any source, if hasReadNull is set.
	hasReadNull  bool
	nullSequence record.Sequence
	// highestReceipt is the highest catalog.ReceiptBound of the slot that came with a page. No proposal carries it.
	highestReceipt record.Sequence
	// hasPassedBarrier means that a read barrier has followed the last page. No proposal carries it.
	hasPassedBarrier bool

	// prefetch holds reads of the owner itself, and has its own rule of validity.
	prefetch prefetch
}

// sourcePage holds every record and tombstone that the sources store in [lower, upper).
type sourcePage struct {
	lower, upper []byte
	entries      []sourceEntry // sorted by key; a key occurs once for each source that has it
	skippedCount int           // deleted keys that the sources stepped over
}

type sourceEntry struct {
	set   clustermap.SetID
	key   record.Key
	value record.Value
}

// SourceQuery is a range of source records that a key operation needs.
type SourceQuery struct {
	lower, upper []byte
	limit        int  // the number of records that will probably be enough
	isNullLookup bool // lower is a version prefix, and only its null version is needed
	// further are other ranges that the operation will need. They are read in the same round. A null lookup neither has nor is one.
	further []SourceQuery
}

func newRecordQuery(key record.Key) *SourceQuery {
	return &SourceQuery{lower: key, upper: record.GetSuccessor(key), limit: 1}
}

// missingSourceError ends an evaluation that lacks source records. NewKeyOutcome turns it into a result.
type missingSourceError SourceQuery

func (*missingSourceError) Error() string { return "the slot's sources must be read" }

func (e *sourceRecords) isValidFor(slot *catalog.SlotState) bool {
	return e.epoch == slot.Epoch && e.sourceCount == len(slot.Sources)
}

// findPage returns the page that covers key, or nil.
func (e *sourceRecords) findPage(key []byte) *sourcePage {
	for i := range e.pages {
		if page := &e.pages[i]; bytes.Compare(page.lower, key) <= 0 && bytes.Compare(key, page.upper) < 0 {
			return page
		}
	}
	return nil
}

// appendTo encodes e for a proposal, without locations and without the
// versions in deleted ranges.
func (e *sourceRecords) appendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(e.prefetch.appendTo(dst), e.sourceCount)
	if e.sourceCount == 0 {
		return dst
	}
	dst = codec.AppendUvarint(dst, e.epoch)
	dst = record.AppendSequence(codec.AppendBool(dst, e.hasReadNull), e.nullSequence)
	dst = codec.AppendUvarint(dst, len(e.deletedRanges))
	for _, g := range e.deletedRanges {
		dst = record.AppendSequence(record.AppendSequence(dst, g.top), g.floor)
	}
	dst = codec.AppendUvarint(dst, len(e.pages))
	for _, page := range e.pages {
		var entries []byte
		omittedBytes := page.countCommonBytes()
		for _, entry := range page.entries {
			if entry.key.Kind() != record.KindVersion || !e.deletedRanges.contains(entry.key.Sequence()) {
				entries = codec.AppendBytes(codec.AppendBytes(entries, entry.key[omittedBytes:]),
					entry.value.WithoutLocation().Bytes())
			}
		}
		dst = appendSourcePage(dst, page.lower, page.upper, omittedBytes, entries)
	}
	return dst
}

// omitDeletedVersions returns records without the versions that a tombstone of the owner or of a source hides.
// An operation has the same result without them, because their sources may remove them at any time.
// Deleted ranges replace the long runs of the sources' tombstones.
func (s *Store) omitDeletedVersions(records sourceRecords) (sourceRecords, error) {
	view, err := s.openView()
	if err != nil {
		return records, err
	}
	records.pages = slices.Clone(records.pages)
	k, deletedRanges := keyContext{reader: view}, slices.Clone(records.deletedRanges)
	for index, page := range records.pages {
		if records.hasPassedBarrier {
			found, _ := k.findSourceDeletedRanges(&page) // The operation reports a record that cannot be merged, if it reads it.
			deletedRanges = append(deletedRanges, found...)
		}
		hasTombstone := map[string]bool{}
		for _, entry := range page.entries {
			if entry.key.Kind() == record.KindVersion && (entry.value.IsTombstone() || view.getStored(entry.key).IsTombstone()) {
				hasTombstone[string(entry.key)] = true
			}
		}
		records.pages[index].entries = slices.DeleteFunc(slices.Clone(page.entries), func(entry sourceEntry) bool {
			return hasTombstone[string(entry.key)] && !entry.value.IsTombstone()
		})
	}
	records.deletedRanges = mergeDeletedRanges(deletedRanges)
	return records, view.close()
}

// abridgeCountedVersions replaces the versions that q only counts by records without content. e must own its entries.
// Such a record conflicts with the owner's revision or import of it, and the version is then live all the same.
func (e *sourceRecords) abridgeCountedVersions(q *KeyOperation) {
	selected := q.findVersionWithNewerCount()
	isOnlyCounted := func(entry sourceEntry) bool { return entry.key.Sequence().Compare(selected) > 0 }
	if !q.endedUpload.IsZero() {
		isOnlyCounted = func(entry sourceEntry) bool {
			version, err := entry.value.Decode()
			return err == nil && version.Origin != q.endedUpload
		}
	} else if selected.IsZero() {
		return
	}
	for _, page := range e.pages {
		for index, entry := range page.entries {
			if value := entry.value; entry.key.Kind() == record.KindVersion && value.IsLive() && value.IsIntact() && isOnlyCounted(entry) {
				abridged := record.Record{Identity: record.Identity{Slot: value.Slot()}, Immutable: record.Immutable{Marker: value.IsMarker(), Null: value.IsNull()}}
				page.entries[index].value = abridged.Encode()
			}
		}
	}
}

func readSourceRecords(r *codec.Reader) (e sourceRecords) {
	e.prefetch, e.sourceCount = readPrefetch(r), int(r.Size())
	if e.sourceCount == 0 {
		return e
	}
	e.epoch, e.hasReadNull, e.nullSequence = clustermap.Epoch(r.Uvarint()), r.Bool(), record.ReadSequence(r)
	for range r.Count() {
		e.deletedRanges = append(e.deletedRanges, deletedRange{record.ReadSequence(r), record.ReadSequence(r)})
	}
	for range r.Count() {
		e.pages = append(e.pages, readCarriedPage(r))
	}
	return e
}

// countCommonBytes returns the length of the prefix that p.lower shares with every entry's key.
func (p *sourcePage) countCommonBytes() int {
	if len(p.entries) == 0 {
		return 0
	}
	last, count := p.entries[len(p.entries)-1].key, 0 // the others sort between p.lower and last
	for count < min(len(p.lower), len(last)) && p.lower[count] == last[count] {
		count++
	}
	return count
}

// appendSourcePage takes as count the skippedCount of a source's reply, or the bytes that a log entry omits from each key.
func appendSourcePage(dst, lower, upper []byte, count int, entries []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(dst, lower), upper), count), entries)
}

func readCarriedPage(r *codec.Reader) sourcePage {
	page, omittedBytes := sourcePage{lower: r.Bytes(), upper: r.Bytes()}, r.Size()
	if omittedBytes > int64(len(page.lower)) {
		r.Failf("source page omits %d bytes of each key, and its lower bound has %d", omittedBytes, len(page.lower))
		return page
	}
	page.entries = readSourceEntries(r, 0, page.lower[:omittedBytes])
	return page
}

func readSourcePage(r *codec.Reader, set clustermap.SetID) sourcePage {
	page := sourcePage{lower: r.Bytes(), upper: r.Bytes(), skippedCount: int(r.Size())}
	page.entries = readSourceEntries(r, set, nil)
	return page
}

func readSourceEntries(r *codec.Reader, set clustermap.SetID, keyPrefix []byte) (result []sourceEntry) {
	for entries := codec.NewReader(r.Bytes()); entries.Len() > 0; {
		key := record.Key(entries.Bytes())
		if len(keyPrefix) > 0 {
			key = slices.Concat(keyPrefix, key)
		}
		value, err := record.ParseValue(entries.Bytes())
		if err == nil {
			err = key.Validate()
		}
		if err != nil {
			r.Failf("source record: %v", err)
			break
		}
		result = append(result, sourceEntry{set, key, value})
	}
	return result
}

func (e *sourceRecords) addNullPages(pages []sourcePage) {
	e.hasReadNull = true
	for _, page := range pages {
		if len(page.entries) > 0 && page.entries[0].key.Sequence().Compare(e.nullSequence) > 0 {
			e.nullSequence = page.entries[0].key.Sequence()
		}
	}
	// With several sources, another one may hold the version's tombstone or revision.
	if len(pages) == 1 && len(pages[0].entries) > 0 {
		e.pages = append(e.pages, pages[0])
	}
}

// combinePages merges pages with one lower bound, up to the smallest upper bound.
func combinePages(pages []sourcePage) sourcePage {
	combined := pages[0]
	for _, page := range pages[1:] {
		if bytes.Compare(page.upper, combined.upper) < 0 {
			combined.upper = page.upper
		}
		combined.entries = append(combined.entries, page.entries...)
		combined.skippedCount += page.skippedCount
	}
	slices.SortStableFunc(combined.entries, func(a, b sourceEntry) int { return bytes.Compare(a.key, b.key) })
	combined.entries = combined.entries[:combined.findEntry(combined.upper)]
	return combined
}

// findEntry returns the index of the first entry at or above key.
func (p *sourcePage) findEntry(key []byte) int {
	index, _ := slices.BinarySearchFunc(p.entries, key, func(e sourceEntry, key []byte) int {
		return bytes.Compare(e.key, key)
	})
	return index
}
