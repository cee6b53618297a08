package statemachine

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompactionWithoutSpaceLeavesTheStoreRunning(t *testing.T) {
	s := newOwnerStore(t)
	for range 2 { // one table would be moved, not rewritten
		for index := range 100 {
			s.applyAll(s.encodePut(fmt.Sprint(index)))
		}
		_, err := s.flushMemTables()
		require.NoError(t, err)
	}
	usage, err := s.fs.GetUsage()
	require.NoError(t, err)
	s.fs.SetCapacity(usage.TotalBytes - usage.AvailableBytes + 1000)
	require.ErrorIs(t, s.ReclaimSpace(t.Context()), syscall.ENOSPC)
	require.NoError(t, s.Err())

	s.fs.SetCapacity(usage.TotalBytes)
	require.NoError(t, s.ReclaimSpace(t.Context()))
	require.Equal(t, 200, s.restart().requireCountersMatchRecords())
}
