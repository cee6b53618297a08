// Package staging stores the bytes that an extent has acknowledged but not yet written as stripes.
//
// A fragment is a span of an extent's logical bytes. It is an immutable fact: whoever stores
// bytes for that extent and offset stores the same ones. A fragment is cut into k data pieces
// and coded into m more, and each of k+m members keeps one piece in its Journal. With k = 1
// the pieces are plain copies. Any members will do, because readers ask all of them, and a fragment
// may be stored again with another k. So a piece that arrives late, twice or from a
// rolled-back disk is harmless, and a slow member costs a retry but no new extent.
//
// The package does no network I/O.
package staging

import (
	"cmp"
	"slices"
	"sort"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// Header identifies a piece.
type Header struct {
	Extent record.ExtentID
	// Offset and Length are those of the whole fragment.
	Offset int64
	Length int
	// DataPieces is k. The pieces from Index k on are parity, or further copies.
	DataPieces, Index uint8
}

// Piece is one member's share of a fragment.
type Piece struct {
	Header
	Data []byte
}

// MaxWireOverheadBytes is the most that AppendPiece adds to a piece's data.
const MaxWireOverheadBytes = 26

// maxFragmentBytes is above the largest fragment of any release.
const maxFragmentBytes = 32 << 20

func (h Header) getDataBytes() int { return (h.Length + int(h.DataPieces) - 1) / int(h.DataPieces) }

func (h Header) isValid() bool {
	return h.Offset >= 0 && h.Length > 0 && h.Length <= maxFragmentBytes &&
		h.DataPieces > 0 && h.DataPieces <= clustermap.MaxSetSize && h.Index < clustermap.MaxSetSize
}

func appendHeader(dst []byte, h Header) []byte {
	dst = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(dst, h.Extent), h.Offset), h.Length)
	return append(dst, h.DataPieces, h.Index)
}

// AppendPiece appends the wire encoding of piece.
func AppendPiece(dst []byte, piece Piece) []byte {
	return append(appendHeader(dst, piece.Header), piece.Data...)
}

// AppendCopy appends the wire encoding of a plain copy of fragment.
func AppendCopy(dst []byte, id record.ExtentID, fragment Fragment) []byte {
	return AppendPiece(
		dst,
		Piece{Header{Extent: id, Offset: fragment.Offset, Length: len(fragment.Data), DataPieces: 1}, fragment.Data},
	)
}

// DecodePieces decodes concatenated results of AppendPiece. The pieces refer to encoded.
func DecodePieces(encoded []byte) (pieces []Piece, err error) {
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 && reader.Err() == nil {
		header := Header{
			record.ExtentID(reader.Uvarint()),
			reader.Size(),
			int(reader.Size()),
			reader.Byte(),
			reader.Byte(),
		}
		if !header.isValid() {
			reader.Failf("piece %+v is invalid", header)
			break
		}
		pieces = append(pieces, Piece{header, reader.Raw(header.getDataBytes())})
	}
	return pieces, reader.Finish()
}

// Fragment is a span of one extent's logical bytes.
type Fragment struct {
	Offset int64
	Data   []byte
}

// GetEnd returns the offset after the fragment.
func (f Fragment) GetEnd() int64 { return f.Offset + int64(len(f.Data)) }

// Fragments is sorted by offset, and has no overlap.
type Fragments []Fragment

func (f Fragments) sortByOffset() {
	slices.SortFunc(f, func(a, b Fragment) int { return cmp.Compare(a.Offset, b.Offset) })
}

// GetEnd returns the offset after the last fragment, which must exist.
func (f Fragments) GetEnd() int64 { return f[len(f)-1].GetEnd() }

// SkipBelow returns the fragments that end above offset.
func (f Fragments) SkipBelow(offset int64) Fragments {
	return f[sort.Search(len(f), func(index int) bool { return f[index].GetEnd() > offset }):]
}

// VisitSpan passes the bytes from start to end to visit, in order. It stops at a gap, and reports whether there is
// none.
func (f Fragments) VisitSpan(start, end int64, visit func(data []byte)) bool {
	for f = f.SkipBelow(start); start < end; f = f[1:] {
		if len(f) == 0 || f[0].Offset > start {
			return false
		}
		data := f[0].Data[start-f[0].Offset : min(end, f[0].GetEnd())-f[0].Offset]
		visit(data)
		start += int64(len(data))
	}
	return true
}

// Covers reports whether the fragments have every byte from start to end.
func (f Fragments) Covers(start, end int64) bool { return f.VisitSpan(start, end, func([]byte) {}) }

// ReadAt fills dst with the bytes at offset, if the fragments have them all, and reports whether they do.
func (f Fragments) ReadAt(dst []byte, offset int64) bool {
	end := offset + int64(len(dst))
	return f.Covers(offset, end) && f.VisitSpan(offset, end, func(data []byte) { dst = dst[copy(dst, data):] })
}

// ReadSuffix fills the end of dst from the first fragment on, if it can, and returns the part of dst that is left.
func (f Fragments) ReadSuffix(dst []byte, offset int64) []byte {
	if len(f) == 0 {
		return dst
	}
	skipped := min(max(f[0].Offset-offset, 0), int64(len(dst)))
	if !f.ReadAt(dst[skipped:], offset+skipped) {
		return dst
	}
	return dst[:skipped]
}
