package statemachine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

func encodeRecordKey(index int) []byte { return fmt.Appendf([]byte{0}, "%04d", index) }

func scanPairs(r *reader, lower, upper []byte) map[string]string {
	pairs := map[string]string{}
	r.scan(lower, upper, func(key, value []byte) bool {
		pairs[string(key)] = string(value)
		return true
	})
	return pairs
}

func TestBulkWritesAreVisibleAndOrderedLikeOthers(t *testing.T) {
	const keyCount = 60
	random, s, expected := rand.New(rand.NewPCG(1, 1)), newOwnerStore(t), map[string]string{}
	a := &s.applier
	for range 300 {
		a.beginBatch()
		for range 12 {
			if random.IntN(2) == 0 { // the next command
				a.position, a.isBulk = a.position+1, random.IntN(2) == 0
			}
			first := random.IntN(keyCount)
			lower, upper := encodeRecordKey(first), encodeRecordKey(first+1+random.IntN(8))
			isInSpan := func(key, _ string) bool { return string(lower) <= key && key < string(upper) }
			switch random.IntN(8) {
			case 0:
				require.Equal(t, expected[string(lower)], string(a.get(lower)))
			case 1:
				inSpan := maps.Clone(expected)
				maps.DeleteFunc(inSpan, func(key, value string) bool { return !isInSpan(key, value) })
				require.Equal(t, inSpan, scanPairs(&a.reader, lower, upper))
			case 2:
				a.deleteRange(lower, upper)
				maps.DeleteFunc(expected, isInSpan)
			case 3:
				a.delete(lower)
				delete(expected, string(lower))
			default:
				expected[string(lower)] = fmt.Sprint(random.Uint32())
				a.set(lower, []byte(expected[string(lower)]))
			}
		}
		require.NoError(t, a.batch.commit())
		require.NoError(t, a.batch.close())
		var stored map[string]string
		require.NoError(t, s.readView(func(view *reader) error {
			stored = scanPairs(view, []byte{0}, []byte{1})
			return nil
		}))
		require.Equal(t, expected, stored)
	}
}

func TestBulkWriteStaysVisibleAfterItsSpanIsForgotten(t *testing.T) {
	a := &newOwnerStore(t).applier
	a.beginBatch()
	a.isBulk = true
	for index := range spanLogLength + 1 {
		a.position++
		a.set(encodeRecordKey(index), []byte("value"))
	}
	require.Equal(t, "value", string(a.get(encodeRecordKey(0))))
	require.NoError(t, a.batch.close())
}

func TestBulkWriteInvalidatesOnlyThePrefetchedReadsInItsSpan(t *testing.T) {
	s := newStoreInRun(t)
	var entries []catalog.WalkEntry
	for index := range writeTrackerSlots {
		entries = append(entries, newEntry(fmt.Sprintf("imported%05d", index), 0, nil))
	}
	position := s.GetPosition()
	require.NoError(t, s.importEntries(importFence, entries...))
	for _, entry := range entries {
		require.True(t, s.applier.writes.mayHaveWritten(entry.Key, position))
	}
	for index := range 20 {
		other := record.Identity{Kind: record.KindVersion, Bucket: 1, Key: fmt.Sprint("other", index)}
		require.False(t, s.applier.writes.mayHaveWritten(other.AppendKey(nil), position))
	}
}
