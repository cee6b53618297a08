package staging

import (
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/record"
)

func TestCompactionKeepsAnIntactPieceBehindACorruptHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, piece := openTestJournal(t, drivetest.NewFS()), newCopy(1, 0, []byte{1})
		require.NoError(t, j.appendPieces(piece, newCopy(2, 0, make([]byte, maxSegmentBytes))))
		for _, saltOffset := range []int64{7, 8} { // One wrong bit would be corrected.
			require.True(t, j.disk.FlipBit(j.disk.ListFiles(testDirectory)[0], saltOffset))
		}
		for index := range int64(60) {
			j.Release(2, EndOfExtent)
			require.NoError(t, j.appendPieces(newCopy(3, index, []byte{1}), newCopy(2, index<<20, make([]byte, 1<<20))))
		}
		synctest.Wait()
		require.Contains(t, j.listDamaged(), record.ExtentID(1), "a restart would not find it")
		require.Equal(t, []Piece{piece}, j.readExtent(1))
	})
}

func TestCompactionWritesARepeatedPieceOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieceBytes, extentCount = 1 << 20, 2 * minCompactedSegments
		const repeatCount = maxSegmentBytes / pieceBytes
		j := &testJournal{test: t, disk: drivetest.NewFS()}
		config, writtenBytes := j.getConfig(), 0
		config.OnCommit = func(byteCount int) { writtenBytes += byteCount }
		config.RunWrite = func(operation func() error) error {
			if writtenBytes > 2*extentCount*maxSegmentBytes {
				return syscall.EIO // Ends a series of compactions that frees nothing.
			}
			return operation()
		}
		var err error
		j.Journal, err = Open(config)
		require.NoError(t, err)
		defer j.Close()
		for id := range record.ExtentID(extentCount) {
			require.NoError(t, j.appendPieces(slices.Repeat([]Piece{newCopy(id+1, 0, make([]byte, pieceBytes))}, repeatCount)...))
			synctest.Wait()
		}
		require.Less(t, writtenBytes, extentCount*(maxSegmentBytes+2*pieceBytes))
		for id := range record.ExtentID(extentCount) {
			require.Len(t, j.readExtent(id+1), 1)
		}
		require.Empty(t, j.listDamaged())
	})
}

func TestCompactionKeepsTheLastCopyOfAPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, piece := openTestJournal(t, drivetest.NewFS()), newCopy(1, 0, []byte{2})
		require.NoError(t, j.appendPieces(newCopy(1, 0, []byte{1}), newCopy(4, 0, []byte{1})))
		j.Release(1, EndOfExtent)
		synctest.Wait()
		require.NoError(t, j.appendPieces(piece))
		firstSegment := j.index.findExact(piece.Header)[0].segment
		for index := range int64(60) {
			require.NoError(t, j.appendPieces(newCopy(3, 100*index, make([]byte, 100)), newCopy(2, index<<20, make([]byte, 1<<20))))
			j.Release(2, EndOfExtent)
		}
		synctest.Wait()
		require.NotSame(t, firstSegment, j.index.findExact(piece.Header)[0].segment)
		require.Equal(t, []Piece{piece}, j.readExtent(1))
	})
}

func TestSegmentThatWasMissingForAWhileIsNotRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, piece := openTestJournal(t, drivetest.NewFS()), newCopy(1, 0, make([]byte, maxSegmentBytes))
		require.NoError(t, j.appendPieces(piece))
		name := j.disk.ListFiles(testDirectory)[0]
		require.NoError(t, j.appendPieces(newCopy(2, 0, []byte{1})))
		require.NoError(t, j.disk.Rename(name, "elsewhere"))
		time.Sleep(2 * presenceCheckInterval)
		require.NoError(t, j.disk.Rename("elsewhere", name))
		j.Release(2, EndOfExtent)
		synctest.Wait()
		j.disk.SyncAll()
		require.Len(t, openTestJournal(t, j.disk.CrashClone(nil)).readExtent(1), 1)
	})
}

func TestRetainedBytesFollowAppendsAndReleases(t *testing.T) {
	const entryBytes = 100 + entryOverheadBytes
	j, data := openTestJournal(t, drivetest.NewFS()), make([]byte, 100)
	require.NoError(t, j.appendPieces(newCopy(1, 0, data), newCopy(2, 0, data)))
	j.Retain(1)
	j.Retain(1)
	require.NoError(t, j.appendPieces(newCopy(1, 100, data)))
	require.EqualValues(t, 2*entryBytes, j.GetRetainedBytes())
	j.Release(1, EndOfExtent)
	require.Equal(t, []int64{0, entryBytes}, []int64{j.GetRetainedBytes(), j.GetLiveBytes()})
}
