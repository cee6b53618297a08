package extent

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
)

// Slow clients can hold all buffers, and so can the Readers of copies, which wait for their Writers.
func TestLargeUploadProceedsWithoutBuffersAndWithAFullSSD(t *testing.T) {
	skipIfShort(t)
	for name, isFullAtStart := range map[string]bool{"full at the start": true, "full in mid-upload": false} {
		t.Run(name, func(t *testing.T) {
			runStagedCluster(t, 4, 1, func(t *testing.T, c *testCluster) {
				fillSSD := func() { c.writer.spool.fs.(*drivetest.FS).SetCapacity(1) }
				require.True(t, c.writer.streamBuffers.TryAcquire(maxStreamBufferBytes))
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				data := c.generateData(MinOwnedBytes + 1<<20)
				startUpload := func() *Writer {
					writer := c.writer.NewWriter(ctx, testSet, clustermap.SlotRange{}, int64(len(data)))
					require.NoError(t, writer.ClaimSpace())
					fillSSD()
					_, err := writer.Write(data[:1])
					require.NoError(t, err)
					return writer
				}
				for index := 0; isFullAtStart && index < 10; index++ {
					fillSSD()
					defer startUpload().Close()
				}
				writer := startUpload()
				defer writer.Close()
				_, err := writer.Write(data[1:])
				require.NoError(t, err)
				location, err := writer.Finish()
				require.NoError(t, err)
				c.commitBody(data, location)
				c.requireBodies(c.reader)
			})
		})
	}
}

// startLargeUploads opens count uploads while no stream buffer is free, calls beforeWrites, and sends one byte of each.
func (c *testCluster) startLargeUploads(count int, beforeWrites func()) error {
	require.True(c.test, c.writer.streamBuffers.TryAcquire(maxStreamBufferBytes))
	ctx, cancel := context.WithTimeout(c.test.Context(), 24*time.Second)
	defer cancel()
	writers := make([]*Writer, count)
	for index := range writers {
		writers[index] = c.writer.NewWriter(ctx, testSet, clustermap.SlotRange{}, MinOwnedBytes+1)
		defer writers[index].Close()
		require.NoError(c.test, writers[index].openSegment())
	}
	beforeWrites()
	for _, writer := range writers {
		if _, err := writer.Write([]byte{1}); err != nil {
			return err
		}
	}
	return nil
}

func TestSlowUploadsProceedIfTheSpoolHasNoRoomForAStripe(t *testing.T) {
	runStagedCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		const capacity, remainingBytes = 1 << 30, MaxPackedBytes + 1<<20
		c.writer.spool.fs.(*drivetest.FS).SetCapacity(capacity)
		file := c.writer.NewSpoolFile((capacity-format.GetReservedBytes(capacity))/spoolDivisor - remainingBytes)
		require.NotNil(t, file)
		defer file.Close()
		require.NoError(t, c.startLargeUploads(4, func() {}))
	})
}

func TestSlowUploadsProceedAfterTheSSDFills(t *testing.T) {
	runStagedCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.startLargeUploads(4, func() { c.writer.spool.fs.(*drivetest.FS).SetCapacity(1) }))
	})
}

func TestUploadKeepsItsSyncedAndUnsyncedBytesWhenItChangesToSmallCells(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		require.True(t, c.writer.streamBuffers.TryAcquire(maxStreamBufferBytes))
		const syncedBytes, firstBytes = 2 * largeUploadSyncBytes, 2*largeUploadSyncBytes + 9<<20
		data := c.generateData(firstBytes + 9<<20)
		writer := c.writer.NewWriter(t.Context(), testSet, clustermap.SlotRange{}, int64(len(data)))
		defer writer.Close()
		require.NoError(t, writer.ClaimSpace())
		_, err := writer.Write(data[:firstBytes])
		require.NoError(t, err)
		c.writer.spool.retryTime = time.Now().Add(time.Hour) // It gives no further file.
		_, err = writer.Write(data[firstBytes:])
		require.NoError(t, err)
		location, err := writer.Finish()
		require.NoError(t, err)
		require.Len(t, location, 2)
		require.InDelta(t, syncedBytes, location[0].Length, 4<<20)
		require.NoError(t, writer.Verify())
		c.commitBody(data, location)
		c.requireBodies(c.reader)
	})
}
