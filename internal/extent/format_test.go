package extent

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func FuzzFrame(f *testing.F) {
	f.Add([]byte("payload"), int64(7), uint16(4090), byte(1))
	f.Fuzz(func(t *testing.T, payload []byte, frameIndex int64, position uint16, flippedBits byte) {
		shard := shardID{set: 1, extent: 2, shard: 3}
		require.LessOrEqual(t, shard.checkFrame(payload, frameIndex), maxStripeFill)
		frame := make([]byte, frameBytes)
		copy(frame, payload)
		shard.sealFrame(frame, frameIndex, 99)
		require.Equal(t, 99, shard.checkFrame(frame, frameIndex))
		require.Zero(t, shard.checkFrame(frame, frameIndex+1))
		require.Zero(t, shard.checkFrame(frame[:frameBytes-1], frameIndex))
		for _, other := range []shardID{{2, 2, 3}, {1, 3, 3}, {1, 2, 4}} {
			require.Zero(t, other.checkFrame(frame, frameIndex))
		}
		frame[position%frameBytes] ^= flippedBits
		require.Equal(t, flippedBits != 0, shard.checkFrame(frame, frameIndex) == 0)
	})
}

func encodeTestBatch(salt uint64, data []byte) []byte {
	return encodeBatch([]journalEntry{{fragment: fragment{extent: 1, data: data}}}, salt)
}

func FuzzJournalSegment(f *testing.F) {
	f.Add(encodeTestBatch(5, []byte("body"))[:64])
	f.Fuzz(func(t *testing.T, segment []byte) {
		entries, salt := decodeSegment(segment)
		for _, entry := range entries {
			decoded, _, isIntact := decodeEntry(segment[entry.position:], salt)
			require.True(t, isIntact)
			require.Equal(t, entry.fragment, decoded)
		}
	})
}

func FuzzRequests(f *testing.F) {
	f.Add(encodeIntegers(1, 2, 0, 100, 1024))
	f.Add(writeRequest{extent: 1, offset: frameBytes}.encodeSuffix())
	f.Fuzz(func(t *testing.T, request []byte) {
		if pieces, replyBytes, err := decodePieces(request); err == nil {
			for _, piece := range pieces {
				require.LessOrEqual(t, piece.replyOffset+piece.length, replyBytes)
			}
		}
		if write, err := decodeWriteRequest(request); err == nil {
			require.Equal(t, request, slices.Concat(write.frames, write.encodeSuffix()))
		}
		for _, decoded := range readFragments(codec.NewReader(request)) {
			require.True(t, bytes.Contains(request, decoded.data))
		}
	})
}

func TestJournalSegmentSkipsCorruptBatchesAndEarlierUses(t *testing.T) {
	corrupt := encodeTestBatch(5, []byte("corrupt"))
	corrupt[batchHeaderBytes+entryHeaderBytes] ^= 1
	entries, _ := decodeSegment(slices.Concat(
		encodeTestBatch(5, []byte("first")), corrupt, encodeTestBatch(5, []byte("third")), encodeTestBatch(4, []byte("earlier use"))))
	require.Len(t, entries, 2)
	require.Equal(t, "first", string(entries[0].data))
	require.Equal(t, "third", string(entries[1].data))
}

func TestUnknownDiskFormatIsRefused(t *testing.T) {
	disk := drivetest.NewFS()
	require.NoError(t, disk.MkdirAll(rootDirectory+"/v2"))
	require.ErrorContains(t, prepareDirectories(disk), `extent format "v2" is not supported`)
}
