package settings

import (
	"bytes"
	"slices"

	"github.com/RaduBerinde/btreemap"
)

// minHistoryWeight is how many changes and changed keys, together, are remembered at least. At most twice as
// many are. That is about 2,700 changes of buckets in 1 MiB. A holder that has missed more gets all entries.
const minHistoryWeight = 8192

// step is one element of an immutable list of the recent changes, newest first.
type step struct {
	base     Version
	keys     []entryKey // sorted; they differ between base and its successor
	previous *step
	weight   int // of this step and the previous ones
}

// appendStep returns the list with a further step. s may be nil.
func (s *step) appendStep(base Version, keys []entryKey) *step {
	if s != nil && s.weight > 2*minHistoryWeight {
		s = s.truncate()
	}
	return s.link(base, keys)
}

func (s *step) link(base Version, keys []entryKey) *step {
	next := &step{base: base, keys: keys, previous: s, weight: 1 + len(keys)}
	if s != nil {
		next.weight += s.weight
	}
	return next
}

// truncate returns a copy of the newest steps that have at most minHistoryWeight.
func (s *step) truncate() (truncated *step) {
	var kept []*step
	for current, weight := s, 0; current != nil; current = current.previous {
		if weight += 1 + len(current.keys); weight > minHistoryWeight {
			break
		}
		kept = append(kept, current)
	}
	for _, current := range slices.Backward(kept) {
		truncated = truncated.link(current.base, current.keys)
	}
	return truncated
}

// listChangedKeys returns the sorted keys that have changed since base, if s is known to descend from it.
func (s *Settings) listChangedKeys(base Version) (keys []entryKey, isKnown bool) {
	if base.Digest == 0 || base == s.Version {
		return nil, base.Digest != 0
	}
	for current := s.history; current != nil && current.base.Revision >= base.Revision; current = current.previous {
		if keys = append(keys, current.keys...); current.base == base {
			return sortKeys(keys), true
		}
	}
	return nil, false
}

// GetPreviousVersion returns the base of the last change or delta that led to s, or zero if that is unknown.
func (s *Settings) GetPreviousVersion() Version {
	if s.history == nil {
		return Version{}
	}
	return s.history.base
}

// DescendsFrom reports whether base is the version of s or of a recent predecessor, so that a delta can follow it.
func (s *Settings) DescendsFrom(base Version) bool {
	_, isKnown := s.listChangedKeys(base)
	return isKnown
}

// IsOtherHistory reports whether version has the revision of s, or of a recent predecessor, with other content.
// Call it only on the control log's settings: after LinkHistory, a predecessor need not be an ancestor.
func (s *Settings) IsOtherHistory(version Version) bool {
	own := s.Version
	for current := s.history; current != nil && own.Revision > version.Revision; current = current.previous {
		own = current.base
	}
	return own.Revision == version.Revision && own.Digest != version.Digest
}

// LinkHistory returns s with a history in which it directly follows previous, which may be nil. A holder calls it when s replaces
// previous but was derived from other settings, or from pages. So the delta between the two stays as small as their difference.
func (s *Settings) LinkHistory(previous *Settings) *Settings {
	if previous == nil || !previous.HasDigest() || previous.Revision >= s.Revision || s.DescendsFrom(previous.Version) {
		return s
	}
	keys, isKnown := previous.listChangedKeys(s.GetPreviousVersion())
	if isKnown {
		keys = append(keys, s.history.keys...)
	} else {
		keys = append(s.listKeysThatDiffer(previous), previous.listKeysThatDiffer(s)...)
	}
	linked := *s
	linked.history = previous.history.appendStep(previous.Version, sortKeys(keys))
	return &linked
}

// listKeysThatDiffer returns the keys of s whose entry is different or absent in other.
func (s *Settings) listKeysThatDiffer(other *Settings) (keys []entryKey) {
	for key, own := range s.listEntries(btreemap.Min[entryKey]()) {
		if found := other.getEntry(key); found == nil || found.revision != own.revision || !bytes.Equal(found.encoded, own.encoded) {
			keys = append(keys, key)
		}
	}
	return keys
}
