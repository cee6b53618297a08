package catalogserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// A stop can separate the two steps of a release, and the next run's unit can be wider than the released one.
func TestImportIgnoresHalfReleasedSlotsThatItHasNoEntryFor(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.SetRun(1)
		var entries []catalog.WalkEntry
		source := f.WaitForLeader(1).Set
		require.NoError(
			t,
			source.ScanRecords(catalogtest.GetAllSlots(), nil, func(key record.Key, value record.Value) bool {
				entries = append(entries, catalog.WalkEntry{Key: append(record.Key(nil), key...), Value: value.Clone()})
				return true
			}),
		)
		slot := entries[0].Value.Slot()
		newFence := func(first, last clustermap.Slot) catalog.Fence {
			sealed := clustermap.Source{Set: 1, SealEpoch: f.View.GetMap().GetAssignment(slot).Epoch}
			return catalog.Fence{
				Run: 1, Source: sealed, Target: 2, Slots: clustermap.SlotRange{First: first, Last: last},
			}
		}
		require.NoError(t, f.client.DropSource(t.Context(), newFence(slot^1, slot^1)))
		_, err := f.client.Import(t.Context(), newFence(slot&^1, slot|1), entries)
		require.NoError(t, err)

		require.NoError(t, f.client.DropSource(t.Context(), newFence(slot, slot)))
		_, err = f.client.Import(t.Context(), newFence(slot&^3, slot|3), entries)
		require.ErrorIs(t, err, catalog.ErrFenced)
	})
}
