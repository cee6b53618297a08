package statemachine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// deleteUnmovedVersion returns the database key of the tombstone. The store must have the source 2.
func (s *testStore) deleteUnmovedVersion(name string) record.Key {
	old := record.Sequence{Epoch: 1, Position: 1}
	header := s.newHeader(name, encodeDeletePayload(catalog.Selector{Sequence: old}))
	version := record.Record{Identity: record.Identity{Slot: header.Slot, Kind: record.KindVersion, Bucket: 1, Key: name, Sequence: old}}
	key := version.AppendKey(nil)
	page := sourcePage{lower: key, upper: record.GetSuccessor(key), entries: []sourceEntry{{2, key, version.Encode()}}}
	carried := &sourceRecords{epoch: 2, sourceCount: 1, pages: []sourcePage{page}}
	require.NoError(s.t, s.applyAll(appendKeyWrite(nil, catalog.OpDeleteVersion, 1, header, nil, carried))[0].err)
	return key
}

func (s *testStore) countIndexedTombstones() (count int) {
	require.NoError(s.t, s.readView(func(view *reader) error {
		view.scan([]byte{prefixTombstoneIndex}, []byte{prefixTombstoneIndex + 1}, func(_, _ []byte) bool { count++; return true })
		return nil
	}))
	return count
}

func TestTombstonesOfLongKeysAreListedInsteadOfIndexed(t *testing.T) {
	s := newOwnerStore(t, clustermap.Source{Set: 2, SealEpoch: 2})
	longName := strings.Repeat("k", maxIndexedKeyBytes)
	require.NoError(t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion5)}).err)
	list := codec.AppendBytes(nil, s.deleteUnmovedVersion(longName+"5"))
	require.Equal(t, 1, s.countIndexedTombstones())
	require.NoError(t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion6)}).err)
	list = codec.AppendBytes(list, s.deleteUnmovedVersion(longName+"6"))
	s.deleteUnmovedVersion("short")
	require.Equal(t, 2, s.countIndexedTombstones())

	require.NoError(t, s.applyAll(s.encodePut("live"))[0].err)
	require.NoError(t, s.GetLocalReader().ScanRecords(catalog.GetAllSlots(), nil, func(key record.Key, value record.Value) bool {
		if value.IsLive() {
			list = codec.AppendBytes(list, key)
		}
		return true
	}))
	require.NoError(t, s.applyCurrent(catalog.OpPurgeListedTombstones, list).err)
	require.Equal(t, 4, s.requireCountersMatchRecords(), "the slots have a source")

	fence := catalog.Fence{Source: clustermap.Source{Set: 2, SealEpoch: 2}, Target: 1, Slots: catalog.GetAllSlots()}
	require.NoError(t, s.applyJSON(catalog.OpDropSource, fence).err)
	require.NoError(t, s.applyCurrent(catalog.OpPurgeListedTombstones, append(list, list...)).err)
	require.Equal(t, 2, s.requireCountersMatchRecords())
	s.applyJSON(catalog.OpPurgeTombstones, catalog.GetAllSlots())
	require.Equal(t, 1, s.requireCountersMatchRecords())
	require.Zero(t, s.countIndexedTombstones())
}
