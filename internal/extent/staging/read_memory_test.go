package staging

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// measureLiveHeap collects twice, which empties the buffer pools.
func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestWaitingReadsHoldNoPieces(t *testing.T) {
	const pieceBytes, waitingCount = 1 << 20, 128
	synctest.Test(t, func(t *testing.T) {
		j := openTestJournal(t, drivetest.NewFS())
		require.NoError(t, j.appendPieces(newCopy(1, 0, make([]byte, pieceBytes))))
		require.True(t, j.clientReads.TryAcquire(maxConcurrentReads)) // as by earlier reads of a busy SSD
		heapBefore := measureLiveHeap()
		var readers sync.WaitGroup
		for range waitingCount {
			readers.Go(func() {
				_, err := j.ReadPieces(t.Context(), 1, 0, 4096, true, 0)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		heldBytes := measureLiveHeap() - heapBefore
		j.clientReads.Release(maxConcurrentReads)
		readers.Wait()
		require.Less(t, heldBytes, int64(waitingCount*pieceBytes/4))
	})
}
