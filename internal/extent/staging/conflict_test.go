package staging

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func TestJournalRefusesThePiecesOfAReusedExtentID(t *testing.T) {
	disk, stored := drivetest.NewFS(), newCopy(1, 4, []byte("body"))
	require.NoError(t, openTestJournal(t, disk).appendPieces(stored))
	j := openTestJournal(t, disk.CrashClone(nil))
	for _, piece := range []Piece{
		newCopy(1, 4, []byte("BODY")), newCopy(1, 4, []byte("longer body")), newCopy(1, 2, []byte("body")),
	} {
		require.ErrorContains(t, j.appendPieces(piece), "extent 1 already has other bytes")
	}
	require.NoError(t, j.appendPieces(stored), "a retry")
	require.Equal(t, []Piece{stored}, j.readExtent(1))
	require.NoError(t, j.appendPieces(newCopy(1, 0, []byte("head")), newCopy(1, 8, []byte("tail"))))
}
