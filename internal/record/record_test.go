package record

import (
	"bytes"
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const exampleCount = 500

var sequenceGenerator = rapid.Custom(func(t *rapid.T) Sequence {
	return Sequence{clustermap.Epoch(rapid.Uint32Min(1).Draw(t, "epoch")), rapid.Uint64().Draw(t, "position")}
})

var identityGenerator = rapid.Custom(func(t *rapid.T) Identity {
	key := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, '/', 'a', 0xff}), 1, 4).Draw(t, "key")
	return Identity{
		Slot: 7, Kind: KindVersion, Bucket: 3, Key: string(key), Sequence: sequenceGenerator.Draw(t, "sequence"),
	}
})

func newFullRecord() Record {
	return Record{
		Identity: Identity{
			Slot: 40000, Kind: KindPart, Bucket: 9, Key: "a\x00/b", Upload: Sequence{2, 5}, PartNumber: 10000,
			Sequence: Sequence{3, 1 << 40},
		},
		Immutable: Immutable{
			ModTime: 1e18, Null: true, Size: 30, BodyCRC: 77, MD5: [16]byte{1, 2},
			Checksum: Checksum{ChecksumSHA1, true, []byte{4, 5}},
			Headers:  []clustermap.Pair{{Name: "content-type", Value: "video/mp4"}},
			Parts:    []Part{{1, 20, []byte{6}, Salt{}}, {3, 10, nil, Salt{}}},
			Origin:   Sequence{1, 1},
		},
		Mutable: Mutable{
			Revision: Sequence{4, 2}, Tags: []clustermap.Pair{{Name: "k", Value: "v"}},
			RetentionMode: clustermap.RetentionCompliance,
			RetainUntil:   99, LegalHold: true, Remote: Remote{"COLD", "object"}, RestoreExpiry: 5,
		},
		Location: Location{{1, 100, 20}, {2, 0, 10}},
	}
}

func newTransformedRecord() Record {
	transformed := newFullRecord()
	transformed.Size, transformed.Transform = 25, Transform{Key: KeyReference{ID: 9, KMSKeyID: "studio"}, StoredSize: 30, PlainCRC: 88}
	transformed.Parts[0].Size, transformed.Parts[0].Salt = 15, Salt{1, 2}
	return transformed
}

func TestTransformedRecordHasBothSizes(t *testing.T) {
	original := newTransformedRecord()
	value := original.Encode()
	_, err := ParseNewValue(value.WithoutLocation().Bytes())
	require.NoError(t, err)
	damaged := value.Clone()
	damaged.getImmutableSection()[0] ^= 1
	for _, actual := range []Value{value, NewPlaceholder(damaged, PlaceholderFields{MayBeTransformed: true})} {
		require.EqualValues(t, 25, actual.PlainSize())
		require.EqualValues(t, 30, actual.StoredSize())
		require.EqualValues(t, 30, actual.VersionCounts(KindVersion).Bytes)
		require.EqualValues(t, 77, actual.DecodeSummary().BodyCRC)
	}
	upload := Record{Immutable: Immutable{Transform: Transform{Key: KeyReference{ID: 9}}}}
	require.False(t, upload.Encode().NeedsBody())
	upload.Marker = true
	_, err = ParseNewValue(upload.Encode().Bytes())
	require.ErrorContains(t, err, "be no marker")
}

func TestRemoveTransformYieldsThePlainRecord(t *testing.T) {
	original := newTransformedRecord()
	plain := original
	plain.RemoveTransform()
	require.Equal(t, newTransformedRecord(), original)
	require.EqualValues(t, 88, plain.BodyCRC)
	require.Zero(t, plain.Transform)
	require.Zero(t, plain.Parts[0].Salt)
}

func TestPlaceholderBelowFormatVersion5IsNeverTransformed(t *testing.T) {
	original := newFullRecord()
	damaged := original.Encode()
	damaged.data[1] ^= flagTransformed
	salvaged, err := NewPlaceholder(damaged, PlaceholderFields{Null: true}).DecodeSalvaged()
	require.NoError(t, err)
	require.Equal(t, original.Immutable, salvaged.Immutable)
	require.Equal(t, original.Mutable, salvaged.Mutable)
}

func TestEncodeRoundTrip(t *testing.T) {
	identity := Identity{Slot: 1, Kind: KindVersion, Bucket: 1, Key: "k", Sequence: Sequence{1, 1}}
	for _, expected := range []Record{
		newFullRecord(),
		newTransformedRecord(),
		{Identity: identity, Tombstone: true},
		{Identity: identity, Immutable: Immutable{ModTime: 5, Marker: true}},
		{Identity: identity},
	} {
		key := expected.AppendKey(nil)
		require.NoError(t, key.Validate())
		actual, err := Decode(key, expected.Encode())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestKeysSortByObjectKeyThenNewestFirst(t *testing.T) {
	for seed := range exampleCount {
		a, b := identityGenerator.Example(2*seed), identityGenerator.Example(2*seed+1)
		expected := cmp.Or(cmp.Compare(a.Key, b.Key), b.Sequence.Compare(a.Sequence))
		require.Equal(t, expected, bytes.Compare(a.AppendKey(nil), b.AppendKey(nil)), "%+v %+v", a, b)
	}
}

func TestParseIDRejectsMistypedID(t *testing.T) {
	for seed := range exampleCount {
		expected := sequenceGenerator.Example(seed)
		id := []byte(expected.FormatID())
		actual, ok := ParseID(string(id))
		require.True(t, ok)
		require.Equal(t, expected, actual)
		id[seed%len(id)] ^= 1
		_, ok = ParseID(string(id))
		require.False(t, ok)
	}
}

func TestEveryBitFlipBeforeTheLocationIsDetected(t *testing.T) {
	originals := []Record{newFullRecord(), newTransformedRecord()}
	for nameLength := range 128 { // One flip makes a length of 32 or 64 zero, and the section may then parse as ranges.
		originals = append(originals, Record{Immutable: Immutable{Size: 1}, Mutable: Mutable{
			LegalHold: true, RetainUntil: int64(nameLength % 2), Remote: Remote{Object: strings.Repeat("o", nameLength/2)},
		}})
	}
	for _, original := range originals {
		data := original.Encode().WithoutLocation().Bytes()
		for bit := range 8 * len(data) {
			damaged := bytes.Clone(data)
			damaged[bit/8] ^= 1 << (bit % 8)
			value, err := ParseValue(damaged)
			require.True(t, err != nil || !value.IsIntact(), "bit %d", bit)
		}
	}
}

func TestParseValueNamesUnknownFormatVersion(t *testing.T) {
	_, err := ParseValue([]byte{2, flagTombstone, 0, 0})
	require.ErrorContains(t, err, "record format version 2 is not supported")
}

func TestUnknownFlagsAreRefused(t *testing.T) {
	_, err := ParseValue([]byte{valueFormatVersion, flagTombstone | (knownFlags + 1), 0, 0})
	require.ErrorContains(t, err, "unknown record flags")

	value := (&Record{Mutable: Mutable{LegalHold: true}}).Encode()
	value.getMutableSection()[digestBytes] |= knownMutableFlags + 1
	_, err = value.readMutableFields()
	require.ErrorContains(t, err, "mutable flags")
}

func TestMerge(t *testing.T) {
	stored := (&Record{Immutable: Immutable{Size: 10, MD5: [16]byte{1}}, Location: Location{{1, 0, 10}}}).Encode()
	other := (&Record{Immutable: Immutable{Size: 10, MD5: [16]byte{2}}}).Encode()
	tagged := stored.WithMutable(&Mutable{Revision: Sequence{2, 1}, Tags: []clustermap.Pair{{Name: "a"}}})
	held := stored.WithMutable(&Mutable{Revision: Sequence{2, 1}, LegalHold: true})
	tiered := stored.WithMutable(&Mutable{Revision: Sequence{2, 2}, Remote: Remote{"COLD", "x"}})
	corrupt := stored.Clone()
	corrupt.Bytes()[30] ^= 1
	placeholder := NewPlaceholder(corrupt, PlaceholderFields{})
	for name, test := range map[string]struct {
		a, b, expected Value
		expectedError  error
	}{
		"both absent":                   {},
		"one absent":                    {a: stored, expected: stored},
		"equal":                         {a: stored, b: stored, expected: stored},
		"tombstone wins":                {a: tagged, b: NewTombstone(0), expected: NewTombstone(0)},
		"newer revision takes the body": {a: tagged.WithoutLocation(), b: stored, expected: tagged},
		"transition drops the body":     {a: tiered, b: stored, expected: tiered},
		"corrupt copy loses":            {a: corrupt, b: stored, expected: stored},
		"placeholder loses":             {a: placeholder, b: stored, expected: stored},
		"placeholder moves":             {a: placeholder, b: placeholder, expected: placeholder},
		"only copy is corrupt":          {a: corrupt, expectedError: ErrCorrupt},
		"immutable parts differ":        {a: other, b: stored, expectedError: ErrConflict},
		"one revision differs":          {a: held, b: tagged, expectedError: ErrConflict},
	} {
		t.Run(name, func(t *testing.T) {
			for _, operands := range [][2]Value{{test.a, test.b}, {test.b, test.a}} {
				merged, err := Merge(operands[0], operands[1])
				require.ErrorIs(t, err, test.expectedError)
				require.Equal(t, test.expected, merged)
			}
		})
	}
	merged, err := Merge(stored, stored.WithLocation(Location{{2, 0, 10}}))
	require.NoError(t, err)
	require.Equal(t, stored.Location(), merged.Location())
}

func TestLocationSlice(t *testing.T) {
	location := Location{{1, 100, 20}, {2, 0, 10}}
	require.Equal(t, Location{{1, 115, 5}, {2, 0, 3}}, location.Slice(15, 8))
	require.Equal(t, Location{{2, 0, 10}}, location.Slice(20, 10))
	require.Empty(t, location.Slice(5, 0))
}

func FuzzDecode(f *testing.F) {
	for _, seed := range []Record{newFullRecord(), newTransformedRecord()} {
		f.Add([]byte(seed.AppendKey(nil)), seed.Encode().Bytes())
	}
	f.Fuzz(func(t *testing.T, key, data []byte) {
		value, err := ParseValue(data)
		if err != nil || Key(key).Validate() != nil {
			return
		}
		value.Revision()
		value.VersionCounts(Key(key).Kind())
		if value.IsLive() {
			require.Equal(t, value.PlainSize(), value.DecodeSummary().Size)
			_, err := NewPlaceholder(value, PlaceholderFields{MayBeTransformed: len(data)%2 == 0}).DecodeSalvaged()
			require.NoError(t, err)
		}
		decoded, err := Decode(key, value)
		if err != nil {
			return
		}
		again, err := Decode(key, decoded.Encode())
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	})
}
