package staging

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/rpc"
)

// refuseConflicts fails the appends that contradict a stored piece, and returns the others. Only a
// catalog that has lost entries and assigned an extent ID again can cause one.
func (j *Journal) refuseConflicts(queue []queuedAppend) []queuedAppend {
	return slices.DeleteFunc(queue, func(queued queuedAppend) bool {
		for _, piece := range queued.pieces {
			if err := j.checkConflict(piece); err != nil {
				queued.done(err)
				return true
			}
		}
		return false
	})
}

// checkConflict reads from the disk only for a piece that repeats a stored header. A damaged piece may be replaced.
func (j *Journal) checkConflict(piece Piece) (err error) {
	for _, stored := range j.index.findReferences(piece.Extent, piece.Offset, piece.Offset+int64(piece.Length), false) {
		isConflict := stored.offset != piece.Offset || int(stored.length) != piece.Length
		if stored.getHeader(piece.Extent) == piece.Header {
			if isConflict, err = j.hasOtherData(piece); err != nil {
				return err
			}
		}
		if isConflict {
			return fmt.Errorf("extent %d already has other bytes at offset %d", piece.Extent, stored.offset)
		}
	}
	return nil
}

func (j *Journal) hasOtherData(piece Piece) (bool, error) {
	encoded, err := j.ReadPieces(context.Background(), piece.Extent, piece.Offset, piece.Offset+1, false, 0)
	if err != nil {
		return false, err
	}
	defer rpc.ReleaseBuffer(encoded)
	stored, err := DecodePieces(encoded)
	return slices.ContainsFunc(stored, func(other Piece) bool {
		return other.Header == piece.Header && !bytes.Equal(other.Data, piece.Data)
	}), err
}
