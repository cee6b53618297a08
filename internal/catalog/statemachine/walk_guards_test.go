package statemachine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// In these tests, the store takes imports under importFence. After seal, it is the source of removeFence.
var (
	importFence = catalog.Fence{Run: 1, Source: testSource, Slots: clustermap.SlotRange{Last: 9}}
	removeFence = catalog.Fence{Run: 1, Source: clustermap.Source{Set: 1, SealEpoch: 3}}
)

func newEntry(key string, slot clustermap.Slot, change func(*record.Record)) catalog.WalkEntry {
	version := record.Record{Identity: record.Identity{Slot: slot, Kind: record.KindVersion, Bucket: 1, Key: key}}
	if change != nil {
		change(&version)
	}
	return catalog.WalkEntry{Key: version.AppendKey(nil), Value: version.Encode()}
}

func newStoreInRun(t testing.TB, entries ...catalog.WalkEntry) *testStore {
	s := newOwnerStore(t, testSource)
	require.NoError(t, s.applyJSON(catalog.OpApplyEpoch, catalog.EpochCommand{Epoch: 2, Run: 1}).err)
	require.NoError(t, s.importEntries(importFence, entries...))
	return s
}

func (s *testStore) importEntries(fence catalog.Fence, entries ...catalog.WalkEntry) error {
	return s.applyPayload(catalog.OpImportRecords, catalog.EncodeWalkRequest(fence, entries)).err
}

func (s *testStore) sealSlotZero() {
	require.NoError(s.t,
		s.applyJSON(catalog.OpSeal, catalog.SealCommand{Epoch: 3, Slots: []clustermap.SlotRange{{}}}).err)
}

// encodeRemove has a passing receipt for each entry, except those of keptKey.
func encodeRemove(fence catalog.Fence, keptKey string, entries ...catalog.WalkEntry) []byte {
	receipts := make([]catalog.Receipt, len(entries))
	for i, entry := range entries {
		if entry.Key.ObjectKey() != keptKey {
			receipts[i] = catalog.ReadReceipt(codec.NewReader(catalog.AppendReceipt(nil, entry.Key, entry.Value)))
		}
	}
	return catalog.EncodeRemove(fence, entries, receipts)
}

func (s *testStore) listObjectKeys() (keys []string) {
	require.NoError(s.t, s.readView(func(view *reader) error {
		view.scanStored([]byte{0}, []byte{1}, func(key record.Key, _ record.Value) bool {
			keys = append(keys, key.ObjectKey())
			return true
		})
		return nil
	}))
	return keys
}

func changeFence(fence catalog.Fence, change func(*catalog.Fence)) catalog.Fence {
	change(&fence)
	return fence
}

func TestGuardsOfRemove(t *testing.T) {
	a, b, c := newEntry("a", 0, nil), newEntry("b", 0, nil), newEntry("c", 0, nil)
	other, e := newEntry("d", 1, nil), newEntry("e", 0, nil)
	all := []string{"a", "b", "c", "d", "e"}
	for name, test := range map[string]struct {
		payload       []byte
		expectedError error
		removedKeys   []string
	}{
		"dense span":      {encodeRemove(removeFence, "", a, b), nil, []string{"a", "b"}},
		"without receipt": {encodeRemove(removeFence, "b", a, b, c), nil, []string{"a", "c"}},
		"around a slot":   {encodeRemove(removeFence, "", c, e), nil, []string{"c", "e"}},
		"scattered": {catalog.AppendKeys(encodeRemove(removeFence, "", a, c), []catalog.WalkEntry{a, c}), nil,
			[]string{"a", "c"}},
		"skipped record": {encodeRemove(removeFence, "", a, c), catalog.ErrSpanChanged, nil},
		"other key":      {encodeRemove(removeFence, "", a, newEntry("bb", 0, nil), c), catalog.ErrSpanChanged, nil},
		"other hold": {
			encodeRemove(removeFence, "", newEntry("a", 0, func(r *record.Record) { r.LegalHold = true })),
			catalog.ErrSpanChanged, nil,
		},
		"other run": {encodeRemove(changeFence(removeFence, func(f *catalog.Fence) { f.Run++ }), "", a),
			catalog.ErrFenced, nil},
		"other seal": {
			encodeRemove(changeFence(removeFence, func(f *catalog.Fence) { f.Source.SealEpoch-- }), "", a),
			catalog.ErrFenced, nil,
		},
		"owned slot": {
			encodeRemove(catalog.Fence{Run: 1, Source: testSource, Slots: clustermap.SlotRange{First: 1, Last: 1}}, "",
				other),
			catalog.ErrFenced, nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStoreInRun(t, a, b, c, other, e)
			s.sealSlotZero()
			require.ErrorIs(t, s.applyPayload(catalog.OpRemove, test.payload).err, test.expectedError)
			expected := slices.DeleteFunc(slices.Clone(all),
				func(key string) bool { return slices.Contains(test.removedKeys, key) })
			require.Equal(t, expected, s.listObjectKeys())
		})
	}
}

func TestGuardsOfImportAndReceipts(t *testing.T) {
	entry := newEntry("a", 0, nil)
	requireFenced := func(s *testStore, fence catalog.Fence) {
		t.Helper()
		require.ErrorIs(t, s.importEntries(fence, entry), catalog.ErrFenced)
		_, err := s.RunQuery(catalog.OpReadReceipts, catalog.EncodeWalkRequest(fence, []catalog.WalkEntry{entry}))
		require.ErrorIs(t, err, catalog.ErrFenced)
		segment := catalog.SegmentRequest{Fence: fence, Body: catalog.GetBodyID(entry)}
		require.ErrorIs(t, s.applyJSON(catalog.OpSaveSegment, segment).err, catalog.ErrFenced)
	}
	s := newStoreInRun(t)
	requireFenced(s, changeFence(importFence, func(f *catalog.Fence) { f.Run++ }))
	requireFenced(s, changeFence(importFence, func(f *catalog.Fence) { f.Source.Set++ }))

	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	s.applyJSON(catalog.OpCloseExtent, catalog.CloseExtentCommand{ID: 1, Length: 9})
	for _, location := range []record.Location{{{Extent: 1, Length: 10}}, {{Extent: 2, Length: 10}}} {
		located := newEntry("a", 0, func(r *record.Record) { r.Size, r.Location = 10, location })
		require.ErrorIs(t, s.importEntries(importFence, located), catalog.ErrInvalidLocation)
		segment := catalog.SegmentRequest{
			Fence: importFence, Body: catalog.GetBodyID(entry), Segment: catalog.Segment{Location: location},
		}
		require.ErrorIs(t, s.applyJSON(catalog.OpSaveSegment, segment).err, catalog.ErrInvalidLocation)
	}

	s.sealSlotZero()
	requireFenced(s, importFence)
	require.Empty(t, s.listObjectKeys())
}

func TestGuardsOfRelease(t *testing.T) {
	entry := newEntry("a", 0, nil)
	s := newStoreInRun(t, entry)
	laterSeal := changeFence(importFence, func(f *catalog.Fence) { f.Source.SealEpoch++ })
	require.ErrorIs(t, s.applyJSON(catalog.OpDropSource, laterSeal).err, catalog.ErrFenced)
	requireRefused := func(fence catalog.Fence) {
		t.Helper()
		require.ErrorIs(t, s.CheckSlotsEmpty(fence), catalog.ErrFenced)
		require.ErrorIs(t, s.applyJSON(catalog.OpRelease, fence).err, catalog.ErrFenced)
		require.ErrorIs(t, s.applyJSON(catalog.OpFinishWalk, catalog.FinishWalkCommand{Run: 1}).err, catalog.ErrFenced)
	}
	s.sealSlotZero()
	requireRefused(removeFence)
	require.NoError(t, s.applyPayload(catalog.OpRemove, encodeRemove(removeFence, "", entry)).err)
	requireRefused(changeFence(removeFence, func(f *catalog.Fence) { f.Source.SealEpoch-- }))
	require.NoError(t, s.CheckSlotsEmpty(removeFence))
	require.NoError(t, s.applyJSON(catalog.OpRelease, removeFence).err)
}

func TestGuardsOfRetirement(t *testing.T) {
	requireReason := func(s *testStore, expected string) {
		t.Helper()
		reason, err := serveCheckEmpty(s.Store, struct{}{})
		require.NoError(t, err)
		require.Regexp(t, expected, reason)
	}
	entry := newEntry("a", 0, nil)
	s := newStoreInRun(t, entry)
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	requireReason(s, "owns slots")
	s.applyJSON(catalog.OpSeal, catalog.SealCommand{Epoch: 3, Slots: []clustermap.SlotRange{catalog.GetAllSlots()}})
	requireReason(s, "stores a record")
	s.applyPayload(catalog.OpRemove, encodeRemove(removeFence, "", entry))
	requireReason(s, "open extent")
	s.applyJSON(catalog.OpCloseExtent, catalog.CloseExtentCommand{ID: 1})
	requireReason(s, "^$")
}

func TestRemoveCostCountsOnlyTheSlotsThatTheSourceStores(t *testing.T) {
	s, entry := newStoreInRun(t), newEntry("key", 0, func(*record.Record) {})
	fence := removeFence
	fence.Slots = clustermap.SlotRange{Last: 99}
	payload := encodeRemove(fence, "", entry)
	require.Equal(t, 3, s.EstimateRemoveCost(catalog.OpRemove, payload))

	released := removeFence
	released.Slots = clustermap.SlotRange{First: 400, Last: record.PartitionSlots - 1}
	seal := catalog.SealCommand{Epoch: 3, Slots: []clustermap.SlotRange{released.Slots}}
	require.NoError(t, s.applyJSON(catalog.OpSeal, seal).err)
	require.Equal(t, 3, s.EstimateRemoveCost(catalog.OpRemove, payload), "sealed slots still have their records")
	require.NoError(t, s.applyJSON(catalog.OpRelease, released).err)
	require.Equal(t, 1, s.EstimateRemoveCost(catalog.OpRemove, payload))

	listed := catalog.AppendKeys(payload, []catalog.WalkEntry{entry})
	require.Equal(t, catalog.SeekCost, s.EstimateRemoveCost(catalog.OpRemove, listed))
}
