package settings

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/RaduBerinde/btreemap"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// MaxChangeBytes limits the entries that one change stores, so that its delta fits into a log entry.
const MaxChangeBytes = 9 << 20

// Change builds the next revision. Its embedded Settings include the modifications so far.
type Change struct {
	*Settings
	// Time and Epoch, the last that any map has had, are the control leader's, for a Command to read.
	Time  time.Time
	Epoch clustermap.Epoch
	// Subject is set by a Command, for the history of operations.
	Subject string

	base        *Settings
	format      clustermap.FormatVersion
	changedKeys []entryKey
	err         error
}

// BeginChange returns a change of s for a cluster with the active version format.
func (s *Settings) BeginChange(format clustermap.FormatVersion) *Change {
	if s.HasDigest() {
		format = max(format, clustermap.FormatVersion5)
	}
	c := &Change{Settings: s.clone(), base: s, format: format}
	c.Version, c.history = Version{Revision: s.Revision + 1}, nil
	return c
}

func (c *Change) changeEntry(key entryKey, next *entry) {
	if next != nil && c.format >= clustermap.FormatVersion5 {
		next.revision = c.Revision
	}
	c.setEntry(key, next)
	c.changedKeys = append(c.changedKeys, key)
}

// IsEmpty reports whether no entry has been stored or deleted.
func (c *Change) IsEmpty() bool { return len(c.changedKeys) == 0 && c.err == nil }

// Commit returns the new revision, and ends the use of c.
func (c *Change) Commit() (*Settings, error) {
	c.raiseFence()
	next := c.Settings
	if c.Settings = nil; c.err != nil {
		return nil, c.err
	}
	if c.format < clustermap.FormatVersion5 {
		return next, nil
	}
	next.history = c.base.history.appendStep(c.base.Version, sortKeys(c.changedKeys))
	delta := next.BuildLastDelta()
	if byteCount := delta.countBytes(); byteCount > MaxChangeBytes {
		return nil, fmt.Errorf("%w: one change is limited to %d MiB, and this has %d bytes", ErrTooLarge, MaxChangeBytes>>20, byteCount)
	}
	if !c.base.HasDigest() { // The first digest covers the document that it follows.
		delta.entries = nil
		for key, stored := range next.listEntries(btreemap.Min[entryKey]()) {
			delta.entries = append(delta.entries, keyedEntry{key, stored})
		}
	}
	next.Digest = delta.computeDigest()
	return next, nil
}

// SkipRevisions returns the entries of s at a revision that is higher by count.
func (s *Settings) SkipRevisions(count uint64) *Settings {
	next := *s
	if next.Revision += count; s.HasDigest() {
		next.history = s.history.appendStep(s.Version, nil)
		next.Digest = next.BuildLastDelta().computeDigest()
	}
	return &next
}

// computeDigest covers the digest of the base, and so every earlier change.
func (d *Delta) computeDigest() uint64 {
	sum := sha256.Sum256(d.appendBody(nil))
	return max(binary.BigEndian.Uint64(sum[:]), 1)
}

func sortKeys(keys []entryKey) []entryKey {
	slices.SortFunc(keys, compareKeys)
	return slices.Compact(keys)
}
