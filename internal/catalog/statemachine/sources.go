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
	epoch       clustermap.Epoch
	sourceCount int // identifies the source list, which only shrinks within an epoch
	pages       []sourcePage
	gaps        gapList
	// nullSequence is the newest null version on any source, if hasReadNull is set.
	hasReadNull  bool
	nullSequence record.Sequence
	// highestReceipt is the highest catalog.ReceiptBound of the slot that came with a page. No proposal carries it.
	highestReceipt record.Sequence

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
// versions in gaps.
func (e *sourceRecords) appendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(e.prefetch.appendTo(dst), e.sourceCount)
	if e.sourceCount == 0 {
		return dst
	}
	dst = codec.AppendUvarint(dst, e.epoch)
	dst = record.AppendSequence(codec.AppendBool(dst, e.hasReadNull), e.nullSequence)
	dst = codec.AppendUvarint(dst, len(e.gaps))
	for _, g := range e.gaps {
		dst = record.AppendSequence(record.AppendSequence(dst, g.top), g.floor)
	}
	dst = codec.AppendUvarint(dst, len(e.pages))
	for _, page := range e.pages {
		var entries []byte
		for _, entry := range page.entries {
			if entry.key.Kind() != record.KindVersion || !e.gaps.contains(entry.key.Sequence()) {
				entries = codec.AppendBytes(codec.AppendBytes(entries, entry.key),
					entry.value.WithoutLocation().Bytes())
			}
		}
		dst = appendSourcePage(dst, page.lower, page.upper, 0, entries)
	}
	return dst
}

func readSourceRecords(r *codec.Reader) (e sourceRecords) {
	e.prefetch, e.sourceCount = readPrefetch(r), int(r.Size())
	if e.sourceCount == 0 {
		return e
	}
	e.epoch, e.hasReadNull, e.nullSequence = clustermap.Epoch(r.Uvarint()), r.Bool(), record.ReadSequence(r)
	for range r.Count() {
		e.gaps = append(e.gaps, gap{record.ReadSequence(r), record.ReadSequence(r)})
	}
	for range r.Count() {
		e.pages = append(e.pages, readSourcePage(r, 0))
	}
	return e
}

func appendSourcePage(dst, lower, upper []byte, skippedCount int, entries []byte) []byte {
	return codec.AppendBytes(codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(dst, lower), upper),
		skippedCount), entries)
}

func readSourcePage(r *codec.Reader, set clustermap.SetID) sourcePage {
	page := sourcePage{lower: r.Bytes(), upper: r.Bytes(), skippedCount: int(r.Size())}
	for entries := codec.NewReader(r.Bytes()); entries.Len() > 0; {
		key := record.Key(entries.Bytes())
		value, err := record.ParseValue(entries.Bytes())
		if err == nil {
			err = key.Validate()
		}
		if err != nil {
			r.Failf("source record: %v", err)
			break
		}
		page.entries = append(page.entries, sourceEntry{set, key, value})
	}
	return page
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
