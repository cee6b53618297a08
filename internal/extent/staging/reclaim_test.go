package staging

import (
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
