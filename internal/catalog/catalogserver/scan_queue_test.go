package catalogserver

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// With independent decisions, all of 8 sets would admit one listing in 10^8.
func TestOverloadedSetsAdmitTheSameListings(t *testing.T) {
	const setCount, listingCount, scanDuration = 8, 5000, 128 * time.Millisecond
	const capacity = maxRunningScans * int(scanWaitTimeout/scanDuration)
	synctest.Test(t, func(t *testing.T) {
		var queues [setCount]scanQueue
		var admittedCounts [listingCount]atomic.Int32
		var scans sync.WaitGroup
		for set := range queues {
			for _, listing := range rand.Perm(listingCount) {
				scans.Go(func() {
					if queues[set].acquireSlot(t.Context(), computeScanRank(clustermap.NodeID(listing%1000), time.Now())) {
						admittedCounts[listing].Add(1)
						time.Sleep(scanDuration)
						queues[set].releaseSlot()
					}
				})
			}
			synctest.Wait()
			require.Len(t, queues[set].waiters, maxWaitingScans)
		}
		scans.Wait()
		completeCount := 0
		for listing := range admittedCounts {
			if admittedCounts[listing].Load() == setCount {
				completeCount++
			}
		}
		require.Greater(t, completeCount, capacity*3/4)
		for set := range queues {
			require.Zero(t, queues[set].runningCount)
			require.Empty(t, queues[set].waiters)
		}
	})
}
