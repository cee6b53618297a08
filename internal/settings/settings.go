package settings

import (
	"cmp"
	"iter"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/encryption"
)

const (
	// treeDegree makes a change copy about 1 KiB on each of at most five levels.
	treeDegree = 16
	// entryOverheadBytes exceeds the encoding of an entry's kind, revision and lengths.
	entryOverheadBytes = 20
)

// View is a node's copy of the activated map and the settings. Like the map, the settings may be stale.
type View interface {
	clustermap.View
	GetSettings() *Settings
}

// Version identifies the content of the settings.
type Version struct {
	Revision uint64 `json:"revision"`
	// Digest is a hash of every change up to Revision. It is zero until the first change at format version 5.
	Digest uint64 `json:"digest"`
}

// Settings is one immutable revision of all entries. The zero value has none.
type Settings struct {
	Version
	entries                 *btreemap.BTreeMap[entryKey, *entry]
	transfer                transfer
	history                 *step
	entryCounts             [maxKindNumber + 1]int32
	byteCount, setByteCount int
	summaryByteCount        int                  // the part of setByteCount that is in bucketSummaries
	rootKeys                *encryption.RootKeys // may be nil
	fenceRevision           uint64               // that of the entry of requestFences, which every request reads
	lockedCount             int                  // of the entries that fail CheckRootKey
}

type entryKey struct {
	Kind uint8  `json:"kind"`
	Name string `json:"name"`
}

func compareKeys(a, b entryKey) int {
	if a.Kind != b.Kind {
		return cmp.Compare(a.Kind, b.Kind)
	}
	return strings.Compare(a.Name, b.Name)
}

type entry struct {
	revision uint64 // of the last change; zero if that preceded format version 5
	value    any    // a pointer to the type of the kind
	encoded  []byte // the JSON of value, with its secrets wrapped if the cluster has a root key
	secretState
}

func (e *entry) countBytes(key entryKey) int {
	if e == nil {
		return 0
	}
	return len(key.Name) + len(e.encoded) + entryOverheadBytes
}

// HasDigest reports whether s is stored and sent as deltas. Otherwise it is the document of format version 4.
func (s *Settings) HasDigest() bool { return s.Digest != 0 }

// CountBytes returns the encoded size of all entries, before compression.
func (s *Settings) CountBytes() int { return s.byteCount }

// CountSetBytes is CountBytes for the entries that the sets hold.
func (s *Settings) CountSetBytes() int { return s.setByteCount }

func (s *Settings) getEntry(key entryKey) *entry {
	if s.entries == nil {
		return nil
	}
	_, found, _ := s.entries.Get(key)
	return found
}

// listEntries returns the entries from lower on, in key order.
func (s *Settings) listEntries(lower btreemap.LowerBound[entryKey]) iter.Seq2[entryKey, *entry] {
	if s.entries == nil {
		return func(func(entryKey, *entry) bool) {}
	}
	return s.entries.Ascend(lower, btreemap.Max[entryKey]())
}

// clone returns a copy that setEntry may modify until it is published.
func (s *Settings) clone() *Settings {
	next := *s
	if s.entries == nil {
		next.entries = btreemap.New[entryKey, *entry](treeDegree, compareKeys)
	} else {
		shared := *s.entries // Clone writes to its receiver, which other goroutines read.
		next.entries = shared.Clone()
	}
	return &next
}

// setEntry deletes key if next is nil.
func (s *Settings) setEntry(key entryKey, next *entry) {
	if key.Kind == requestFenceKind {
		s.fenceRevision = cmp.Or(next, &entry{}).revision
	}
	var previous *entry
	if next == nil {
		_, previous, _ = s.entries.Delete(key)
	} else {
		next = s.unwrapSecrets(key, next)
		_, previous, _ = s.entries.ReplaceOrInsert(key, next)
		s.entryCounts[key.Kind]++
	}
	if previous != nil {
		s.entryCounts[key.Kind]--
	}
	s.lockedCount += next.countLocks(key) - previous.countLocks(key)
	addedBytes := next.countBytes(key) - previous.countBytes(key)
	s.byteCount += addedBytes
	if kinds[key.Kind].IsSentToSets {
		s.setByteCount += addedBytes
	}
	if key.Kind == bucketSummaryKind {
		s.summaryByteCount += addedBytes
	}
}
