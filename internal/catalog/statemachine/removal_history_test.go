package statemachine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

func (s *testStore) raiseFormat() {
	require.NoError(s.t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion3)}).err)
}

func (s *testStore) removeWithSequence(position uint64, entry catalog.WalkEntry) {
	payload := record.AppendSequence(nil, record.Sequence{Epoch: 3, Position: position})
	command, err := s.EncodeCommand(catalog.OpRemoveWithSequence, append(payload, encodeRemove(removeFence, "", entry)...))
	require.NoError(s.t, err)
	require.NoError(s.t, s.applyAll(command)[0].err)
}

func TestGuardsOfReceiptBounds(t *testing.T) {
	var entries []catalog.WalkEntry
	for index := range maxRecentRemovals + 1 {
		entries = append(entries, newEntry(fmt.Sprintf("%04d", index), 0, nil))
	}
	s := newStoreInRun(t, entries...)
	s.raiseFormat()
	s.sealSlotZero()
	findPosition := func(s *testStore, isRelevant bool) uint64 {
		bounds := s.history.Load().findBounds(func(_, _ []byte) bool { return isRelevant })
		return bounds.FindHighestSequence(removeFence.Slots).Position
	}
	s.removeWithSequence(9, entries[0])
	s.removeWithSequence(5, entries[1])
	require.EqualValues(t, 9, findPosition(s, true), "a late removal does not lower the bound")
	require.Zero(t, findPosition(s, false))
	require.EqualValues(t, 9, findPosition(s.restart(), false), "after a restart, any range may be affected")
	for _, entry := range entries[2:] {
		s.removeWithSequence(10, entry)
	}
	require.EqualValues(t, 9, findPosition(s, false), "so it may by a removal that is no longer recent")
	require.NoError(t, s.applyJSON(catalog.OpRelease, removeFence).err)
	require.Empty(t, s.restart().history.Load().bounds)
}

func TestGuardsOfTheFormatOfReceipts(t *testing.T) {
	s := newStoreInRun(t)
	acquire := catalog.AcquireCommand{Epoch: 4, Handoffs: []catalog.Handoff{{FormatVersion: clustermap.FormatVersion3}}}
	require.ErrorIs(t, s.applyJSON(catalog.OpAcquire, acquire).err, catalog.ErrStaleSettings)

	s.raiseFormat()
	require.NoError(t, s.applyJSON(catalog.OpAcquire, acquire).err)
	sequence, err := s.VisitImported(importFence, nil, nil)
	require.NoError(t, err)
	require.Equal(t, record.Sequence{Epoch: 4, Position: s.GetPosition()}, sequence)
	require.True(t, s.HasReachedReceipts(&KeyOperation{}))
	require.False(t, catalog.HasReachedReceipt(record.Sequence{Epoch: 4}, record.Sequence{}))
}

func TestGuardsOfTheFirstKeyOfAWalkedPartition(t *testing.T) {
	a, b, c := newEntry("a", 0, nil), newEntry("b", 0, nil), newEntry("c", 0, nil)
	s := newStoreInRun(t, a, b, c)
	s.raiseFormat()
	s.sealSlotZero()
	s.removeWithSequence(1, a)
	require.Empty(t, s.history.Load().firstKeys, "an owned slot can gain any key")

	seal := catalog.SealCommand{Epoch: 3, Slots: []clustermap.SlotRange{record.Partition(0).Slots()}}
	require.NoError(t, s.applyJSON(catalog.OpSeal, seal).err)
	s.removeWithSequence(2, b)
	require.EqualValues(t, c.Key, s.history.Load().firstKeys[0])

	acquire := catalog.AcquireCommand{Epoch: 4, Handoffs: []catalog.Handoff{{Slots: clustermap.SlotRange{First: 7, Last: 7}}}}
	require.NoError(t, s.applyJSON(catalog.OpAcquire, acquire).err)
	require.Empty(t, s.history.Load().firstKeys)
}

func TestGuardsOfAListingWithoutABarrier(t *testing.T) {
	// Bucket 1, no access key, revision, prefix, delimiter or start, one entry, and no seal.
	query := []byte{byte(catalog.ListVersions), byte(catalog.SlotOwned), 1, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 0, 0, 0}
	s := newOwnerStore(t)
	_, _, err := s.ScanListPages(query)
	require.NoError(t, err)
	_, err = s.RunQuery(catalog.OpListSealed, query)
	require.ErrorIs(t, err, catalog.ErrInvalidRequest)
}
