// Package keylist reads, writes and merges lists that name the keys and versions of an import's source.
//
// An operator writes a keys file. A scan of MinIO's drives writes a manifest. Both become a Stream, which the
// command uploads in chunks. A list only says what to ask the source for: no version is stored or deleted on its word.
package keylist

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"
)

// Version is a version or a delete marker of an Entry.
type Version struct {
	// ID is empty for the key's latest version. A manifest has that if a drive's metadata of the key is unreadable.
	ID string `json:"id,omitempty"`

	// Only a manifest has the other fields.
	ModTime  time.Time `json:"time,omitzero"`
	IsMarker bool      `json:"marker,omitempty"`
	// IsFree marks MinIO's record of a deleted version whose tiered body still exists. It may list that as a marker.
	IsFree    bool `json:"free,omitempty"`
	CopyCount int  `json:"copies,omitempty"` // the scanned drives that have it
	Quorum    int  `json:"quorum,omitempty"` // the copies from which it can be rebuilt
}

// HasQuorum reports whether the scanned drives hold enough copies to rebuild the version.
func (v Version) HasQuorum() bool { return v.ID != "" && v.CopyCount >= v.Quorum }

// Entry is one key with its versions, newest first.
type Entry struct {
	Key      string    `json:"key"`
	Versions []Version `json:"versions"`
}

// Stream yields one Entry for each key, in ascending order. An error is its last element.
type Stream = iter.Seq2[Entry, error]

// Merge joins the manifests of different drives, and holds one Entry of each at a time.
func Merge(streams ...Stream) Stream {
	switch len(streams) {
	case 0:
		return func(func(Entry, error) bool) {}
	case 1:
		return streams[0]
	}
	return mergePair(Merge(streams[:len(streams)/2]...), Merge(streams[len(streams)/2:]...))
}

func mergePair(first, second Stream) Stream {
	return func(yield func(Entry, error) bool) {
		pullSecond, stop := iter.Pull2(second)
		defer stop()
		other, otherErr, hasOther := pullSecond()
		for entry, err := range first {
			for ; err == nil && otherErr == nil && hasOther && other.Key <= entry.Key; other, otherErr, hasOther = pullSecond() {
				if other.Key == entry.Key {
					entry.Versions = mergeVersions(entry.Versions, other.Versions)
				} else if !yield(other, nil) {
					return
				}
			}
			if err = cmp.Or(err, otherErr); !yield(entry, err) || err != nil {
				return
			}
		}
		for hasOther && yield(other, otherErr) && otherErr == nil {
			other, otherErr, hasOther = pullSecond()
		}
	}
}

// mergeVersions adds up the copies of equal versions. Drives that disagree about the null version leave one
// element for each form of it. Versions with equal times keep the order of the longer list.
func mergeVersions(first, second []Version) []Version {
	type identity struct {
		id       string
		modTime  time.Time
		isMarker bool
	}
	if len(second) > len(first) {
		first, second = second, first
	}
	merged, indexes := make([]Version, 0, len(first)), make(map[identity]int, len(first))
	for _, version := range slices.Concat(first, second) {
		id := identity{version.ID, version.ModTime.UTC(), version.IsMarker}
		if index, exists := indexes[id]; exists {
			merged[index].CopyCount += version.CopyCount
		} else {
			indexes[id], merged = len(merged), append(merged, version)
		}
	}
	SortVersions(merged)
	return merged
}

// SortVersions puts the versions of a manifest newest first, as MinIO does. Equal times keep their order.
func SortVersions(versions []Version) {
	slices.SortStableFunc(versions, func(a, b Version) int { return b.ModTime.Compare(a.ModTime) })
}

// checkOrder returns an error unless key may follow previousKey in a Stream.
func checkOrder(previousKey, key string) error {
	if key <= previousKey {
		return fmt.Errorf("key %q does not sort after key %q", key, previousKey)
	}
	return nil
}
