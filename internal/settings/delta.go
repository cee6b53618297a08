package settings

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// pageBytes is decoded in a tenth of a second, and crosses a link of 20 Mbit/s within a publication's timeout.
	pageBytes = 4 << 20
	// maxDeltaBytes leaves room for base64 and a map in a log entry of 16 MiB.
	maxDeltaBytes = MaxChangeBytes + 1<<20
	// MaxSetBytes limits CountSetBytes, so that a set gets all of its entries in one delta.
	MaxSetBytes = 8 << 20
)

// The errors of deltas and changes.
var (
	ErrOtherBase = rpc.NewError("settings.other_base", "the delta follows other settings than its receiver holds")
	ErrTooLarge  = rpc.NewError("control.settings_too_large", "the settings would be too large")
)

// Position says what a receiver holds: the entries of Version or, unless
// Cursor is zero, only those up to that key. The zero value is nothing.
type Position struct {
	Version
	Cursor entryKey `json:"cursor,omitzero"`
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
	return Position{s.Version, s.cursor}
}

// IsComplete reports whether no page of a transfer is outstanding.
func (p Position) IsComplete() bool { return p.Cursor == entryKey{} }

func (p Position) coversKey(key entryKey) bool {
	return p.IsComplete() || compareKeys(key, p.Cursor) <= 0
}

// BuildLastDelta returns the delta from the settings that Change.Commit has derived s from. Only the log that has
// those may apply it, because its base may have no digest. s must have one.
func (s *Settings) BuildLastDelta() *Delta {
	return s.collectEntries(Position{Version: s.history.base}, s.history.keys)
}

func (s *Settings) collectEntries(base Position, keys []entryKey) *Delta {
	d := &Delta{Base: base, Target: Position{s.Version, base.Cursor}}
	for _, key := range keys {
		if base.coversKey(key) {
			d.entries = append(d.entries, keyedEntry{key, s.getEntry(key)})
		}
	}
	return d
}

// BuildDelta returns the next delta for a receiver that holds held. s must have a digest. If s is not known to descend
// from held, that is the first page of all entries. Each further page also updates the earlier ones, so
// a transfer needs no state at the sender, and may continue from a later revision or another sender.
func (s *Settings) BuildDelta(held Position) *Delta {
	keys, isKnown := s.listChangedKeys(held.Version)
	d := s.collectEntries(held, keys)
	byteCount := d.countBytes()
	if !isKnown || byteCount > maxDeltaBytes {
		d, byteCount = &Delta{Target: Position{Version: s.Version}}, 0
	} else if held.IsComplete() {
		return d
	}
	for key, stored := range s.listEntries(btreemap.GT(d.Base.Cursor)) {
		if byteCount += stored.countBytes(key); byteCount > pageBytes && len(d.entries) > 0 {
			return d
		}
		d.entries, d.Target.Cursor = append(d.entries, keyedEntry{key, stored}), key
	}
	d.Target.Cursor = s.cursor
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

// BuildSetDelta returns the one delta that takes a set from held to its part of s, which must have a digest.
func (s *Settings) BuildSetDelta(held Version) *Delta {
	if keys, isKnown := s.listChangedKeys(held); isKnown {
		d := s.collectEntries(Position{Version: held}, slices.DeleteFunc(keys, func(key entryKey) bool { return !kinds[key.Kind].IsSentToSets }))
		if d.countBytes() <= maxDeltaBytes {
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
		byteCount += cmp.Or(changed.entry, &entry{}).countBytes(changed.key)
	}
	return byteCount
}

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
	next.Version, next.cursor, next.history = d.Target.Version, d.Target.Cursor, nil
	if !d.ReplacesAll() && d.Base.IsComplete() {
		next.history = s.history.appendStep(s.Version, keys)
	}
	return next, nil
}
