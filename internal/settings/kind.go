package settings

import (
	"encoding/json"
	"fmt"
	"iter"
	"unicode/utf8"

	"github.com/RaduBerinde/btreemap"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

const maxKindNumber = 63

// Definition describes a kind of entry.
type Definition struct {
	// Number is stored with each entry. It is from 1 to 63, and is never reused.
	Number uint8
	Name   string
	// MinFormat is the format version that must be active before an entry is stored.
	MinFormat clustermap.FormatVersion
	// IsSentToSets puts the entries into every set's log and database. They must be small, and hold no secret but wrapped keys.
	IsSentToSets bool
}

type definedKind struct {
	Definition
	decodeValue func([]byte) (any, error)
	copySecrets func(value any) (any, []*string) // nil if the kind has no secrets
}

var kinds [maxKindNumber + 1]*definedKind

// Kind gives access to the entries whose values have type T. Values are shared, and must not be modified.
type Kind[T any] struct {
	number        uint8
	updateDerived func(c *Change, previous, next *T)
}

// DefineKind must be called during initialization. T is stored as JSON. updateDerived, unless nil, keeps
// other entries consistent with this kind's. Its previous is nil for a new entry, and its next for a deleted one.
func DefineKind[T any](definition Definition, updateDerived func(c *Change, previous, next *T)) Kind[T] {
	if definition.Number == 0 || kinds[definition.Number] != nil {
		panic(fmt.Sprintf("settings: number %d of kind %q is zero or already defined", definition.Number, definition.Name))
	}
	kinds[definition.Number] = &definedKind{Definition: definition, decodeValue: func(encoded []byte) (any, error) {
		value := new(T)
		return value, codec.DecodeJSON(encoded, value)
	}}
	return Kind[T]{definition.Number, updateDerived}
}

// Get returns the value of the named entry, or nil.
func (k Kind[T]) Get(s *Settings, name string) *T {
	if found := s.getEntry(entryKey{k.number, name}); found != nil {
		return found.value.(*T)
	}
	return nil
}

// GetOrZero returns a copy of the value of the named entry, or the zero value.
func (k Kind[T]) GetOrZero(s *Settings, name string) (value T) {
	if found := k.Get(s, name); found != nil {
		return *found
	}
	return value
}

// GetRevision returns the revision that last stored the named entry. That is
// zero if the entry does not exist, or has not changed at format version 5.
func (k Kind[T]) GetRevision(s *Settings, name string) uint64 {
	if found := s.getEntry(entryKey{k.number, name}); found != nil {
		return found.revision
	}
	return 0
}

// Count returns the number of entries.
func (k Kind[T]) Count(s *Settings) int { return int(s.entryCounts[k.number]) }

// List returns the entries in the order of their names.
func (k Kind[T]) List(s *Settings) iter.Seq2[string, *T] {
	return func(yield func(string, *T) bool) {
		for key, found := range s.listEntries(btreemap.GE(entryKey{Kind: k.number})) {
			if key.Kind != k.number || !yield(key.Name, found.value.(*T)) {
				return
			}
		}
	}
}

// ListChanged returns at least the entries of s that were stored after earlier, which may be nil.
// If earlier is not a recent predecessor of s, those are all.
func (k Kind[T]) ListChanged(s, earlier *Settings) iter.Seq2[string, *T] {
	keys, isKnown := s.listChangedKeys(earlier.GetPosition().Version)
	if !isKnown {
		return k.List(s)
	}
	return func(yield func(string, *T) bool) {
		for _, key := range keys {
			if found := s.getEntry(key); key.Kind == k.number && found != nil && !yield(key.Name, found.value.(*T)) {
				return
			}
		}
	}
}

// Put creates or replaces the named entry. Change.Commit returns its error.
func (k Kind[T]) Put(c *Change, name string, value T) {
	stored, err := c.encodeEntry(entryKey{k.number, name}, &value)
	k.putEntry(c, name, &value, stored, err)
}

// putWrapped is Put for a value whose secrets are in their stored form.
func (k Kind[T]) putWrapped(c *Change, name string, value T) {
	encoded, err := json.Marshal(&value)
	k.putEntry(c, name, &value, &entry{value: &value, encoded: encoded}, err)
}

func (k Kind[T]) putEntry(c *Change, name string, value *T, stored *entry, err error) {
	switch kind := kinds[k.number]; {
	case err != nil:
		c.err = fmt.Errorf("store %s %q: %w", kind.Name, name, err)
	case !utf8.ValidString(name):
		c.err = fmt.Errorf("the name %q of a %s is not UTF-8", name, kind.Name)
	case kind.MinFormat > c.format:
		c.err = fmt.Errorf("a %s needs format version %d, and the cluster has %d; install this release on every node, "+
			"and run `poolstore cluster upgrade`", kind.Name, kind.MinFormat, c.format)
	default:
		k.replace(c, name, value, stored)
	}
}

// Delete removes the named entry, if it exists.
func (k Kind[T]) Delete(c *Change, name string) {
	if k.Get(c.Settings, name) != nil {
		k.replace(c, name, nil, nil)
	}
}

func (k Kind[T]) replace(c *Change, name string, value *T, next *entry) {
	previous := k.Get(c.Settings, name)
	c.changeEntry(entryKey{k.number, name}, next)
	if k.updateDerived != nil {
		k.updateDerived(c, previous, value)
	}
}
