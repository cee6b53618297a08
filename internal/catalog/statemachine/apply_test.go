package statemachine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

var testSource = clustermap.Source{Set: 2, SealEpoch: 2}

// Replicas compact at different times, so they step over different numbers of deleted keys.
func TestResultOfAWriteDoesNotDependOnCompaction(t *testing.T) {
	var results []commandResult
	for _, isCompacted := range []bool{true, false} {
		s := newOwnerStore(t, testSource)
		s.applyAll(s.encodePut("key"))
		only := catalog.Selector{Sequence: record.Sequence{Epoch: 2, Position: s.position.Load()}}
		var deletes [][]byte
		for range 2 * minDeletedRangeRecords {
			s.applyAll(s.encodePut("key"))
			deletes = append(deletes, s.encodeDelete("key", s.position.Load()))
		}
		require.NoError(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		s.applyAll(deletes...)
		if isCompacted {
			require.NoError(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		}

		header := s.newHeader("key",
			codec.AppendBool((&catalog.Conditions{IfOnlyVersion: true}).AppendTo(only.AppendTo(nil)), false))
		prefix := (&keyContext{Target: header.Target, slot: header.Slot}).getVersionPrefix()
		carried, lower := &sourceRecords{epoch: 2, sourceCount: 1}, prefix
		for index := range uint64(maxDeletedRangesPerKey) {
			skipped := deletedRange{record.Sequence{Epoch: 1, Position: 1000 - 10*index},
				record.Sequence{Epoch: 1, Position: 995 - 10*index}}
			carried.deletedRanges = append(carried.deletedRanges, skipped)
			carried.pages = append(carried.pages, sourcePage{
				lower: lower, upper: record.AppendKeySequence(prefix, skipped.top),
			})
			lower = record.AppendKeySequence(prefix, skipped.floor)
		}
		carried.pages = append(carried.pages, sourcePage{lower: lower, upper: record.GetPrefixEnd(prefix)})
		results = append(results, s.applyAll(appendKeyWrite(nil, catalog.OpDeleteVersion, 1, header, nil, carried))...)
	}
	require.NoError(t, results[0].err)
	require.Equal(t, results[0], results[1])
}

// importTombstones stores count tombstones in slot, with object keys that start with prefix.
func (s *testStore) importTombstones(slot clustermap.Slot, prefix string, count int) (entries []catalog.WalkEntry) {
	for index := range count {
		identity := record.Identity{
			Slot: slot, Kind: record.KindVersion, Bucket: 1, Key: fmt.Sprintf("%s%08d", prefix, index),
		}
		entries = append(entries, catalog.WalkEntry{Key: identity.AppendKey(nil), Value: record.NewTombstone(slot)})
	}
	require.NoError(s.t, s.applyPayload(catalog.OpImportRecords,
		catalog.EncodeWalkRequest(catalog.Fence{Source: testSource, Slots: catalog.GetAllSlots()}, entries)).err)
	return entries
}

func TestRemoveScansABoundedNumberOfOtherRecords(t *testing.T) {
	s := newOwnerStore(t, testSource)
	entries := append(s.importTombstones(0, "a", 1), s.importTombstones(0, "c", 1)...)
	s.importTombstones(1, "b", maxSkippedRecords+1)
	fence := catalog.Fence{Source: clustermap.Source{Set: 1, SealEpoch: 3}}
	require.NoError(t, s.applyJSON(catalog.OpSeal, catalog.SealCommand{
		Epoch: 3, Slots: []clustermap.SlotRange{fence.Slots},
	}).err)

	payload := catalog.EncodeRemove(fence, entries,
		[]catalog.Receipt{catalog.ReadReceipt(codec.NewReader(catalog.AppendReceipt(nil, nil, entries[0].Value))), {}})
	require.ErrorIs(t, s.applyPayload(catalog.OpRemove, payload).err, catalog.ErrSpanTooSparse)
	payload = catalog.AppendKeys(payload, entries)
	require.NoError(t, s.applyPayload(catalog.OpRemove, payload).err)
	require.ErrorIs(t, s.applyPayload(catalog.OpRemove, payload).err, catalog.ErrSpanChanged)
	require.Equal(t, maxSkippedRecords+2, s.requireCountersMatchRecords())
}
