package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/record"
)

func TestDeletionQueueIsBoundedAndEndsNoDeferralEarly(t *testing.T) {
	var queue DeletionQueue
	getNotBefore := func(id record.ExtentID) int64 { return int64(id) + int64(id%3)*10 } // from clocks that differ
	const lastID = 3 * maxDeferredDeletions
	for id := record.ExtentID(1); id <= lastID; id++ {
		previous := queue
		queue = queue.Push(DeferredDeletion{
			NotBefore: getNotBefore(id), Extents: []record.ExtentID{id}, Ranges: []ExtentIDRange{{First: 1000 + id, Last: 1000 + id}},
		})
		require.False(t, previous.Contains(id))
	}
	require.Len(t, queue, maxDeferredDeletions)
	for id := record.ExtentID(1); id <= lastID; id++ {
		_, remaining := queue.SplitAt(getNotBefore(id) - 1)
		require.True(t, remaining.Contains(id) && remaining.Contains(1000+id), "extent %d", id)
	}
	due, remaining := queue.SplitAt(lastID + 20)
	require.Equal(t, queue, due)
	require.Nil(t, remaining)
}
