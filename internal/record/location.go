package record

import (
	"cmp"

	"github.com/poolstore/poolstore/internal/codec"
)

// End returns the offset after the range.
func (r Range) End() int64 { return r.Offset + r.Length }

// Compare orders ranges by the position at which they start.
func (r Range) Compare(other Range) int {
	if r.Extent != other.Extent {
		return cmp.Compare(r.Extent, other.Extent)
	}
	return cmp.Compare(r.Offset, other.Offset)
}

// AppendJoined appends span to l, or extends the last range of l if span continues it.
func (l Location) AppendJoined(span Range) Location {
	if last := len(l) - 1; last >= 0 && l[last].Extent == span.Extent && l[last].End() == span.Offset {
		l[last].Length += span.Length
		return l
	}
	return append(l, span)
}

// Size returns the total length of the ranges.
func (l Location) Size() (size int64) {
	for _, span := range l {
		size += span.Length
	}
	return size
}

// Slice returns the location of length bytes at offset of the body that l holds.
func (l Location) Slice(offset, length int64) Location { return l.AppendSlice(nil, offset, length) }

// AppendSlice appends the ranges of Slice to dst.
func (l Location) AppendSlice(dst Location, offset, length int64) Location {
	for _, span := range l {
		if length <= 0 {
			break
		}
		if offset >= span.Length {
			offset -= span.Length
			continue
		}
		taken := min(span.Length-offset, length)
		dst = append(dst, Range{span.Extent, span.Offset + offset, taken})
		offset, length = 0, length-taken
	}
	return dst
}

// AppendLocation appends a count-prefixed encoding of location, for messages.
func AppendLocation(dst []byte, location Location) []byte {
	return appendRanges(codec.AppendUvarint(dst, len(location)), location)
}

// ReadLocation reads what AppendLocation wrote.
func ReadLocation(reader *codec.Reader) Location { return ReadRanges(reader, nil) }

// ReadRanges appends the ranges of ReadLocation to dst.
func ReadRanges(reader *codec.Reader, dst Location) Location {
	for range reader.Count() {
		dst = append(dst, readRange(reader))
	}
	return dst
}

func appendRanges(dst []byte, location Location) []byte {
	for _, span := range location {
		dst = codec.AppendUvarint(dst, span.Extent)
		dst = codec.AppendUvarint(dst, span.Offset)
		dst = codec.AppendUvarint(dst, span.Length)
	}
	return dst
}

func readRange(reader *codec.Reader) Range {
	return Range{ExtentID(reader.Uvarint()), reader.Size(), reader.Size()}
}
