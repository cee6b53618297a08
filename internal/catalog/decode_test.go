package catalog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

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
	version := record.Record{Identity: record.Identity{Kind: record.KindVersion, Bucket: 1, Key: "key", Sequence: record.Sequence{Epoch: 1, Position: 2}}}
	key, value := version.AppendKey(nil), version.Encode()
	f.Add(encodeWalkRequest(Fence{Slots: getAllSlots()}, []WalkEntry{{key, value}}))
	f.Add(appendReceipt(nil, key, value))
	f.Add(appendSourcePage(nil, key, key, 0, codec.AppendBytes(codec.AppendBytes(nil, key), value.Bytes())))
	f.Add((&CompleteRequest{Parts: []CompletedPart{{Number: 1, ETag: "00ff"}}}).encode())
	f.Add((&listQuery{mode: ListVersions, prefix: "a", delimiter: "/"}).encode())
	f.Add((&Task{Kind: record.KindIntent, Remote: record.Remote{Tier: "COLD"}}).encode())
	f.Add((&progress{appliedIndex: 1}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, decodeListQuery, (*listQuery).encode)
		requireRoundTrip(t, data, decodeProgress, (*progress).encode)
		if fence, entries, err := decodeWalkRequest(data); err == nil {
			for _, entry := range entries {
				require.True(t, fence.Slots.Contains(entry.Value.Slot()))
				require.NotEqual(t, receiptAbsent, readReceipt(codec.NewReader(appendReceipt(nil, entry.Key, entry.Value))).status)
			}
		}
		if request, err := decodeCompleteRequest(data); err == nil {
			require.Less(t, len(request.Parts), len(data))
		}
		for _, entry := range readSourcePage(codec.NewReader(data), 1).entries {
			require.NoError(t, entry.key.Validate())
		}
		// The remaining decoders must not panic.
		readReceipt(codec.NewReader(data))
		readTask(codec.NewReader(data))
		readSlotCounters(codec.NewReader(data))
		_, _ = decodeWriteResult(data, nil)
		_, _ = decodeRecord(data)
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
