package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// The walk follows the map, so it may remove from a slot before the set's log says that the slot is no longer kept.
func TestAccountBalancesWhileASlotIsKeptAndThenWalked(t *testing.T) {
	a, b := newEntry("a", 0, nil), newEntry("b", 0, nil)
	s := newStoreInRun(t, a, b)
	requireAccount := func(sealedCount, movedCount int64) {
		t.Helper()
		report, err := s.ReadWalkReport()
		require.NoError(t, err)
		require.Equal(t, []int64{sealedCount, movedCount, sealedCount - movedCount},
			[]int64{report.Sealed.Versions, report.Moved.Versions, report.Remaining.Versions})
		require.Equal(t, report.SourceDigest, report.TargetDigest)
	}
	s.sealSlotZero()
	requireAccount(2, 0)
	keep := catalog.EpochCommand{Epoch: 3, Run: 1, DivertedSlots: []clustermap.SlotRange{{}}}
	require.NoError(t, s.applyJSON(catalog.OpApplyEpoch, keep).err)
	requireAccount(0, 0)
	require.NoError(t, s.applyPayload(catalog.OpRemove, encodeRemove(removeFence, "", a)).err)
	requireAccount(0, 0)
	require.NoError(t, s.applyJSON(catalog.OpApplyEpoch, catalog.EpochCommand{Epoch: 4, Run: 1}).err)
	requireAccount(1, 0)
	require.NoError(t, s.applyPayload(catalog.OpRemove, encodeRemove(removeFence, "", b)).err)
	requireAccount(1, 1)
}
