package statemachine

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/reserve"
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

// A filesystem that allocates at writeback reports a lack of space from a sync.
func TestSyncWithoutSpaceFailsTheStoreUnlessACompactionWrites(t *testing.T) {
	for _, syncFile := range []func(vfs.File) error{vfs.File.Sync, vfs.File.SyncData, func(file vfs.File) error {
		_, err := file.SyncTo(1)
		return err
	}} {
		for _, category := range []vfs.DiskWriteCategory{reserve.CompactionCategory, "pebble-memtable-flush"} {
			s := newOwnerStore(t)
			file, err := failStopFS{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate {
					return nil
				}
				return syscall.ENOSPC
			})), s.Store}.Create("table", category)
			require.NoError(t, err)
			reported, hidden := syncFile(file), s.Err()
			if category != reserve.CompactionCategory {
				reported, hidden = hidden, reported
			}
			require.ErrorIs(t, reported, syscall.ENOSPC, category)
			require.NoError(t, hidden, category)
		}
	}
}
