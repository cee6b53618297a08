package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
)

// These tests deliver single steps of a batch late, as a paused worker does.

func TestLateImportDoesNotReviveADeletedVersion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		version := f.putVersion("key", "")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		fence, entries := f.readEntries(1, version)
		f.finishWalk(1)
		f.deleteVersion(version)
		_, err := f.client.Import(t.Context(), fence, entries)
		require.ErrorIs(t, err, catalog.ErrFenced)
		f.requireDeleted(version)
	})
}

func TestLateRemoveIsRefusedAfterAStopOrAReversal(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"stop":     func(f *fixture) { f.SetRun(0) },
		"reversal": func(f *fixture) { f.HandOff(catalogtest.GetAllSlots(), 1) },
		"second seal": func(f *fixture) {
			f.HandOff(catalogtest.GetAllSlots(), 1)
			f.HandOff(catalogtest.GetAllSlots(), 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				version := f.putVersion("key", "")
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				fence, entries := f.readEntries(1, version)
				receipts, err := f.client.Import(t.Context(), fence, entries)
				require.NoError(t, err)
				change(f)
				require.ErrorIs(t, f.client.Remove(t.Context(), fence, entries, receipts), catalog.ErrFenced)
				require.EqualValues(t, 1, f.getSummary(1).Stored.Versions)
			})
		})
	}
}

func TestRemoveNeedsAReceiptForEachRecordOfItsSpan(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		withBody := f.putVersion("key", "body")
		f.putVersion("key", "")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		fence, entries := f.readEntries(1, withBody)
		receipts, err := f.client.Import(t.Context(), fence, []catalog.WalkEntry{
			entries[0], {Key: entries[1].Key, Value: entries[1].Value.WithoutLocation()}, entries[2],
		})
		require.NoError(t, err)
		require.ErrorContains(t, receipts[1].CheckCovers(&entries[1]), "no body")

		err = f.client.Remove(t.Context(), fence, []catalog.WalkEntry{entries[0], entries[2]},
			[]catalog.Receipt{receipts[0], receipts[2]})
		require.ErrorIs(t, err, catalog.ErrSpanChanged)
		require.NoError(t, f.client.Remove(t.Context(), fence, entries, receipts))
		require.ErrorIs(t, f.client.Remove(t.Context(), fence, entries, receipts), catalog.ErrSpanChanged)
		require.EqualValues(t, 2, f.getSummary(1).Walk.Moved.Versions)
		require.ErrorIs(t, f.WaitForLeader(1).Set.ReleaseSlots(t.Context(), fence), catalog.ErrFenced)
		f.requireStoredIn(1, withBody)
	})
}
