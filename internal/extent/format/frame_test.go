package format

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzFrame(f *testing.F) {
	f.Add([]byte("payload"), int64(7), uint16(4090), byte(1))
	f.Fuzz(func(t *testing.T, payload []byte, frameIndex int64, position uint16, flippedBits byte) {
		shard := ShardID{Set: 1, Extent: 2, Shard: 3}
		require.LessOrEqual(t, shard.CheckFrame(payload, frameIndex), MaxStripeFill)
		frame := make([]byte, FrameBytes)
		copy(frame, payload)
		shard.SealFrame(frame, frameIndex, 99)
		require.Equal(t, 99, shard.CheckFrame(frame, frameIndex))
		require.Zero(t, shard.CheckFrame(frame, frameIndex+1))
		require.Zero(t, shard.CheckFrame(frame[:FrameBytes-1], frameIndex))
		for _, other := range []ShardID{{2, 2, 3}, {1, 3, 3}, {1, 2, 4}} {
			require.Zero(t, other.CheckFrame(frame, frameIndex))
		}
		frame[position%FrameBytes] ^= flippedBits
		require.Equal(t, flippedBits != 0, shard.CheckFrame(frame, frameIndex) == 0)
	})
}
