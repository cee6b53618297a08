package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

func TestRecycledRequestHasOnlyItsOwnEntries(t *testing.T) {
	fence, entries := getPartitionFence(importFence), generateEntries(300)
	for _, expected := range [][]catalog.WalkEntry{entries[:100], entries[100:103], entries, entries[7:8]} {
		request, err := catalog.DecompressWalkRequest(catalog.CompressWalkRequest(fence, expected))
		require.NoError(t, err)
		require.Equal(t, catalog.DecompressedRequest{Fence: fence, Entries: expected, Encoded: catalog.EncodeWalkRequest(fence, expected)}, *request)
		request.Release()
	}
}

func TestApplierKeepsNoMemoryOfACompressedImport(t *testing.T) {
	s := newStoreAtFormat5(t)
	event, _ := newEventEntry("event", 0)
	// Only a record of the slot's own epoch is remembered.
	event.Key = record.AppendKeySequence(event.Key.Prefix(), record.Sequence{Epoch: s.GetSlotState(0).Epoch, Position: 1})
	payload := catalog.CompressWalkRequest(importFence, []catalog.WalkEntry{event})
	require.NoError(t, s.applyCurrent(catalog.OpImportCompressedRecords, payload).err)
	require.Equal(t, event.Value, s.applier.outbox.recent[string(event.Key)])
}
