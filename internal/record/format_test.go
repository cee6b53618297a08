package record

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// A move copies encoded bytes, so a record of the oldest supported format must keep
// decoding, passing its digests and merging. Never regenerate these constants.
const (
	format1Key   = "040100000003612f620001fffffffdfffffffffffffff6"
	format1Value = "0104138840b27fbecf19a11ff40de0b6b3a7640000070000000000000008010000000000000000000000000000000101" +
		"0104313233340101680176000107043536373801041a608355f72f10bb880b020a0101740176021604434f4c44016f18" +
		"010207"
)

func TestFormat1RecordStillMoves(t *testing.T) {
	expected := Record{
		Identity: Identity{Slot: 5000, Kind: KindVersion, Bucket: 3, Key: "a/b", Sequence: Sequence{2, 9}},
		Immutable: Immutable{
			ModTime: 1e18, Null: true, Size: 7, BodyCRC: 8, MD5: [16]byte{1},
			Checksum: Checksum{ChecksumCRC32, true, []byte("1234")},
			Headers:  []clustermap.Pair{{Name: "h", Value: "v"}}, Parts: []Part{{1, 7, []byte("5678"), Salt{}}},
			Origin: Sequence{1, 4},
		},
		Mutable: Mutable{
			Revision: Sequence{2, 10}, Tags: []clustermap.Pair{{Name: "t", Value: "v"}},
			RetentionMode: clustermap.RetentionCompliance,
			RetainUntil:   11, LegalHold: true, Remote: Remote{"COLD", "o"}, RestoreExpiry: 12,
		},
		Location: Location{{Extent: 1, Offset: 2, Length: 7}},
	}
	key, err := hex.DecodeString(format1Key)
	require.NoError(t, err)
	data, err := hex.DecodeString(format1Value)
	require.NoError(t, err)
	value, err := ParseValue(data)
	require.NoError(t, err)
	imported, err := Merge(Value{}, value)
	require.NoError(t, err)
	actual, err := Decode(key, imported)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, data, expected.Encode().Bytes(), "a plain body must keep its encoding")
}
