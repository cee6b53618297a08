package writer

import (
	"cmp"
	"slices"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
)

// writtenRanges records the CRC of each range of a copy at the offset at which it was written. So the CRC of the
// bytes at a new location can be computed without the arithmetic that produced the location, and without reading them.
type writtenRanges struct {
	stream record.Location // all that the writer has stored, which its Verify covers
	ranges []writtenRange  // in the order of stream
}

type writtenRange struct {
	offset, length int64 // in the stream
	crc            uint64
}

// addData follows each write. isNewRange is set for the first bytes of a range.
func (w *writtenRanges) addData(length int, crc uint64, isNewRange bool) {
	if isNewRange {
		var offset int64
		if count := len(w.ranges); count > 0 {
			offset = w.ranges[count-1].offset + w.ranges[count-1].length
		}
		w.ranges = append(w.ranges, writtenRange{offset: offset})
	}
	last := &w.ranges[len(w.ranges)-1]
	last.length, last.crc = last.length+int64(length), crc
}

// findOffset returns the offset of span in the stream, or -1.
func (w *writtenRanges) findOffset(span record.Range) int64 {
	var offset int64
	for _, stored := range w.stream {
		if stored.Extent == span.Extent && stored.Offset <= span.Offset && span.End() <= stored.End() {
			return offset + span.Offset - stored.Offset
		}
		offset += stored.Length
	}
	return -1
}

// computeCRC returns the CRC of the bytes at location, if that consists of whole written ranges.
func (w *writtenRanges) computeCRC(location record.Location) (crc uint64, isWritten bool) {
	for index := 0; index < len(location); {
		start := w.findOffset(location[index])
		end := start + location[index].Length
		for index++; index < len(location) && w.findOffset(location[index]) == end; index++ { // a range may span two extents
			end += location[index].Length
		}
		next, isFound := slices.BinarySearchFunc(w.ranges, start, func(r writtenRange, offset int64) int { return cmp.Compare(r.offset, offset) })
		for ; isFound && start < end && next < len(w.ranges); next++ {
			crc, start = checksum.CombineCRC64(crc, w.ranges[next].crc, w.ranges[next].length), start+w.ranges[next].length
		}
		if !isFound || start != end {
			return 0, false
		}
	}
	return crc, true
}
