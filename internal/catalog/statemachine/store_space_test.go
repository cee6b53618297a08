package statemachine

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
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

func TestSpaceIsReclaimedWithoutRoomForASecondCopy(t *testing.T) {
	const keyCount, batchSize, deleteStride = 8000, 100, 50
	s := newOwnerStore(t)
	s.fs.SetCapacity(32 << 20)
	s = s.restart() // fits the levels to the capacity
	random, keys := rand.NewChaCha8([32]byte{}), make([]string, keyCount)
	for index := range keys {
		keyBytes := make([]byte, 500)
		_, _ = random.Read(keyBytes)
		keys[index] = hex.EncodeToString(keyBytes)
	}
	firstPosition := s.GetPosition() + 1
	for batch := range slices.Chunk(keys, batchSize) {
		var entries [][]byte
		for _, key := range batch {
			entries = append(entries, s.encodePut(key))
		}
		s.applyAll(entries...)
	}
	require.NoError(t, s.ReclaimSpace(t.Context()))
	for index := 0; index < keyCount; index += deleteStride {
		s.applyAll(s.encodeDelete(keys[index], firstPosition+uint64(index)))
	}
	_, err := s.flushMemTables()
	require.NoError(t, err)
	s.db.TestOnlyWaitForCleaning()
	s.fs.SetCapacity(s.db.Metrics().Total().TablesSize * 7 / 4)
	require.NoError(t, s.ReclaimSpace(t.Context()))
	require.Equal(t, keyCount-keyCount/deleteStride, s.requireCountersMatchRecords())
}
