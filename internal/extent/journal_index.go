package extent

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/record"
)

// endOfExtent is above every logical offset.
const endOfExtent = 1<<62 - 1

// journalSegment is one use of a segment file.
type journalSegment struct {
	path      string
	salt      uint64
	size      int64
	liveBytes atomic.Int64
}

// tailReference locates a fragment in the journal.
type tailReference struct {
	offset   int64 // logical
	length   int64
	segment  *journalSegment
	position int64
}

// journalIndex lists the fragments that have not been released. Their data stays on disk.
type journalIndex struct {
	mutex sync.Mutex
	tails map[record.ExtentID][]tailReference // sorted by offset, not overlapping
}

func findReference(references []tailReference, offset int64) (int, bool) {
	return slices.BinarySearchFunc(references, offset, func(r tailReference, offset int64) int { return cmp.Compare(r.offset, offset) })
}

// countReferencesBelow returns how many references end at or below offset.
func countReferencesBelow(references []tailReference, offset int64) int {
	return sort.Search(len(references), func(i int) bool { return references[i].offset+references[i].length > offset })
}

// addEntries indexes entries whose positions are relative to base. A later copy of a fragment replaces an earlier one.
func (x *journalIndex) addEntries(entries []journalEntry, segment *journalSegment, base int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, entry := range entries {
		added := tailReference{entry.offset, int64(len(entry.data)), segment, base + entry.position}
		segment.liveBytes.Add(added.length + entryOverheadBytes)
		references := x.tails[entry.extent]
		if index, exists := findReference(references, entry.offset); exists {
			references[index].release()
			references[index] = added
		} else {
			x.tails[entry.extent] = slices.Insert(references, index, added)
		}
	}
}

func (r tailReference) release() { r.segment.liveBytes.Add(-r.length - entryOverheadBytes) }

// releaseTail forgets the fragments of an extent that end at or below end.
func (x *journalIndex) releaseTail(id record.ExtentID, end int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.removeReferences(id, func(r tailReference) bool { return r.offset+r.length <= end })
}

// releaseSegment forgets the fragments that are still in segment.
func (x *journalIndex) releaseSegment(segment *journalSegment) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for id := range x.tails {
		x.removeReferences(id, func(r tailReference) bool { return r.segment == segment })
	}
}

func (x *journalIndex) removeReferences(id record.ExtentID, matches func(tailReference) bool) {
	x.tails[id] = slices.DeleteFunc(x.tails[id], func(r tailReference) bool {
		if !matches(r) {
			return false
		}
		r.release()
		return true
	})
	if len(x.tails[id]) == 0 {
		delete(x.tails, id)
	}
}

func (x *journalIndex) isReleased(entry journalEntry) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	_, exists := findReference(x.tails[entry.extent], entry.offset)
	return !exists
}

// findReferences returns the references that overlap a logical span.
func (x *journalIndex) findReferences(id record.ExtentID, start, end int64) []tailReference {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	references := x.tails[id]
	references = references[countReferencesBelow(references, start):]
	count, _ := findReference(references, end)
	return slices.Clone(references[:count])
}

// getTailStart returns the offset of an extent's first fragment, or endOfExtent.
func (x *journalIndex) getTailStart(id record.ExtentID) int64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if references := x.tails[id]; len(references) > 0 {
		return references[0].offset
	}
	return endOfExtent
}

func (x *journalIndex) listExtents() []record.ExtentID {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.Collect(maps.Keys(x.tails))
}
