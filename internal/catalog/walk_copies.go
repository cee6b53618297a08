package catalog

import (
	"cmp"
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
	// Location has the concatenation of Runs.
	Location record.Location
	// Runs is the result of EncodeRuns for the source's ranges, each of which consists of whole bodies.
	Runs []byte
}

// EncodeRuns encodes ranges that are sorted, disjoint and not empty, in about four bytes each.
//
//	run   gap*2 length  |  offset*2+1 extent-delta length      the second form starts each extent
func EncodeRuns(runs record.Location) (encoded []byte) {
	var last record.Range
	for _, run := range runs {
		if run.Extent == last.Extent {
			encoded = codec.AppendUvarint(encoded, 2*(run.Offset-last.End()))
		} else {
			encoded = codec.AppendUvarint(codec.AppendUvarint(encoded, 2*run.Offset+1), run.Extent-last.Extent)
		}
		encoded, last = codec.AppendUvarint(encoded, run.Length), run
	}
	return encoded
}

// ReadRun reads the run that follows last, which is zero before the first.
func ReadRun(r *codec.Reader, last record.Range) record.Range {
	const maxOffset = math.MaxInt64 / 4
	start := r.Size()
	run := record.Range{Extent: last.Extent, Offset: last.End() + start/2}
	if start%2 == 1 {
		run = record.Range{Extent: last.Extent + record.ExtentID(r.Uvarint()), Offset: start / 2}
	}
	if run.Length = r.Size(); start%2 == 1 && run.Extent <= last.Extent || run.Extent == 0 || run.Length == 0 || max(run.Offset, run.Length) > maxOffset {
		r.Failf("run %+v cannot follow run %+v", run, last)
	}
	return run
}

// AppendTo appends the encoding of c.
func (c *SavedCopy) AppendTo(dst []byte) []byte {
	return codec.AppendBytes(record.AppendLocation(codec.AppendUint16(dst, uint16(c.Slot)), c.Location), c.Runs)
}

// ReadSavedCopy reads what AppendTo wrote, and checks that the runs have the size of the location.
func ReadSavedCopy(r *codec.Reader) SavedCopy {
	saved := SavedCopy{Slot: clustermap.Slot(r.Uint16()), Location: record.ReadLocation(r), Runs: r.Bytes()}
	isValid := len(saved.Location) > 0 && len(saved.Location) <= MaxCopyRanges
	for _, span := range saved.Location {
		isValid = isValid && span.Length > 0 && max(span.Offset, span.Length) < math.MaxInt64/(2*MaxCopyRanges)
	}
	runs, remainingBytes := codec.NewReader(saved.Runs), saved.Location.Size()
	for run := (record.Range{}); runs.Len() > 0 && runs.Err() == nil && remainingBytes >= 0; remainingBytes -= run.Length {
		run = ReadRun(runs, run)
	}
	if err := cmp.Or(r.Err(), runs.Err()); err != nil || !isValid || remainingBytes != 0 {
		r.Failf("saved copy at location %v is invalid, or differs from its runs by %d bytes: %v", saved.Location, remainingBytes, err)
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
