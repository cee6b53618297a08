package statemachine

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	abandonedSet     clustermap.SetID = 9
	abandonmentEpoch clustermap.Epoch = 5
)

func (s *testStore) applyCurrentJSON(op catalog.Opcode, request any) error {
	payload, err := json.Marshal(request)
	require.NoError(s.t, err)
	return s.applyCurrent(op, payload).err
}

func (s *testStore) fenceAbandonedSet() {
	require.NoError(s.t, s.applyCurrentJSON(catalog.OpFenceAbandonedSets,
		catalog.FenceAbandonedSetsCommand{Epoch: abandonmentEpoch, Sets: []clustermap.SetID{abandonedSet}}))
}

func TestAbandonmentFenceVoidsReceipts(t *testing.T) {
	entry := newEntry("a", 0, nil)
	s := newStoreAtFormat5(t, entry)
	s.sealSlots(3, clustermap.SlotRange{Last: 1})
	lostFence := changeFence(removeFence, func(f *catalog.Fence) { f.Target = abandonedSet })
	unread := s.planRemoval(lostFence, entry)
	require.NotNil(t, unread)
	s.fenceAbandonedSet()
	s = s.restart()

	require.ErrorIs(t, s.applyCurrent(catalog.OpRemove, encodeRemove(lostFence, "", entry)).err, catalog.ErrFenced)
	require.ErrorIs(t, s.applyCurrent(catalog.OpRemoveUnread, unread).err, catalog.ErrFenced)
	lostFence.Slots = clustermap.SlotRange{First: 1, Last: 1}
	require.ErrorIs(t, s.applyCurrentJSON(catalog.OpRelease, lostFence), catalog.ErrFenced)
	require.Equal(t, []string{"a"}, s.listObjectKeys())
	require.NoError(t, s.applyCurrent(catalog.OpRemove, encodeRemove(removeFence, "", entry)).err, "another target's receipt counts")
}

func TestAbandonmentFenceRefusesEarlierHandoffs(t *testing.T) {
	s := newStoreAtFormat5(t)
	s.sealSlots(3, clustermap.SlotRange{})
	s.fenceAbandonedSet()
	for epoch, expected := range []error{abandonmentEpoch: catalog.ErrFenced, abandonmentEpoch + 1: nil}[abandonmentEpoch:] {
		epoch := abandonmentEpoch + clustermap.Epoch(epoch)
		require.ErrorIs(t, s.applyCurrentJSON(catalog.OpSeal, catalog.SealCommand{Epoch: epoch, Slots: []clustermap.SlotRange{{First: 1, Last: 1}}}), expected)
		require.ErrorIs(t, s.applyCurrentJSON(catalog.OpAcquire, catalog.AcquireCommand{Epoch: epoch, Handoffs: []catalog.Handoff{{}}}), expected)
	}
}

func TestAbandonmentFenceRemovesTheSetFromEverySourceList(t *testing.T) {
	s := newStoreAtFormat5(t)
	lost := clustermap.Source{Set: abandonedSet, SealEpoch: 4}
	s.sealSlots(3, clustermap.SlotRange{Last: 1})
	require.NoError(t, s.applyCurrentJSON(catalog.OpAcquire, catalog.AcquireCommand{Epoch: 4, Handoffs: []catalog.Handoff{{
		Slots: clustermap.SlotRange{Last: 1}, Sources: []clustermap.Source{lost, testSource}, RetrySources: []catalog.RetrySource{{Source: lost}},
	}}}))
	s.sealSlots(5, clustermap.SlotRange{})
	command := catalog.FenceAbandonedSetsCommand{Epoch: abandonmentEpoch, Sets: []clustermap.SetID{abandonedSet}, SettingsRevision: 2}
	require.ErrorIs(t, s.applyCurrentJSON(catalog.OpFenceAbandonedSets, command), catalog.ErrStaleSettings, "it lacks the deletion hold")

	s.fenceAbandonedSet()
	for slot := range clustermap.Slot(2) {
		require.Equal(t, []clustermap.Source{testSource}, s.GetSlotState(slot).Sources)
		require.Empty(t, s.GetSlotState(slot).RetrySources)
	}
}

// A deleted range may rest on tombstones of the abandoned set. Replicas that cache different deleted ranges would then apply an entry differently.
func TestAbandonmentFenceDiscardsDeletedRanges(t *testing.T) {
	s := newOwnerStore(t)
	s.raiseToFormatVersion5()
	require.NoError(t, s.applyAll(s.encodePut("key"))[0].err)
	readLatest := func() error {
		payload := append(catalog.Selector{}.AppendTo(nil), 0)
		_, err := s.Evaluate(&KeyOperation{Op: catalog.OpGetVersion, Header: *s.newHeader("key", payload)}, 1, true)
		return err
	}
	identity := record.Identity{Slot: s.newHeader("key", nil).Slot, Kind: record.KindVersion, Bucket: 1, Key: "key"}
	s.readerDeletedRanges.put(identity.AppendObjectPrefix(nil), 0, deletedRangeList{{top: record.Sequence{Epoch: 3}}})
	require.ErrorIs(t, readLatest(), catalog.ErrNoSuchKey)
	s.fenceAbandonedSet()
	require.NoError(t, readLatest())
}

func FuzzLossEntries(f *testing.F) {
	f.Add([]byte(`{"Epoch":5,"Sets":[9],"SettingsRevision":1}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newStoreAtFormat5(t, newEntry("a", 0, nil))
		if command, err := s.EncodeCommand(catalog.OpFenceAbandonedSets, payload); err == nil {
			s.applyAll(command)
			require.Equal(t, []string{"a"}, s.listObjectKeys())
		}
	})
}

func TestBodyAtItsOwnerIsNeverMarkedLost(t *testing.T) {
	s := newStoreAtFormat5(t)
	header := s.newHeader("key", nil)
	sequence := record.Sequence{Epoch: 1, Position: 1}
	imported := newEntry("key", header.Slot, func(r *record.Record) {
		r.Sequence, r.Size, r.Location = sequence, 5, record.Location{{Extent: 1, Length: 5}}
	})
	fence := changeFence(importFence, func(f *catalog.Fence) { f.Slots = clustermap.SlotRange{First: header.Slot, Last: header.Slot} })
	require.NoError(t, s.importEntries(fence, imported))

	// The source's copy was found damaged, and the walk has imported an intact one since.
	q := &KeyOperation{Op: catalog.OpMarkBodyLost, Header: *s.newHeader("key", record.AppendSequence(nil, sequence))}
	q.sourceRecords = sourceRecords{epoch: 2, sourceCount: 1, pages: []sourcePage{{lower: imported.Key, upper: record.GetSuccessor(imported.Key)}}}
	require.ErrorIs(t, s.applyAll(s.EncodeKeyWrite(nil, q, 1))[0].err, catalog.ErrPreconditionFailed)
}
