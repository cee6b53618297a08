package statemachine

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// requireIndexMatchesTable recomputes the totals and the lists from a scan.
func (s *testStore) requireIndexMatchesTable() {
	local := s.GetLocalReader()
	descriptors, err := local.ListExtents(0, math.MaxInt)
	require.NoError(s.t, err)
	totals, err := local.GetExtentTotals()
	require.NoError(s.t, err)
	expected := extentTotals{ExtentTotals: catalog.ExtentTotals{IsComplete: true, NextID: totals.NextID}}
	for class := range catalog.ExtentClassCount {
		ranks, listed := map[record.ExtentID]int{}, map[record.ExtentID]int{}
		for _, descriptor := range descriptors {
			if rank := catalog.RankExtent(&descriptor)[class]; rank != catalog.NoRank {
				ranks[descriptor.ID] = rank
			}
		}
		entries, err := local.ListIndexedExtents(class, catalog.ExtentIndexEntry{}, math.MaxInt)
		require.NoError(s.t, err)
		for _, entry := range entries {
			listed[entry.ID] = int(entry.Rank)
		}
		require.Len(s.t, entries, len(ranks))
		require.Equal(s.t, ranks, listed, "list %d", class)
	}
	for _, descriptor := range descriptors {
		expected.addExtent(&descriptor, 1)
	}
	require.Equal(s.t, expected.ExtentTotals, totals)
}

func TestExtentIndexFollowsTheTableAndIsBuiltForAnOldOne(t *testing.T) {
	s, random := newOwnerStore(t), rand.New(rand.NewPCG(1, 1))
	var deletes [][]byte
	changeExtents := func(newCount int) {
		for range newCount {
			id := s.applier.nextExtent
			s.applyJSON(catalog.OpOpenExtent, extent.Layout{DataShards: 1, Members: make([]uint8, 2+random.IntN(2))})
			for offset := range random.Int64N(4) {
				key := fmt.Sprint(id, "/", offset)
				s.applyAll(s.encodePut(key, record.Range{Extent: id, Offset: 10 * offset, Length: 10}))
				deletes = append(deletes, s.encodeDelete(key, s.position.Load()))
			}
			if random.IntN(10) > 0 {
				s.applyJSON(catalog.OpCloseExtent, catalog.CloseExtentCommand{
					ID: id, Length: extent.CloseAtReferencedLength,
				})
			}
		}
		random.Shuffle(len(deletes), func(i, j int) { deletes[i], deletes[j] = deletes[j], deletes[i] })
		s.applyAll(deletes[:len(deletes)/4]...)
		deletes = deletes[len(deletes)/4:]
		s.applyJSON(catalog.OpDropExtents,
			[]record.ExtentID{record.ExtentID(random.Uint64N(uint64(s.applier.nextExtent)))})
	}
	changeExtents(4 * extentsIndexedPerBatch)
	s.requireIndexMatchesTable()

	require.NoError(t, s.db.DeleteRange([]byte{prefixExtentTotals}, []byte{prefixExtentIndex + 1}, pebble.NoSync))
	s = s.restart()
	changeExtents(0)
	totals, err := s.GetLocalReader().GetExtentTotals()
	require.NoError(t, err)
	require.False(t, totals.IsComplete)
	for range 3 {
		s.applier.journalBytes = counterJournalBytes
		changeExtents(1)
		s = s.restart()
	}
	s.requireIndexMatchesTable()
}
