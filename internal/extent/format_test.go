package extent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
	})
}

func TestUnknownDiskFormatIsRefused(t *testing.T) {
	disk := drivetest.NewFS()
	require.NoError(t, disk.MkdirAll(rootDirectory+"/v2"))
	require.ErrorContains(t, prepareDirectories(disk), `extent format "v2" is not supported`)
}
