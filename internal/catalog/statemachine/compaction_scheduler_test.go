package statemachine

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/reserve"
)

// runAfterRemoval runs test on a source that has flushed the deletions of a removal, for which no compaction has run.
func runAfterRemoval(t *testing.T, test func(t *testing.T, s *testStore)) {
	synctest.Test(t, func(t *testing.T) {
		var entries []catalog.WalkEntry
		for index := range 5000 {
			entries = append(entries, newEntry(fmt.Sprintf("key%04d", index), 0, nil))
		}
		s := newStoreAtFormat5(t, entries...)
		require.NoError(t, s.ReclaimSpace(t.Context()))
		s.sealSlotZero()
		require.NoError(t, s.applyCurrent(catalog.OpRemoveUnread, s.planRemoval(removeFence, entries...)).err)
		countBefore := s.db.Metrics().Compact.Count
		require.NoError(t, s.db.Flush())
		time.Sleep(minOptionalCompactionDelay / 2)
		require.Equal(t, countBefore, s.db.Metrics().Compact.Count)
		test(t, s)
	})
}

func TestDeletionsOfAWalkAreCompactedAfterADelay(t *testing.T) {
	runAfterRemoval(t, func(t *testing.T, s *testStore) {
		time.Sleep(maxOptionalCompactionDelay)
		require.Positive(t, s.db.Metrics().Compact.TombstoneDensityCount)
		require.Zero(t, s.db.Metrics().Levels[0].TablesCount)
	})
}

func TestCompactionIsDeferredOnlyAtTheNormalSpaceLevel(t *testing.T) {
	for level := reserve.LevelNormal; level <= reserve.LevelExhausted; level++ {
		t.Run(fmt.Sprint(level), func(t *testing.T) {
			runAfterRemoval(t, func(t *testing.T, s *testStore) {
				s.spaceLevel.Store(uint32(level))
				time.Sleep(2 * grantInterval)
				require.Equal(t, level == reserve.LevelNormal, s.db.Metrics().Compact.TombstoneDensityCount == 0)
			})
		})
	}
}

func TestDeferredCompactionDelaysNoOther(t *testing.T) {
	t.Run("too many sublevels", func(t *testing.T) {
		runAfterRemoval(t, func(t *testing.T, s *testStore) {
			for range s.options.L0CompactionThreshold {
				s.applyCurrent(catalog.OpRaiseFormat, []byte{byte(s.GetFormatVersion())})
				require.NoError(t, s.db.Flush())
			}
			time.Sleep(2 * grantInterval)
			require.Less(t, int(s.db.Metrics().Levels[0].Sublevels), s.options.L0CompactionThreshold/2)
		})
	})
	t.Run("lack of space", func(t *testing.T) {
		runAfterRemoval(t, func(t *testing.T, s *testStore) {
			startTime := time.Now()
			s.isReclaiming.Store(true) // as between two ranges of ReclaimSpace
			require.NoError(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			require.Less(t, time.Since(startTime), 2*grantInterval)
			require.Zero(t, s.db.Metrics().Levels[0].TablesCount)
		})
	})
}

// flushSublevel adds a table that overlaps all earlier ones, and returns the number of sublevels once compactions have had time to run.
func (s *testStore) flushSublevel(isImport bool) int {
	if isImport {
		require.NoError(s.t, s.importEntries(importFence, newEntry("key", 0, nil)))
	} else {
		s.applyCurrent(catalog.OpRaiseFormat, []byte{byte(s.GetFormatVersion())})
	}
	_, err := s.flushMemTables() // which counts as a full memtable
	require.NoError(s.t, err)
	time.Sleep(2 * minCompactionIdleTime)
	return int(s.db.Metrics().Levels[0].Sublevels)
}

func newStoreOnLargeFilesystem(t *testing.T) *testStore {
	s := newStoreAtFormat5(t)
	require.EqualValues(t, baseLevelBytes, s.options.LBaseMaxBytes)
	require.NoError(t, s.ReclaimSpace(t.Context()))
	time.Sleep(maxOptionalCompactionDelay)
	return s
}

func TestImportsDeferCompactionsByAFewFlushes(t *testing.T) {
	for isImport, expectedMax := range map[bool]int{false: 5, true: 10} {
		synctest.Test(t, func(t *testing.T) {
			s := newStoreOnLargeFilesystem(t)
			for range 3 {
				var sublevelCounts []int
				for range expectedMax + 1 {
					sublevelCounts = append(sublevelCounts, s.flushSublevel(isImport))
				}
				require.Equal(t, expectedMax, slices.Max(sublevelCounts), "imports: %v; sublevels: %v", isImport, sublevelCounts)
			}
		})
	}
}

func TestDeferralForImportsEnds(t *testing.T) {
	for name, end := range map[string]func(s *testStore){
		"after the last import": func(*testStore) { time.Sleep(maxOptionalCompactionDelay / importDelayDivisor) },
		"on low space":          func(s *testStore) { s.spaceLevel.Store(uint32(reserve.LevelNormal + 1)) },
		"for a reclamation":     func(s *testStore) { s.isReclaiming.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStoreOnLargeFilesystem(t)
				for sublevelCount := 1; sublevelCount <= 7; sublevelCount++ {
					require.Equal(t, sublevelCount, s.flushSublevel(true))
				}
				end(s)
				time.Sleep(2 * grantInterval)
				require.Zero(t, s.db.Metrics().Levels[0].Sublevels)
			})
		})
	}
}
