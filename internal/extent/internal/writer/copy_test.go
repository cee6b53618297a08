package writer_test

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
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/writer"
	"github.com/poolstore/poolstore/internal/record"
)

// divideBody returns adjacent ranges of rangeBytes in random order, and their bytes.
func divideBody(body extenttest.StoredBody, rangeBytes int) (ranges record.Location, parts [][]byte) {
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(len(body.Data) / rangeBytes) {
		ranges = body.Location.AppendSlice(ranges, int64(index*rangeBytes), int64(rangeBytes))
		parts = append(parts, body.Data[index*rangeBytes:][:rangeBytes])
	}
	return ranges, parts
}

// storeCopy returns the indexes of the ranges that were skipped, and checks the others.
func storeCopy(c *extenttest.Cluster, copied *writer.Copy, parts [][]byte) (skippedIndexes []int) {
	ctx := c.Test.Context()
	stream := c.Writer.NewWriter(ctx, extenttest.SetID, extenttest.AllSlots, copied.Ranges.Size())
	defer stream.Close()
	require.NoError(c.Test, copied.Store(ctx, stream))
	require.NoError(c.Test, stream.Verify())
	for index, expected := range parts {
		crc, err := copied.GetCRC(index, index+1)
		if err != nil {
			require.ErrorIs(c.Test, err, base.ErrUnrecoverable)
			skippedIndexes = append(skippedIndexes, index)
			continue
		}
		location := copied.AppendLocation(nil, index, index+1)
		require.Equal(c.Test, checksum.ComputeCRC64(expected), crc)
		require.True(c.Test, copied.HasBody(location, crc))
		require.False(c.Test, copied.HasBody(location, crc+1))
		actual, err := c.Reader.ReadBody(ctx, extenttest.SetID, location)
		require.NoError(c.Test, err)
		require.True(c.Test, bytes.Equal(expected, actual), "range %d differs", index)
	}
	return skippedIndexes
}

func TestCopyReturnsTheCRCAndLocationOfEachRange(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		ranges, parts := divideBody(c.WriteBulk(1_000_000), 10_000)
		ranges, parts = append(ranges[10:], ranges[20]), append(parts[10:], parts[20]) // with gaps, and one range twice
		for bufferCount, bufferBytes := range []int64{0, 3333, 70_001, 300_000} {
			copied := &writer.Copy{Source: extenttest.SetID, Ranges: ranges, BufferBytes: bufferBytes, BufferCount: bufferCount}
			require.Empty(t, storeCopy(c, copied, parts))
		}
	})
}

func TestAppendedCopyKeepsTheOrderOfItsRanges(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		ranges, parts := divideBody(c.WriteBulk(1_000_000), 100_000)
		stream := c.Writer.NewWriter(t.Context(), extenttest.SetID, extenttest.AllSlots, 0)
		defer stream.Close()
		require.NoError(t, (&writer.Copy{Source: extenttest.SetID, Ranges: ranges}).AppendTo(t.Context(), stream))
		_, err := stream.Write([]byte("suffix"))
		require.NoError(t, err)
		location, err := stream.Finish()
		require.NoError(t, err)
		actual, err := c.Reader.ReadBody(t.Context(), extenttest.SetID, location)
		require.NoError(t, err)
		require.True(t, bytes.Equal(append(bytes.Join(parts, nil), "suffix"...), actual))
	})
}

func TestCopySkipsOnlyTheRangesInALostStripe(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		body := c.WriteBulk(1_000_000)
		ranges, parts := divideBody(body, 10_000)
		for _, disk := range c.Drives {
			require.True(t, disk.FlipBit(format.GetShardPath(body.Location[0].Extent), 100_000))
		}
		stream := c.Writer.NewWriter(t.Context(), extenttest.SetID, extenttest.AllSlots, 0)
		defer stream.Close()
		require.ErrorIs(t, (&writer.Copy{Source: extenttest.SetID, Ranges: ranges}).Store(t.Context(), stream), base.ErrUnrecoverable)

		newCopy := func(bufferBytes int64) *writer.Copy {
			isLost := func(err error) bool { return errors.Is(err, base.ErrUnrecoverable) }
			return &writer.Copy{Source: extenttest.SetID, Ranges: ranges, BufferBytes: bufferBytes, BufferCount: 2, IsSkippable: isLost}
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
