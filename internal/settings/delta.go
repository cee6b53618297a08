package settings

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// pageBytes is decoded in a tenth of a second, and crosses a link of 20 Mbit/s within a publication's timeout.
// Tests lower it.
var pageBytes = 4 << 20

const (
	// setPageBytes delays the clients' entries behind it by about 25 ms.
	setPageBytes = 1 << 20
	// maxDeltaBytes leaves room for base64 and a map in a log entry of 16 MiB.
	maxDeltaBytes = MaxChangeBytes + 1<<20
	// MaxSetBytes limits what a set stores besides the buckets, so that it fits into one delta with buckets that have no rules.
	MaxSetBytes = maxDeltaBytes - MaxBuckets*maxBucketSummaryBytes
	// maxBucketSummaryBytes is the size of an entry without notification rules, in which every field has its longest value.
	// Neither includes the digests of format version 6, from which a set takes pages. Those of a key have at most keyDigestBytes.
	maxBucketSummaryBytes, keyDigestBytes = 300, 88
)

// The errors of deltas and changes.
var (
	ErrOtherBase = rpc.NewError("settings.other_base", "the delta follows other settings than its receiver holds")
	ErrTooLarge  = rpc.NewError("control.settings_too_large", "the settings would be too large")
)

// Position says what a receiver holds. The zero value is nothing.
type Position struct {
	Version
	Transfer transfer `json:"transfer,omitzero"`
}

// transfer is the progress of a transfer in pages. It is zero in complete settings.
type transfer struct {
	// The receiver holds its Version only up to the key Cursor.
	Cursor entryKey `json:"cursor"`
	// Beyond Cursor, it holds the entries of Remainder, or none if that is zero.
	Remainder Version `json:"remainder"`
}

// Delta takes its receiver from Base to Target. With a zero Base it replaces whatever the receiver holds.
type Delta struct {
	Base, Target Position
	entries      []keyedEntry // sorted
}

type keyedEntry struct {
	key   entryKey
	entry *entry // nil deletes the key
}

// GetPosition returns the base of the deltas that apply to s, which may be nil.
func (s *Settings) GetPosition() Position {
	if s == nil {
		return Position{}
	}
	return Position{s.Version, s.transfer}
}

// IsComplete reports whether no page of a transfer is outstanding.
func (p Position) IsComplete() bool { return p.Transfer == transfer{} }

// BuildLastDelta returns the delta from the settings that Change.Commit has derived s from. Only the log that has
// those may apply it, because its base may have no digest. s must have one.
func (s *Settings) BuildLastDelta() *Delta {
	if s.history == nil {
		return s.BuildDelta()
	}
	return s.collectEntries(Position{Version: s.history.base}, s.history.keys)
}

func (s *Settings) collectEntries(base Position, keys []entryKey) *Delta {
	d := &Delta{Base: base, Target: Position{Version: s.Version}}
	for _, key := range keys {
		d.entries = append(d.entries, keyedEntry{key, s.getEntry(key)})
	}
	return d
}

// BuildDelta returns the next delta for a receiver that holds each of held. It follows the first that s is known
// to descend from, and otherwise begins to replace all entries. s must have a digest.
//
// A delta of more than pageBytes is cut into pages. Each page also updates the earlier ones, so a transfer
// needs no state at the sender, and may continue from a later revision or from another sender.
func (s *Settings) BuildDelta(held ...Position) *Delta {
	for _, base := range held {
		if d := s.buildPage(base); d != nil {
			return d
		}
	}
	return s.appendRemainder(&Delta{Target: Position{Version: s.Version}}, s.listEntries(btreemap.Min[entryKey]()))
}

// buildPage returns nil if no delta can follow base.
func (s *Settings) buildPage(base Position) *Delta {
	keys, isKnown := s.listChangedKeys(base.Version)
	progress := base.Transfer
	if base.IsComplete() {
		progress.Remainder = base.Version
	}
	isBeyondCursor := func(key entryKey) bool { return compareKeys(key, progress.Cursor) > 0 }
	d := s.collectEntries(base, slices.DeleteFunc(keys, isBeyondCursor))
	remainingKeys, isRemainderKnown := s.listChangedKeys(progress.Remainder)
	switch d.Target.Transfer = progress; {
	case !isKnown || d.countBytes() > maxDeltaBytes:
		return nil
	case progress.Remainder == Version{}:
		return s.appendRemainder(d, s.listEntries(btreemap.GT(progress.Cursor)))
	case !isRemainderKnown:
		return nil
	}
	return s.appendRemainder(d, func(yield func(entryKey, *entry) bool) {
		for _, key := range remainingKeys {
			if isBeyondCursor(key) && !yield(key, s.getEntry(key)) {
				return
			}
		}
	})
}

// appendRemainder adds as many of entries to d as fit into a page.
func (s *Settings) appendRemainder(d *Delta, entries iter.Seq2[entryKey, *entry]) *Delta {
	byteCount := d.countBytes()
	for key, stored := range entries {
		changed := keyedEntry{key, stored}
		if byteCount += changed.countBytes(); byteCount > pageBytes && len(d.entries) > 0 {
			return d
		}
		d.entries, d.Target.Transfer.Cursor = append(d.entries, changed), key
	}
	d.Target.Transfer = s.transfer
	return d
}

// ListDeltas returns the deltas that take a receiver from held to s, which must have a digest.
func (s *Settings) ListDeltas(held Position) iter.Seq[*Delta] {
	return func(yield func(*Delta) bool) {
		for position := held; position != s.GetPosition(); {
			d := s.BuildDelta(position)
			if position = d.Target; !yield(d) {
				return
			}
		}
	}
}

// BuildSetDelta returns the delta that takes a set from held to its part of s, which must have a digest.
// It can be sent only if it fits into a log entry, or as the result of SplitIntoPages.
func (s *Settings) BuildSetDelta(held Version) *Delta {
	if keys, isKnown := s.listChangedKeys(held); isKnown {
		d := s.collectEntries(Position{Version: held}, slices.DeleteFunc(keys, func(key entryKey) bool { return !kinds[key.Kind].IsSentToSets }))
		if d.countBytes() <= max(maxDeltaBytes, s.setByteCount) {
			return d
		}
	}
	d := &Delta{Target: Position{Version: s.Version}}
	for key, stored := range s.listEntries(btreemap.Min[entryKey]()) {
		if kinds[key.Kind].IsSentToSets {
			d.entries = append(d.entries, keyedEntry{key, stored})
		}
	}
	return d
}

// FitsLogEntry reports whether DecodeDelta accepts the encoding of d.
func (d *Delta) FitsLogEntry() bool { return d.countBytes() <= maxBodyBytes-maxPositionsBytes }

// SplitIntoPages divides the entries of a set's delta among deltas with its base and target. Only JoinPages may apply them.
func (d *Delta) SplitIntoPages() (pages []*Delta) {
	page, byteCount := &Delta{Base: d.Base, Target: d.Target}, 0
	for _, changed := range d.entries {
		if byteCount > 0 && byteCount+changed.countBytes() > setPageBytes {
			pages, page, byteCount = append(pages, page), &Delta{Base: d.Base, Target: d.Target}, 0
		}
		page.entries, byteCount = append(page.entries, changed), byteCount+changed.countBytes()
	}
	return append(pages, page)
}

// JoinPages is the inverse of SplitIntoPages. pages must not be empty.
func JoinPages(pages []*Delta) (*Delta, error) {
	d := &Delta{Base: pages[0].Base, Target: pages[0].Target}
	for index, page := range pages {
		isInOrder := len(d.entries) == 0 || len(page.entries) > 0 && compareKeys(d.entries[len(d.entries)-1].key, page.entries[0].key) < 0
		if page.Base != d.Base || page.Target != d.Target || !isInOrder {
			return nil, fmt.Errorf("%w: page %d does not continue the delta from %+v to %+v", ErrOtherBase, index, d.Base, d.Target)
		}
		d.entries = append(d.entries, page.entries...)
	}
	return d, nil
}

// CheckSetBytes returns ErrTooLarge if the sets' part of s is larger than that of previous, and than format allows.
func (s *Settings) CheckSetBytes(previous *Settings, format clustermap.FormatVersion) error {
	maxKeyBytes := MaxSetBytes
	if format >= clustermap.FormatVersion6 {
		maxKeyBytes += keySummaries.Count(s) * keyDigestBytes
	}
	if keyBytes := s.setByteCount - s.summaryByteCount; keyBytes > maxKeyBytes && keyBytes > previous.setByteCount-previous.summaryByteCount {
		return fmt.Errorf("%w: what each set stores of the keys is limited to %d MiB", ErrTooLarge, MaxSetBytes>>20)
	}
	if format < clustermap.FormatVersion6 && s.setByteCount > maxDeltaBytes && s.setByteCount > previous.setByteCount {
		return fmt.Errorf("%w: what each set stores of the keys, buckets and notification rules is limited to %d MiB until `poolstore cluster upgrade`",
			ErrTooLarge, maxDeltaBytes>>20)
	}
	return nil
}

// CheckSetDelta returns an error unless BuildSetDelta can return d.
func (d *Delta) CheckSetDelta() error {
	if !d.Base.IsComplete() || !d.Target.IsComplete() || d.Base.Digest == 0 && !d.ReplacesAll() {
		return fmt.Errorf("a set takes no delta from %+v to %+v", d.Base, d.Target)
	}
	for _, changed := range d.entries {
		if kind := kinds[changed.key.Kind]; !kind.IsSentToSets {
			return fmt.Errorf("a set holds no entry of kind %q", kind.Name)
		}
	}
	return nil
}

// ReplacesAll reports whether d applies to any receiver.
func (d *Delta) ReplacesAll() bool { return d.Base == Position{} }

func (d *Delta) countBytes() (byteCount int) {
	for _, changed := range d.entries {
		byteCount += changed.countBytes()
	}
	return byteCount
}

func (e keyedEntry) countBytes() int { return cmp.Or(e.entry, &entry{}).countBytes(e.key) }

// ApplyDelta returns the settings at d.Target, which may be incomplete. s may be nil.
func (s *Settings) ApplyDelta(d *Delta) (*Settings, error) {
	if d.ReplacesAll() {
		s = &Settings{}
	} else if held := s.GetPosition(); held != d.Base {
		return nil, fmt.Errorf("%w: it follows revision %d with digest %x, not revision %d with digest %x",
			ErrOtherBase, d.Base.Revision, d.Base.Digest, held.Revision, held.Digest)
	}
	next, keys := s.clone(), make([]entryKey, len(d.entries))
	for index, changed := range d.entries {
		keys[index] = changed.key
		next.setEntry(changed.key, changed.entry)
	}
	next.Version, next.transfer, next.history = d.Target.Version, d.Target.Transfer, nil
	if !d.ReplacesAll() && d.Base.IsComplete() && d.Target.IsComplete() {
		next.history = s.history.appendStep(s.Version, keys)
	}
	return next, nil
}
