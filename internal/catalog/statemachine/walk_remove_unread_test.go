package statemachine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// applyCurrent applies a command at the set's format version.
func (s *testStore) applyCurrent(op catalog.Opcode, payload []byte) commandResult {
	command, err := s.EncodeCommand(op, payload)
	require.NoError(s.t, err)
	return s.applyAll(command)[0]
}

// newStoreAtFormat5 returns a store that has two open extents, and has imported entries of the first partition.
func newStoreAtFormat5(t testing.TB, entries ...catalog.WalkEntry) *testStore {
	s := newStoreInRun(t)
	require.NoError(t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion5)}).err)
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	require.NoError(t, s.importEntries(getPartitionFence(importFence), entries...))
	return s
}

func getPartitionFence(fence catalog.Fence) catalog.Fence {
	fence.Slots = record.GetPartition(0).Slots()
	return fence
}

func (s *testStore) sealSlots(epoch clustermap.Epoch, slots clustermap.SlotRange) {
	require.NoError(s.t, s.applyJSON(catalog.OpSeal, catalog.SealCommand{Epoch: epoch, Slots: []clustermap.SlotRange{slots}}).err)
}

func (s *testStore) planRemoval(fence catalog.Fence, entries ...catalog.WalkEntry) []byte {
	planned, err := s.PlanUnreadRemoval(catalog.OpRemove, encodeRemove(fence, "", entries...))
	require.NoError(s.t, err)
	return planned.Data
}

// dumpState returns every database key, after a checkpoint of the counters.
func (s *testStore) dumpState() map[string]string {
	s.applier.journalBytes = counterJournalBytes
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	pairs := map[string]string{}
	require.NoError(s.t, s.readView(func(view *reader) error {
		view.scan([]byte{0}, []byte{0xff}, func(key, value []byte) bool {
			pairs[string(key)] = string(value)
			return true
		})
		return nil
	}))
	return pairs
}

func newEntryWithBody(key string, slot clustermap.Slot) catalog.WalkEntry {
	return newEntry(key, slot, func(r *record.Record) { r.Size, r.Location = 10, record.Location{{Extent: 1, Length: 10}} })
}

// generateMixedEntries returns sorted records of every shape, in four slots and two buckets.
func generateMixedEntries(random *rand.Rand, count int) (entries []catalog.WalkEntry) {
	for index := range count {
		keyIndex := random.IntN(count / 3)
		entries = append(entries, newEntry(fmt.Sprintf("key%04d", keyIndex), clustermap.Slot(keyIndex%4), func(r *record.Record) {
			r.Bucket, r.Sequence = clustermap.BucketID(1+keyIndex%3/2), record.Sequence{Epoch: 1, Position: uint64(1 + index)}
			r.Size, r.Null = 2+random.Int64N(100), random.IntN(3) == 0
			r.Location = record.Location{{Extent: 1, Length: 1}, {Extent: record.ExtentID(1 + random.IntN(2)), Offset: 9, Length: r.Size - 1}}
			switch random.IntN(8) {
			case 0:
				r.Tombstone = true
			case 1:
				r.Marker, r.Size, r.Location = true, 0, nil
			case 2:
				r.Remote, r.Location = record.Remote{Tier: fmt.Sprint("TIER", random.IntN(2))}, nil
			case 3:
				r.Kind, r.PartNumber = record.KindPart, 1
			case 4:
				r.Kind, r.Size, r.Location, r.Remote = record.KindPendingDelete, 0, nil, record.Remote{Tier: "TIER0"}
			case 5:
				r.Location, r.Revision = nil, record.Sequence{Epoch: 2, Position: 1}
			}
		}))
	}
	slices.SortFunc(entries, func(left, right catalog.WalkEntry) int { return bytes.Compare(left.Key, right.Key) })
	return entries
}

func TestUnreadRemovalHasTheEffectOfARemove(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries, fence := generateMixedEntries(random, 300), getPartitionFence(removeFence)
		sealed := fence.Slots
		if seed%3 > 0 {
			fence.Slots.Last = 2
		}
		if seed%3 == 2 {
			sealed = fence.Slots
		}
		reading, unread := newStoreAtFormat5(t, entries...), newStoreAtFormat5(t, entries...)
		reading.sealSlots(3, sealed)
		unread.sealSlots(3, sealed)
		moved := slices.DeleteFunc(entries, func(entry catalog.WalkEntry) bool { return !fence.Slots.Contains(entry.Value.Slot()) })
		spans := slices.Collect(slices.Chunk(moved, 1+random.IntN(40)))
		random.Shuffle(len(spans), func(i, j int) { spans[i], spans[j] = spans[j], spans[i] })
		for _, span := range spans[:len(spans)*3/4] {
			keptKey := ""
			if random.IntN(4) == 0 {
				keptKey = span[0].Key.ObjectKey()
			}
			if payload := encodeRemove(fence, keptKey, span...); payload != nil {
				planned, err := unread.PlanUnreadRemoval(catalog.OpRemove, payload)
				require.NoError(t, err)
				require.NoError(t, unread.applyCurrent(catalog.OpRemoveUnread, planned.Data).err)
				require.NoError(t, reading.applyCurrent(catalog.OpRemove, payload).err)
			}
		}
		unread.requireCountersMatchRecords()
		require.Equal(t, reading.dumpState(), unread.dumpState(), "seed %d", seed)
	}
}

func (s *testStore) relocateEntry(entry catalog.WalkEntry) {
	payload := record.AppendLocation(codec.AppendBytes(nil, entry.Key), entry.Value.Location())
	result := s.applyCurrent(catalog.OpRelocate, record.AppendLocation(payload, record.Location{{Extent: 2, Length: 10}}))
	require.Equal(s.t, commandResult{reply: []byte{1}}, result)
}

func TestGuardsOfUnreadRemoval(t *testing.T) {
	// The records after the span keep the counters above its totals.
	a, b, other := newEntryWithBody("a", 0), newEntryWithBody("b", 0), newEntryWithBody("ab", 1)
	later := make([]catalog.WalkEntry, maxSpanChanges+1)
	for index := range later {
		later[index] = newEntryWithBody(fmt.Sprintf("z%04d", index), 0)
	}
	remove := func(s *testStore, entries ...catalog.WalkEntry) {
		require.NoError(s.t, s.applyCurrent(catalog.OpRemove, encodeRemove(removeFence, "", entries...)).err)
	}
	for name, test := range map[string]struct {
		change        func(s *testStore, planned []byte)
		expectedError error
	}{
		"removal beside the span":    {func(s *testStore, _ []byte) { remove(s, later[0]) }, nil},
		"relocation of another slot": {func(s *testStore, _ []byte) { s.relocateEntry(other) }, nil},
		"retry": {func(s *testStore, planned []byte) {
			require.NoError(s.t, s.applyCurrent(catalog.OpRemoveUnread, planned).err)
		}, catalog.ErrScanOutdated},
		"removal in the span": {func(s *testStore, _ []byte) { remove(s, b) }, catalog.ErrScanOutdated},
		"relocation":          {func(s *testStore, _ []byte) { s.relocateEntry(a) }, catalog.ErrScanOutdated},
		"placeholder": {func(s *testStore, _ []byte) {
			damaged := bytes.Clone(a.Value.Bytes())
			damaged[6] ^= 1
			require.NoError(s.t, s.db.Set(a.Key, damaged, pebble.NoSync))
			require.NoError(s.t, s.applyJSON(catalog.OpStorePlaceholder, catalog.PlaceholderCommand{Key: a.Key, Value: damaged}).err)
		}, catalog.ErrScanOutdated},
		"forgotten change": {func(s *testStore, _ []byte) {
			s.relocateEntry(a)
			for _, entry := range later[:maxSpanChanges] {
				s.relocateEntry(entry)
			}
			require.Len(s.t, s.applier.spanChanges, maxSpanChanges)
		}, catalog.ErrScanOutdated},
		"handoff of a neighbour": {func(s *testStore, _ []byte) { s.sealSlots(4, clustermap.SlotRange{First: 2, Last: 2}) }, catalog.ErrScanOutdated},
		"stop of the run":        {func(s *testStore, _ []byte) { s.applyJSON(catalog.OpApplyEpoch, catalog.EpochCommand{Epoch: 4}) }, catalog.ErrFenced},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restarts ", restarts), func(t *testing.T) {
				s := newStoreAtFormat5(t, append([]catalog.WalkEntry{a, other, b}, later...)...)
				s.sealSlots(3, clustermap.SlotRange{Last: 1})
				planned := s.planRemoval(removeFence, a, b)
				if test.change(s, planned); restarts {
					s = s.restart()
				}
				expectedKeys := s.listObjectKeys()
				if test.expectedError == nil {
					expectedKeys = slices.DeleteFunc(expectedKeys, func(key string) bool { return len(key) == 1 })
				}
				require.ErrorIs(t, s.applyCurrent(catalog.OpRemoveUnread, planned).err, test.expectedError)
				require.Equal(t, expectedKeys, s.listObjectKeys())
				if name != "placeholder" {
					s.requireCountersMatchRecords()
				}
			})
		}
	}
}

func TestUnreadRemovalSparesALaterWriteOfAnOwnedSlot(t *testing.T) {
	a, c := newEntry("a", 0, nil), newEntry("c", 0, nil)
	s := newStoreAtFormat5(t, a, c)
	s.sealSlotZero()
	planned := s.planRemoval(removeFence, a, c)
	require.NoError(t, s.importEntries(changeFence(importFence, func(f *catalog.Fence) { f.Slots.First = 1 }), newEntry("b", 1, nil)))
	removal, err := decodeUnreadRemoval(planned)
	require.NoError(t, err)
	removal.isRange = true
	require.ErrorIs(t, s.applyCurrent(catalog.OpRemoveUnread, removal.encode()).err, catalog.ErrScanOutdated)
	require.NoError(t, s.applyCurrent(catalog.OpRemoveUnread, planned).err)
	require.Equal(t, []string{"b"}, s.listObjectKeys())
}

func TestUnreadRemovalOfADamagedLocationIsRefused(t *testing.T) {
	entry := newEntryWithBody("a", 0)
	leader, follower := newStoreAtFormat5(t, entry), newStoreAtFormat5(t, entry)
	leader.sealSlotZero()
	follower.sealSlotZero()
	require.NoError(t, leader.db.Set(entry.Key, entry.Value.WithLocation(record.Location{{Extent: 2, Length: 10}}).Bytes(), pebble.NoSync))
	require.ErrorIs(t, follower.applyCurrent(catalog.OpRemoveUnread, leader.planRemoval(removeFence, entry)).err, catalog.ErrScanOutdated)
	follower.requireCountersMatchRecords()
}

func TestNoUnreadRemovalIsPlannedWhereVotersMustRead(t *testing.T) {
	plain := newEntry("a", 0, nil)
	s := newStoreInRun(t, plain)
	s.sealSlotZero()
	require.Nil(t, s.planRemoval(removeFence, plain), "a set below format version 5 has not recorded its changes")

	revision := newEntry("b", 0, func(r *record.Record) { r.Revision = record.Sequence{Epoch: 2, Position: 1} })
	s = newStoreAtFormat5(t, plain, revision)
	s.sealSlotZero()
	require.NotNil(t, s.planRemoval(removeFence, revision))
	require.NoError(t, s.db.Set(encodeUncountedKey(revision.Key), []byte{1}, pebble.NoSync))
	require.Nil(t, s.planRemoval(removeFence, revision), "an uncounted revision")

	require.NoError(t, s.GetTestHooks().FlipRecordBits(6))
	damaged := catalog.WalkEntry{Key: plain.Key}
	require.NoError(t, s.readView(func(view *reader) error { damaged.Value = view.getStored(plain.Key); return nil }))
	tombstone := catalog.ReadReceipt(codec.NewReader(catalog.AppendReceipt(nil, plain.Key, record.NewTombstone(0))))
	planned, err := s.PlanUnreadRemoval(catalog.OpRemove, catalog.EncodeRemove(removeFence, []catalog.WalkEntry{damaged}, []catalog.Receipt{tombstone}))
	require.NoError(t, err)
	require.Nil(t, planned.Data, "a record that fails its digest")
}

func FuzzDecodeUnreadRemoval(f *testing.F) {
	entries := generateMixedEntries(rand.New(rand.NewPCG(1, 1)), 12)
	s := newStoreAtFormat5(f, entries...)
	s.sealSlots(3, clustermap.SlotRange{Last: 9})
	f.Add(s.planRemoval(changeFence(removeFence, func(f *catalog.Fence) { f.Slots.Last = 9 }), entries...))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, decodeUnreadRemoval, (*unreadRemoval).encode)
	})
}
