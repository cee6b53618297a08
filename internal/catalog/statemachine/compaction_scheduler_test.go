package statemachine

import (
	"fmt"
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
