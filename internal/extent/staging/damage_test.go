package staging

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// writeBatches returns a synced disk with one segment, which has one block for each of pieces.
func writeBatches(t *testing.T, count int64) (disk *drivetest.FS, path string, pieces []Piece) {
	j := openTestJournal(t, drivetest.NewFS())
	for index := range count {
		pieces = append(pieces, newCopy(1, index*100, bytes.Repeat([]byte{byte(index)}, 100)))
		require.NoError(t, j.appendPieces(pieces[index]))
	}
	j.disk.SyncAll()
	return j.disk.CrashClone(nil), j.disk.ListFiles(testDirectory)[0], pieces
}

func TestCorruptBatchHeaderLosesNoPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, path, expected := writeBatches(t, 3)
		for batch := range int64(len(expected)) {
			for offset := range int64(batchHeaderBytes) {
				damaged := disk.CrashClone(nil)
				require.True(t, damaged.FlipBit(path, batch*drive.BlockSize+offset))
				require.Equal(t, expected, openTestJournal(t, damaged).readExtent(1), "batch %d, offset %d", batch, offset)
				require.True(t, damaged.FlipBit(path, batch*drive.BlockSize+(offset+1)%batchHeaderBytes))
				require.Equal(t, expected, openTestJournal(t, damaged).readExtent(1), "batch %d, two bits from offset %d", batch, offset)
			}
		}
	})
}

func TestBadSectorLosesOnlyItsOwnPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, path, pieces := writeBatches(t, 3)
		running := openTestJournal(t, disk)
		disk.FailBlock(path, 0)
		require.Equal(t, pieces[1:], running.readExtent(1))
		require.Equal(t, pieces[1:], openTestJournal(t, disk).readExtent(1))
	})
}

// A power loss can store a later block of a new segment without the first. That block may be a client's body.
func TestBodyIsNotTakenForABatchIfTheFirstBlockWasNeverWritten(t *testing.T) {
	entries, _, err := decodeSegment("1", append(make([]byte, drive.BlockSize), encodeTestBatch(5, []byte("forged"))...))
	require.NoError(t, err)
	require.Empty(t, entries)
}

// A body may be a copy of another journal's segment, or a client may have chosen it to look like one.
func TestBodyIsNotTakenForABatchBehindABadFirstBlock(t *testing.T) {
	for _, salt := range []uint64{5, math.MaxUint64} { // The second is what an unreadable header reads as.
		for _, later := range [][]Piece{nil, {newCopy(3, 0, []byte("later"))}} {
			synctest.Test(t, func(t *testing.T) {
				j := openTestJournal(t, drivetest.NewFS())
				padding := make([]byte, drive.BlockSize-batchHeaderBytes-entryHeaderBytes)
				require.NoError(t, j.appendPieces(newCopy(2, 0, slices.Concat(padding, encodeTestBatch(salt, []byte("forged"))))))
				for _, piece := range later {
					require.NoError(t, j.appendPieces(piece))
				}
				j.disk.SyncAll()
				disk := j.disk.CrashClone(nil)
				disk.FailBlock(disk.ListFiles(testDirectory)[0], 0)
				recovered := openTestJournal(t, disk)
				require.Empty(t, recovered.readExtent(1))
				require.Equal(t, later, recovered.readExtent(3))
			})
		}
	}
}
