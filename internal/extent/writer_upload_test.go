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
				fillSSD := func() { c.writer.sets.config.SSD.(*drivetest.FS).SetCapacity(1) }
				require.True(t, c.writer.buffers.getBudget(t.Context()).TryAcquire(maxStreamBufferBytes))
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
func startLargeUploads(c *testCluster, count int, beforeWrites func()) error {
	require.True(c.test, c.writer.buffers.getBudget(c.test.Context()).TryAcquire(maxStreamBufferBytes))
	ctx, cancel := context.WithTimeout(c.test.Context(), 24*time.Second)
	defer cancel()
	writers := make([]*Writer, count)
	for index := range writers {
		writers[index] = c.writer.NewWriter(ctx, testSet, clustermap.SlotRange{}, MinOwnedBytes+1)
		defer writers[index].Close()
		require.NoError(c.test, writers[index].OpenSegment())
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
		c.writer.sets.config.SSD.(*drivetest.FS).SetCapacity(capacity)
		file := c.writer.NewSpoolFile((capacity-format.GetReservedBytes(capacity))/spoolDivisor - remainingBytes)
		require.NotNil(t, file)
		defer file.Close()
		require.NoError(t, startLargeUploads(c, 4, func() {}))
	})
}

func TestSlowUploadsProceedAfterTheSSDFills(t *testing.T) {
	runStagedCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		require.NoError(t, startLargeUploads(c, 4, func() { c.writer.sets.config.SSD.(*drivetest.FS).SetCapacity(1) }))
	})
}

func TestUploadKeepsItsSyncedAndUnsyncedBytesWhenItChangesToSmallCells(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		require.True(t, c.writer.buffers.getBudget(t.Context()).TryAcquire(maxStreamBufferBytes))
		const syncedBytes, firstBytes = 2 * largeUploadSyncBytes, 2*largeUploadSyncBytes + 9<<20
		data := c.generateData(firstBytes + 9<<20)
		writer := c.writer.NewWriter(t.Context(), testSet, clustermap.SlotRange{}, int64(len(data)))
		defer writer.Close()
		require.NoError(t, writer.ClaimSpace())
		_, err := writer.Write(data[:firstBytes])
		require.NoError(t, err)
		c.writer.SuspendSpool(time.Hour)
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

func TestUploadClaimsItsSpaceBeforeItsFirstByte(t *testing.T) {
	skipIfShort(t)
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		for _, disk := range c.drives {
			disk.SetCapacity(12 << 20)
		}
		const size = 8 << 20
		c.writeBulk(24 << 20)
		first := c.writer.NewWriter(t.Context(), testSet, clustermap.SlotRange{}, size)
		defer first.Close()
		require.NoError(t, first.ClaimSpace())
		time.Sleep(time.Second)
		second := c.writer.NewWriter(t.Context(), testSet, clustermap.SlotRange{}, size)
		defer second.Close()
		require.ErrorIs(t, second.ClaimSpace(), ErrNoSpace)

		data := c.generateData(size)
		_, err := first.Write(data)
		require.NoError(t, err)
		location, err := first.Finish()
		require.NoError(t, err)
		c.commitBody(data, location)
		c.requireBodiesWithout(0, 1)
	})
}

func TestUploadsThatNeverArriveHoldLittleSpace(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const capacity = 10 << 30
		c.drives[0].SetCapacity(capacity)
		for range 100 {
			writer := c.writer.NewWriter(t.Context(), testSet, clustermap.SlotRange{}, 1<<30)
			defer writer.Close()
			require.NoError(t, writer.ClaimSpace())
		}
		usage, err := c.drives[0].GetUsage()
		require.NoError(t, err)
		require.LessOrEqual(t, capacity-usage.AvailableBytes, int64(512<<20))
	})
}

func TestSpoolFileReplaysItsBytesAndDetectsCorruption(t *testing.T) {
	runStagedCluster(t, 1, 0, func(t *testing.T, c *testCluster) {
		data := c.generateData(2500)
		file := c.writer.NewSpoolFile(int64(len(data)))
		defer file.Close()
		_, err := file.Write(data)
		require.NoError(t, err)
		var replayed []byte
		visit := func(part []byte) error { replayed = append(replayed, part...); return nil }
		require.NoError(t, file.Replay(visit, make([]byte, 1000), make([]byte, 300)))
		require.Equal(t, data, replayed)

		_, err = file.GetFile().WriteAt([]byte{^data[5]}, 5)
		require.NoError(t, err)
		require.ErrorIs(t, file.Replay(visit, make([]byte, 1000)), ErrUnavailable)
		require.Nil(t, c.writer.NewSpoolFile(1), "the client's retry bypasses the SSD")
		require.Nil(t, c.reader.NewSpoolFile(1), "a node without an SSD has no spool")
	})
}

func TestLargeUploadHasLargeCellsWithOrWithoutMemory(t *testing.T) {
	skipIfShort(t)
	for name, heldBytes := range map[string]int64{"memory": 0, "temporary files": maxStreamBufferBytes} {
		t.Run(name, func(t *testing.T) {
			runStagedCluster(t, 4, 1, func(t *testing.T, c *testCluster) {
				require.True(t, c.writer.buffers.getBudget(t.Context()).TryAcquire(heldBytes))
				location, err := c.streamBody(MinOwnedBytes+1<<20, func() { c.cutPower(1, nil) })
				require.NoError(t, err)
				descriptor, _, _ := c.registry.GetExtent(t.Context(), testSet, location[0].Extent)
				require.Greater(t, descriptor.Layout.CellBytes, 1<<20)
				require.True(
					t,
					c.writer.buffers.getBudget(t.Context()).TryAcquire(maxStreamBufferBytes-heldBytes),
					"the upload leaked memory",
				)
				require.Zero(t, c.writer.CountSpoolFiles())
				c.requireBodiesWithout(0)
			})
		})
	}
}
