package hdd

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func newTestImage(t *testing.T, sizeBytes int64) *image {
	created, err := newImage("test", sizeBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(created.descriptor)) })
	return created
}

func TestImageReadsWhatWasWrittenLast(t *testing.T) {
	const blockCount = 2 * blocksPerChunk
	stored, expected := newTestImage(t, blockCount*blockBytes), make([]byte, blockCount*blockBytes)
	random := rand.New(rand.NewPCG(1, 2))
	drawRange := func() (offset int, data []byte) {
		length := 1 + random.IntN(40)
		return random.IntN(blockCount-length+1) * blockBytes, make([]byte, length*blockBytes)
	}
	for range 1000 {
		offset, data := drawRange()
		for end := blockBytes; end <= len(data); end += blockBytes {
			// The only byte that is not zero is in the suffix, just before it, or first.
			distances := []int{1, suffixBytes, suffixBytes + 1, blockBytes}
			data[end-distances[random.IntN(len(distances))]] = byte(random.Uint32())
		}
		require.NoError(t, stored.write(data, int64(offset)))
		copy(expected[offset:], data)

		offset, data = drawRange()
		data = bytes.Repeat([]byte{0xff}, len(data))
		require.NoError(t, stored.read(data, int64(offset)))
		require.True(t, bytes.Equal(expected[offset:][:len(data)], data), "%d bytes at offset %d differ", len(data), offset)
	}
}

func TestImageAllocatesNoPageForASparseBlock(t *testing.T) {
	stored, block := newTestImage(t, blocksPerChunk*blockBytes), make([]byte, blockBytes)
	block[blockBytes-suffixBytes] = 1
	require.NoError(t, stored.write(bytes.Repeat(block, blocksPerChunk), 0))
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(stored.descriptor, &status))
	require.Zero(t, status.Blocks)

	require.ErrorIs(t, stored.write(block, 512), unix.EINVAL)
	require.ErrorIs(t, stored.read(block, blocksPerChunk*blockBytes), unix.EINVAL)
}
