package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func encodeChanged(change func(*record.Record)) record.Value {
	version := record.Record{
		Immutable: record.Immutable{Size: 10},
		Mutable:   record.Mutable{Revision: record.Sequence{Epoch: 1, Position: 5}, LegalHold: true},
		Location:  record.Location{{Extent: 1, Length: 10}},
	}
	change(&version)
	return version.Encode()
}

func TestReceiptCoversOnlyAnEquivalentRecord(t *testing.T) {
	key := (&record.Identity{Kind: record.KindVersion, Bucket: 1, Key: "key"}).AppendKey(nil)
	original := encodeChanged(func(*record.Record) {})
	corrupt := original.Clone()
	corrupt.Bytes()[6] ^= 1 // in the stored digest of the immutable part
	for name, test := range map[string]struct {
		source, target record.Value
		expectedError  string
	}{
		"equal":   {original, original, ""},
		"deleted": {corrupt, record.NewTombstone(0), ""},
		"newer revision": {original,
			encodeChanged(func(r *record.Record) { r.Revision.Position, r.LegalHold = 6, false }), ""},
		"corrupt source": {corrupt, original, "source record does not match its digest"},
		"corrupt target": {original, corrupt, "target record does not match its digest"},
		"absent":         {original, record.Value{}, "no such record"},
		"other time": {original, encodeChanged(func(r *record.Record) { r.ModTime++ }),
			"differs in its immutable part"},
		"no body":        {original, original.WithoutLocation(), "no body"},
		"short body":     {original, encodeChanged(func(r *record.Record) { r.Location[0].Length-- }), "no body"},
		"older revision": {original, encodeChanged(func(r *record.Record) { r.Revision.Position-- }), "mutable part"},
		"lost hold":      {original, encodeChanged(func(r *record.Record) { r.LegalHold = false }), "mutable part"},
	} {
		t.Run(name, func(t *testing.T) {
			entries := []WalkEntry{{key, test.source}}
			receipts := []Receipt{ReadReceipt(codec.NewReader(AppendReceipt(nil, key, test.target)))}
			var abbreviator ReceiptAbbreviator
			abbreviator.AddReceipt(&entries[0], test.target)
			require.Equal(t, receipts, ReadAbbreviatedReceipts(codec.NewReader(abbreviator.Finish()), entries))
			if err := receipts[0].CheckCovers(&entries[0]); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.Equal(t, test.expectedError == "", EncodeRemove(Fence{Run: 1}, entries, receipts) != nil)
			// Outside a run, only deleted versions leave their source.
			require.Equal(t, name == "deleted", EncodeRemove(Fence{}, entries, receipts) != nil)
		})
	}
}

func TestReceiptSupersedesARecordOnlyByALaterRevisionWithoutABody(t *testing.T) {
	key := (&record.Identity{Kind: record.KindVersion, Bucket: 1, Key: "key"}).AppendKey(nil)
	encodeTiered := func(position uint64, modTime int64) record.Value {
		return encodeChanged(func(r *record.Record) {
			r.Revision.Position, r.Remote, r.Location, r.ModTime = position, record.Remote{Tier: "COLD", Object: "object"}, nil, modTime
		})
	}
	mayRemove := func(target record.Value) bool {
		receipt := ReadReceipt(codec.NewReader(AppendReceipt(nil, key, target)))
		return EncodeRemove(Fence{}, []WalkEntry{{key, encodeTiered(6, 0)}}, []Receipt{receipt}) != nil
	}
	require.True(t, mayRemove(encodeTiered(7, 0)))
	require.False(t, mayRemove(encodeTiered(6, 0)))
	require.False(t, mayRemove(encodeTiered(7, 1)))
}

func TestAbbreviatedReceiptOfARecordThatChangedOnItsWayIsRefused(t *testing.T) {
	key := (&record.Identity{Kind: record.KindVersion, Bucket: 1, Key: "key"}).AppendKey(nil)
	sent, received := encodeChanged(func(*record.Record) {}), encodeChanged(func(r *record.Record) { r.Location[0].Offset++ })
	var abbreviator ReceiptAbbreviator
	abbreviator.AddReceipt(&WalkEntry{key, received}, received)
	r := codec.NewReader(abbreviator.Finish())
	require.Empty(t, ReadAbbreviatedReceipts(r, []WalkEntry{{key, sent}}))
	require.ErrorContains(t, r.Finish(), "records have digest")
}
