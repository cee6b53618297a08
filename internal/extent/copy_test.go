package extent

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
)

// divideBody returns adjacent ranges of rangeBytes in random order, and their bytes.
func divideBody(body storedBody, rangeBytes int) (ranges record.Location, parts [][]byte) {
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(body.data) / rangeBytes) {
		ranges = body.location.AppendSlice(ranges, int64(index*rangeBytes), int64(rangeBytes))
		parts = append(parts, body.data[index*rangeBytes:][:rangeBytes])
	}
	return ranges, parts
}

// storeCopy returns the indexes of the ranges that were skipped, and checks the others.
func storeCopy(c *testCluster, copied *Copy, parts [][]byte) (skippedIndexes []int) {
	ctx := c.test.Context()
	stream := c.writer.NewWriter(ctx, testSet, allSlots, copied.Ranges.Size())
	defer stream.Close()
	require.NoError(c.test, copied.Store(ctx, stream))
	require.NoError(c.test, stream.Verify())
	for index, expected := range parts {
		crc, err := copied.GetCRC(index, index+1)
		if err != nil {
			require.ErrorIs(c.test, err, ErrUnrecoverable)
			skippedIndexes = append(skippedIndexes, index)
			continue
		}
		location := copied.AppendLocation(nil, index, index+1)
		require.Equal(c.test, checksum.ComputeCRC64(expected), crc)
		require.True(c.test, copied.HasBody(location, crc))
		require.False(c.test, copied.HasBody(location, crc+1))
		actual, err := c.reader.ReadBody(ctx, testSet, location)
		require.NoError(c.test, err)
		require.True(c.test, bytes.Equal(expected, actual), "range %d differs", index)
	}
	return skippedIndexes
}

func TestCopyReturnsTheCRCAndLocationOfEachRange(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		ranges, parts := divideBody(c.writeBulk(1_000_000), 10_000)
		ranges, parts = append(ranges[10:], ranges[20]), append(parts[10:], parts[20]) // with gaps, and one range twice
		for bufferCount, bufferBytes := range []int64{0, 3333, 70_001, 300_000} {
			copied := &Copy{Source: testSet, Ranges: ranges, BufferBytes: bufferBytes, BufferCount: bufferCount}
			require.Empty(t, storeCopy(c, copied, parts))
		}
	})
}

func TestAppendedCopyKeepsTheOrderOfItsRanges(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		ranges, parts := divideBody(c.writeBulk(1_000_000), 100_000)
		stream := c.writer.NewWriter(t.Context(), testSet, allSlots, 0)
		defer stream.Close()
		require.NoError(t, (&Copy{Source: testSet, Ranges: ranges}).AppendTo(t.Context(), stream))
		_, err := stream.Write([]byte("suffix"))
		require.NoError(t, err)
		location, err := stream.Finish()
		require.NoError(t, err)
		actual, err := c.reader.ReadBody(t.Context(), testSet, location)
		require.NoError(t, err)
		require.True(t, bytes.Equal(append(bytes.Join(parts, nil), "suffix"...), actual))
	})
}

func TestCopySkipsOnlyTheRangesInALostStripe(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		body := c.writeBulk(1_000_000)
		ranges, parts := divideBody(body, 10_000)
		for _, disk := range c.drives {
			require.True(t, disk.FlipBit(format.GetShardPath(body.location[0].Extent), 100_000))
		}
		stream := c.writer.NewWriter(t.Context(), testSet, allSlots, 0)
		defer stream.Close()
		require.ErrorIs(t, (&Copy{Source: testSet, Ranges: ranges}).Store(t.Context(), stream), ErrUnrecoverable)

		newCopy := func(bufferBytes int64) *Copy {
			isLost := func(err error) bool { return errors.Is(err, ErrUnrecoverable) }
			return &Copy{Source: testSet, Ranges: ranges, BufferBytes: bufferBytes, BufferCount: 2, IsSkippable: isLost}
		}
		for _, bufferBytes := range []int64{999, 70_001} { // The first loses ranges whose first bytes are already written.
			skippedCount := len(storeCopy(c, newCopy(bufferBytes), parts))
			require.True(t, skippedCount >= 4 && skippedCount <= 8, "a frame of each data shard is lost, and %d ranges were skipped", skippedCount)
		}

		restored := newCopy(70_001)
		restored.OpenBackup = func(_ context.Context, index int, offset, length int64, _ error) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(parts[index][offset:][:length])), nil
		}
		require.Empty(t, storeCopy(c, restored, parts))
	})
}
