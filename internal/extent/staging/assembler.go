package staging

import (
	"math/bits"
	"slices"
)

// Assembler decodes the fragments of one extent from the pieces that members return.
type Assembler struct {
	// ParityPieces is m, which is the same for every coded fragment of a set.
	ParityPieces int

	fragments Fragments
	codings   map[codingKey]*coding
	lengths   map[int64]int // of the decoded fragments, by offset
}

// codingKey names one way in which a fragment was stored. Pieces of different ones never decode together.
type codingKey struct {
	offset     int64
	length     int
	dataPieces int
}

type coding struct {
	pieces [][]byte // by index; nil for plain copies
	count  int      // of the non-nil pieces
	// journals is a bit set of members that each have a different piece, or each a copy.
	journals uint64
}

// NoMember is the member of pieces that help to decode, and protect nothing. It has no bit in a set of journals.
const NoMember = 64

// AddPieces takes the pieces that member holds, and keeps referring to their data.
func (a *Assembler) AddPieces(member int, pieces []Piece) {
	if a.codings == nil && len(pieces) > 0 {
		a.codings, a.lengths = make(map[codingKey]*coding, len(pieces)), make(map[int64]int, len(pieces))
	}
	previousCount := len(a.fragments)
	for _, piece := range pieces {
		key := codingKey{piece.Offset, piece.Length, int(piece.DataPieces)}
		stored := a.codings[key]
		if stored == nil {
			stored = &coding{}
			a.codings[key] = stored
		}
		if a.addPiece(stored, member, piece) && a.lengths[key.offset] == 0 {
			a.decodeFragment(key, stored, piece.Data)
		}
	}
	if len(a.fragments) > previousCount {
		a.fragments.sortByOffset()
	}
}

// addPiece reports whether the coding now has enough pieces.
func (a *Assembler) addPiece(stored *coding, member int, piece Piece) bool {
	if piece.DataPieces == 1 {
		stored.journals |= 1 << member
		return true
	}
	if stored.pieces == nil {
		stored.pieces = make([][]byte, int(piece.DataPieces)+a.ParityPieces)
	}
	if int(piece.Index) < len(stored.pieces) && stored.pieces[piece.Index] == nil {
		stored.pieces[piece.Index], stored.count, stored.journals = piece.Data, stored.count+1, stored.journals|1<<member
	}
	return stored.count >= int(piece.DataPieces)
}

// decodeFragment adds each data piece as a fragment of its own, which saves a copy.
func (a *Assembler) decodeFragment(key codingKey, stored *coding, plainCopy []byte) {
	pieces := [][]byte{plainCopy}
	if key.dataPieces > 1 {
		pieces = append([][]byte(nil), stored.pieces...)
		code, err := GetCode(key.dataPieces, a.ParityPieces)
		if err != nil || code.ReconstructData(pieces) != nil {
			return // The reader then reports the span as missing.
		}
	}
	a.lengths[key.offset] = key.length
	a.fragments = key.appendDataPieces(a.fragments, pieces)
}

// appendDataPieces appends the data pieces that are not nil, without their padding.
func (k codingKey) appendDataPieces(dst Fragments, pieces [][]byte) Fragments {
	for index, data := range pieces[:k.dataPieces] {
		if position := index * len(data); data != nil && position < k.length {
			dst = append(dst, Fragment{k.offset + int64(position), data[:min(len(data), k.length-position)]})
		}
	}
	return dst
}

// GetReadable returns GetFragments and the data pieces of the other fragments, so a short range needs few pieces.
func (a *Assembler) GetReadable() Fragments {
	if len(a.lengths) == len(a.codings) {
		return a.fragments
	}
	readable := slices.Clone(a.fragments)
	for key, stored := range a.codings {
		if a.lengths[key.offset] == 0 {
			readable = key.appendDataPieces(readable, stored.pieces)
		}
	}
	readable.sortByOffset()
	// The pieces of two codings of one fragment overlap.
	trimmed, end := readable[:0], int64(0)
	for _, fragment := range readable {
		if start := max(fragment.Offset, end); start < fragment.GetEnd() {
			trimmed, end = append(trimmed, Fragment{start, fragment.Data[start-fragment.Offset:]}), fragment.GetEnd()
		}
	}
	return trimmed
}

// GetFragments returns what has been decoded so far.
func (a *Assembler) GetFragments() Fragments { return a.fragments }

// ListUnderprotected returns the decoded fragments that would not survive the
// loss of ParityPieces of the members whose pieces were added.
func (a *Assembler) ListUnderprotected() (fragments Fragments) {
	isProtected := map[int64]bool{}
	for key, stored := range a.codings {
		if bits.OnesCount64(stored.journals) >= key.dataPieces+a.ParityPieces {
			isProtected[key.offset] = true
		}
	}
	for offset, length := range a.lengths {
		if !isProtected[offset] {
			fragment := Fragment{offset, make([]byte, length)}
			a.fragments.ReadAt(fragment.Data, offset)
			fragments = append(fragments, fragment)
		}
	}
	fragments.sortByOffset()
	return fragments
}
