package catalog

import (
	"encoding/binary"
	"math"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// The opcodes of saved copies, from format version 5.
const (
	OpSaveCopy Opcode = iota + 44
	OpListCopies
	OpDropCopies
)

// MaxCopyRanges bounds the location of a SavedCopy, which each translation searches.
const MaxCopyRanges = 64

// SavedCopy is many small bodies that were copied to a target before their records. Each has matched the CRC of its
// upload, and every shard was read back. While the target stores it, it references its extents as a record does,
// so they are repaired and not dropped. No reader sees it.
type SavedCopy struct {
	// Slot is that of one of the bodies. The copy lives as long as the run, and as the slot lists the source.
	Slot clustermap.Slot
	// Location has the concatenation of the bodies.
	Location record.Location
	// Bodies has the results of AppendCopiedBody, in about four bytes each. The bodies are sorted and disjoint.
	Bodies []byte
}

// CopiedBody is a range of the source that held a whole body, and 16 bits of that body's CRC. A record's location has no
// digest, so only both together show that a record is the one whose body was checked.
type CopiedBody struct {
	record.Range
	Fingerprint uint16
}

// NewCopiedBody describes the body at span whose CRC is bodyCRC.
func NewCopiedBody(span record.Range, bodyCRC uint64) CopiedBody {
	return CopiedBody{span, uint16(bodyCRC)}
}

// AppendCopiedBody appends a body that follows last, which is zero before the first.
//
//	length*2 fingerprint(2)  |  length*2+1 extent-delta gap fingerprint(2)      in a new extent, the gap is the offset
func AppendCopiedBody(dst []byte, last record.Range, body CopiedBody) []byte {
	if body.Extent != last.Extent {
		last.Offset, last.Length = 0, 0
	}
	if body.Extent == last.Extent && body.Offset == last.End() {
		return codec.AppendUint16(codec.AppendUvarint(dst, 2*body.Length), body.Fingerprint)
	}
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, 2*body.Length+1), body.Extent-last.Extent)
	return codec.AppendUint16(codec.AppendUvarint(dst, body.Offset-last.End()), body.Fingerprint)
}

// DecodeCopiedBody reads what AppendCopiedBody wrote at the start of data, and returns its size, or zero if it is invalid.
// It needs no codec.Reader, because a move decodes about 30 bodies to translate one.
func DecodeCopiedBody(data []byte, last record.Range) (body CopiedBody, size int) {
	const maxOffset = math.MaxInt64 / 4
	head, size := binary.Uvarint(data)
	body.Range = record.Range{Extent: last.Extent, Offset: last.End(), Length: int64(head / 2)}
	if head%2 == 1 {
		extentDelta, deltaSize := binary.Uvarint(data[size:])
		gap, gapSize := binary.Uvarint(data[size+max(deltaSize, 0):])
		if deltaSize <= 0 || gapSize <= 0 {
			return body, 0
		} else if extentDelta > 0 {
			body.Extent, body.Offset = last.Extent+record.ExtentID(extentDelta), 0
		}
		body.Offset, size = body.Offset+int64(min(gap, maxOffset)), size+deltaSize+gapSize
	}
	if body.Length == 0 || len(data) < size+2 || body.Extent < max(last.Extent, 1) || max(body.Offset, body.Length) >= maxOffset {
		return body, 0
	}
	body.Fingerprint = binary.BigEndian.Uint16(data[size:])
	return body, size + 2
}

// AppendTo appends the encoding of c.
func (c *SavedCopy) AppendTo(dst []byte) []byte {
	return codec.AppendBytes(record.AppendLocation(codec.AppendUint16(dst, uint16(c.Slot)), c.Location), c.Bodies)
}

// ReadSavedCopy reads what AppendTo wrote, and checks that the bodies have the size of the location.
func ReadSavedCopy(r *codec.Reader) SavedCopy {
	saved := SavedCopy{Slot: clustermap.Slot(r.Uint16()), Location: record.ReadLocation(r), Bodies: r.Bytes()}
	isValid := len(saved.Location) > 0 && len(saved.Location) <= MaxCopyRanges
	for _, span := range saved.Location {
		isValid = isValid && span.Length > 0 && max(span.Offset, span.Length) < math.MaxInt64/(2*MaxCopyRanges)
	}
	remainingBytes := saved.Location.Size()
	for data, last := saved.Bodies, (record.Range{}); len(data) > 0 && isValid; {
		body, size := DecodeCopiedBody(data, last)
		data, last, remainingBytes = data[size:], body.Range, remainingBytes-body.Length
		isValid = size > 0 && remainingBytes >= 0
	}
	if !isValid || remainingBytes != 0 {
		r.Failf("saved copy at location %v is invalid, or differs from its bodies by %d bytes", saved.Location, remainingBytes)
	}
	return saved
}

// DecodeSaveCopy reads the payload of OpSaveCopy: a fence and a SavedCopy of one of its slots.
func DecodeSaveCopy(payload []byte) (Fence, SavedCopy, error) {
	r := codec.NewReader(payload)
	fence, saved := ReadFence(r), ReadSavedCopy(r)
	if !fence.Slots.Contains(saved.Slot) {
		r.Failf("slot %d of a saved copy is outside slots %v", saved.Slot, fence.Slots)
	}
	return fence, saved, r.Finish()
}

// ListCopiesQuery is the payload of OpListCopies. Its reply is the next cursor as a byte string,
// which is empty on the last page, and then the copies of the fence's slots and source.
type ListCopiesQuery struct {
	Fence  Fence  `json:"Fence"`
	Cursor []byte `json:"Cursor"`
}
