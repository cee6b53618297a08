package statemachine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// requireRoundTrip checks that a message that decode accepts is equal after it is encoded and decoded again.
func requireRoundTrip[T any](t *testing.T, data []byte, decode func([]byte) (T, error), encode func(*T) []byte) {
	if decoded, err := decode(data); err == nil {
		again, err := decode(encode(&decoded))
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	version := record.Record{
		Identity: record.Identity{
			Kind: record.KindVersion, Bucket: 1, Key: "key", Sequence: record.Sequence{Epoch: 1, Position: 2},
		},
	}
	key, value := version.AppendKey(nil), version.Encode()
	f.Add(catalog.EncodeWalkRequest(catalog.Fence{Slots: catalog.GetAllSlots()},
		[]catalog.WalkEntry{{Key: key, Value: value}}))
	f.Add(catalog.AppendReceipt(nil, key, value))
	f.Add(appendSourcePage(nil, key, key, 0, codec.AppendBytes(codec.AppendBytes(nil, key), value.Bytes())))
	f.Add((&catalog.CompleteRequest{Parts: []catalog.CompletedPart{{Number: 1, ETag: "00ff"}}}).Encode())
	f.Add((&catalog.Task{Kind: record.KindIntent, Remote: record.Remote{Tier: "COLD"}}).Encode())
	f.Add((&progress{formatVersion: clustermap.BaseFormatVersion, appliedIndex: 1}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, decodeProgress, (*progress).encode)
		_, _ = catalog.DecodeRevisionPage(data)
		if fence, entries, err := catalog.DecodeWalkRequest(data); err == nil {
			for _, entry := range entries {
				require.True(t, fence.Slots.Contains(entry.Value.Slot()))
				require.NotZero(t, catalog.ReadReceipt(codec.NewReader(catalog.AppendReceipt(nil, entry.Key,
					entry.Value))))
			}
		}
		if request, err := catalog.DecodeCompleteRequest(data); err == nil {
			require.Less(t, len(request.Parts), len(data))
		}
		for _, entry := range readSourcePage(codec.NewReader(data), 1).entries {
			require.NoError(t, entry.key.Validate())
		}
		if keys, err := catalog.DecodeKeys(data); err == nil {
			for _, key := range keys {
				require.NoError(t, key.Validate())
			}
		}
		// The remaining decoders must not panic.
		catalog.ReadReceipt(codec.NewReader(data))
		catalog.ReadTask(codec.NewReader(data))
		catalog.ReadSlotCounters(codec.NewReader(data))
		_, _ = catalog.DecodeWriteResult(data, nil)
		_, _ = catalog.DecodeRecord(data)
		_, _ = decodeSourceRequest(data)
		_, _ = catalog.DecompressWalkRequest(data)
		catalog.ReadAbbreviatedReceipts(codec.NewReader(data), []catalog.WalkEntry{{Key: key, Value: value}})
	})
}

func FuzzSnapshotChunk(f *testing.F) {
	snapshot, err := newOwnerStore(f).OpenSnapshot()
	require.NoError(f, err)
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	require.NoError(f, err)
	require.NoError(f, snapshot.Close())
	f.Add(stream.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if pairs, err := readChunk(bytes.NewReader(data)); err == nil {
			require.True(t, bytes.HasPrefix(data[chunkHeaderBytes:], pairs))
		}
	})
}
