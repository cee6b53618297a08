package statemachine

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// The first byte of each database key that is not a record. See docs/internals/formats/catalog.md.
const (
	prefixNullIndex = record.PartitionCount + iota
	prefixTombstoneIndex
	prefixExtent
	prefixOpenExtent
	prefixSlotCounters
	prefixCounterJournal
	prefixRequestJournal
	prefixCancelledRequest
	prefixOwnership
	prefixSettings
	prefixWalk
	prefixProgress
	prefixTierCount
	prefixUncountedIndex
)

// encodeNumberedKey returns a key that sorts by number within prefix.
func encodeNumberedKey(prefix byte, number uint64) []byte {
	return codec.AppendUint64(append(make([]byte, 0, 9), prefix), number)
}

func decodeKeyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[1:]) }

func encodeNullIndexKey(versionPrefix []byte) []byte {
	return append([]byte{prefixNullIndex}, versionPrefix...)
}

func encodeTombstoneIndexKey(slot clustermap.Slot, key record.Key) []byte {
	return append(codec.AppendUint16([]byte{prefixTombstoneIndex}, uint16(slot)), key...)
}

func decodeTombstoneIndexKey(indexKey []byte) (clustermap.Slot, record.Key) {
	return clustermap.Slot(binary.BigEndian.Uint16(indexKey[1:])), indexKey[3:]
}

// newComparer returns the bytewise order in which all records of one kind and object
// key share a prefix. Bloom filters hold prefixes, so they also serve the search for
// a key's latest version, whose sequence is unknown.
func newComparer() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name = "poolstore.catalog.v1"
	comparer.Split = func(key []byte) int {
		if length := record.FindObjectPrefixEnd(key); length > 0 {
			return length
		}
		return len(key)
	}
	comparer.ImmediateSuccessor = func(dst, prefix []byte) []byte {
		if record.FindObjectPrefixEnd(prefix) > 0 {
			return append(dst, record.GetPrefixEnd(prefix)...)
		}
		return append(append(dst, prefix...), 0)
	}
	return &comparer
}
