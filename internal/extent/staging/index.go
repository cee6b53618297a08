package staging

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/record"
)

// EndOfExtent is above every logical offset.
const EndOfExtent = 1<<62 - 1

// segment is one use of a segment file.
type segment struct {
	segmentFormat
	name      string
	size      int64
	liveBytes atomic.Int64
	// isUnreadable is set when a device error or corruption ends its compaction. It then stays until its pieces are released.
	isUnreadable bool
}

// reference locates a piece in the journal. It takes 32 bytes.
type reference struct {
	segment           *segment
	offset            int64 // logical
	length, position  uint32
	dataPieces, index uint8
}

func newReference(piece entry, stored *segment, base int64) reference {
	return reference{
		stored,
		piece.Offset,
		uint32(piece.Length),
		uint32(base + piece.position),
		piece.DataPieces,
		piece.Index,
	}
}

func (r reference) getEnd() int64 { return r.offset + int64(r.length) }

func (r reference) getHeader(id record.ExtentID) Header {
	return Header{id, r.offset, int(r.length), r.dataPieces, r.index}
}

func (r reference) getEntryBytes() int64 {
	return int64(r.getHeader(0).getDataBytes() + entryOverheadBytes)
}

// index lists the pieces that have not been released. Their data stays on disk.
type index struct {
	liveBytes, retainedBytes atomic.Int64

	mutex sync.Mutex
	// tails is sorted by offset. Two references overlap only if they belong to the same fragment.
	tails map[record.ExtentID][]reference
	// retainTimes has the last call of Journal.Retain for each extent.
	retainTimes map[record.ExtentID]time.Time
	// spanBytes is the result of Journal.SumTailSpans for spanLimit, the limit of its last call. Each staged batch needs it.
	spanBytes, spanLimit int64
}

// measureSpan returns what a tail adds to spanBytes.
func (x *index) measureSpan(references []reference) int64 {
	if len(references) == 0 {
		return 0
	}
	return min(references[len(references)-1].getEnd()-references[0].offset, x.spanLimit)
}

// countBelow returns how many references end at or below offset.
func countBelow(references []reference, offset int64) int {
	return sort.Search(len(references), func(i int) bool { return references[i].getEnd() > offset })
}

// findPiece returns the index of a piece's reference, or where it belongs.
func findPiece(references []reference, header Header) (position int, exists bool) {
	for position = countBelow(references, header.Offset); position < len(references); position++ {
		if references[position].offset != header.Offset {
			break
		}
		if references[position].getHeader(header.Extent) == header {
			return position, true
		}
	}
	return position, false
}

func (x *index) countReference(id record.ExtentID, counted reference, sign int64) {
	counted.segment.liveBytes.Add(sign * counted.getEntryBytes())
	x.liveBytes.Add(sign * counted.getEntryBytes())
	if _, isRetained := x.retainTimes[id]; isRetained {
		x.retainedBytes.Add(sign * counted.getEntryBytes())
	}
}

// addEntries indexes entries whose positions are relative to base. A later copy of a piece replaces an earlier one.
func (x *index) addEntries(entries []entry, stored *segment, base int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, piece := range entries {
		added := newReference(piece, stored, base)
		x.countReference(piece.Extent, added, 1)
		references := x.tails[piece.Extent]
		if position, exists := findPiece(references, piece.Header); exists {
			x.countReference(piece.Extent, references[position], -1)
			references[position] = added
		} else {
			x.spanBytes -= x.measureSpan(references)
			references = slices.Insert(references, position, added)
			x.tails[piece.Extent], x.spanBytes = references, x.spanBytes+x.measureSpan(references)
		}
	}
}

// addRecovered is addEntries for segments in any order. finishRecovery must follow.
func (x *index) addRecovered(entries []entry, stored *segment) {
	for _, piece := range entries {
		x.tails[piece.Extent] = append(x.tails[piece.Extent], newReference(piece, stored, 0))
	}
}

// finishRecovery sorts the references, and drops those that repeat a piece.
func (x *index) finishRecovery() {
	compare := func(a, b reference) int {
		return cmp.Or(
			cmp.Compare(a.offset, b.offset),
			cmp.Compare(a.dataPieces, b.dataPieces),
			cmp.Compare(a.index, b.index),
		)
	}
	for id, references := range x.tails {
		slices.SortFunc(references, compare)
		x.tails[id] = slices.CompactFunc(references, func(a, b reference) bool { return compare(a, b) == 0 })
		for _, recovered := range x.tails[id] {
			x.countReference(id, recovered, 1)
		}
	}
}

// releaseTail forgets the pieces of an extent that end at or below end.
func (x *index) releaseTail(id record.ExtentID, end int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.removeReferences(id, func(r reference) bool { return r.getEnd() <= end })
}

// listSegmentExtents returns the extents that have a piece in a segment.
func (x *index) listSegmentExtents(stored *segment) (ids []record.ExtentID) {
	if stored.liveBytes.Load() == 0 {
		return nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for id, references := range x.tails {
		if slices.ContainsFunc(references, func(r reference) bool { return r.segment == stored }) {
			ids = append(ids, id)
		}
	}
	return ids
}

// releaseSegment forgets the pieces that are still in a segment, and returns their extents.
func (x *index) releaseSegment(released *segment) []record.ExtentID {
	ids := x.listSegmentExtents(released)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, id := range ids {
		x.removeReferences(id, func(r reference) bool { return r.segment == released })
	}
	return ids
}

func (x *index) removeReferences(id record.ExtentID, matches func(reference) bool) {
	x.spanBytes -= x.measureSpan(x.tails[id])
	x.tails[id] = slices.DeleteFunc(x.tails[id], func(r reference) bool {
		if !matches(r) {
			return false
		}
		x.countReference(id, r, -1)
		return true
	})
	x.spanBytes += x.measureSpan(x.tails[id])
	if len(x.tails[id]) == 0 {
		delete(x.tails, id)
	}
}

// isStoredIn reports whether the index locates a piece in the given segment.
func (x *index) isStoredIn(header Header, stored *segment) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	references := x.tails[header.Extent]
	position, exists := findPiece(references, header)
	return exists && references[position].segment == stored
}

// findExact returns the reference of a piece, or none.
func (x *index) findExact(header Header) []reference {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	references := x.tails[header.Extent]
	if position, exists := findPiece(references, header); exists {
		return []reference{references[position]}
	}
	return nil
}

// findReferences returns the references that overlap a logical span.
func (x *index) findReferences(id record.ExtentID, start, end int64, isDataOnly bool) (found []reference) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	references := x.tails[id]
	for _, candidate := range references[countBelow(references, start):] {
		if candidate.offset >= end {
			break
		}
		if !isDataOnly || candidate.index < candidate.dataPieces {
			found = append(found, candidate)
		}
	}
	return found
}

// GetTailStart returns the offset of an extent's first piece, or EndOfExtent.
func (j *Journal) GetTailStart(id record.ExtentID) int64 {
	j.index.mutex.Lock()
	defer j.index.mutex.Unlock()
	if references := j.index.tails[id]; len(references) > 0 {
		return references[0].offset
	}
	return EndOfExtent
}

// ListExtents returns the extents of which the journal holds a piece.
func (j *Journal) ListExtents() []record.ExtentID {
	j.index.mutex.Lock()
	defer j.index.mutex.Unlock()
	return slices.Collect(maps.Keys(j.index.tails))
}

// GetLiveBytes returns the size of the pieces that have not been released.
func (j *Journal) GetLiveBytes() int64 { return j.index.liveBytes.Load() }

// SumTailSpans returns the logical bytes from the first to the last piece of each extent, at most limit for each.
func (j *Journal) SumTailSpans(limit int64) int64 {
	x := &j.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if limit != x.spanLimit {
		x.spanBytes, x.spanLimit = 0, limit
		for _, references := range x.tails {
			x.spanBytes += x.measureSpan(references)
		}
	}
	return x.spanBytes
}
