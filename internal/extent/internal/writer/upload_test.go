package writer_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/writer"
)

// Slow clients can hold all buffers, and so can the Readers of copies, which wait for their Writers.
func TestLargeUploadProceedsWithoutBuffersAndWithAFullSSD(t *testing.T) {
	extenttest.SkipIfShort(t)
	for name, isFullAtStart := range map[string]bool{"full at the start": true, "full in mid-upload": false} {
		t.Run(name, func(t *testing.T) {
			extenttest.RunStagedCluster(t, 4, 1, func(t *testing.T, c *extenttest.Cluster) {
				fillSSD := func() { c.Writer.Sets.Config.SSD.(*drivetest.FS).SetCapacity(1) }
				require.True(t, c.Writer.Buffers.GetBudget(t.Context()).TryAcquire(base.MaxStreamBufferBytes))
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				data := c.GenerateData(writer.MinOwnedBytes + 1<<20)
				startUpload := func() *writer.Writer {
					writer := c.Writer.NewWriter(ctx, extenttest.SetID, clustermap.SlotRange{}, int64(len(data)))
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
				c.CommitBody(data, location)
				c.RequireBodies(c.Reader)
			})
		})
	}
}

// startLargeUploads opens count uploads while no stream buffer is free, calls beforeWrites, and sends one byte of each.
func startLargeUploads(c *extenttest.Cluster, count int, beforeWrites func()) error {
	require.True(c.Test, c.Writer.Buffers.GetBudget(c.Test.Context()).TryAcquire(base.MaxStreamBufferBytes))
	ctx, cancel := context.WithTimeout(c.Test.Context(), 24*time.Second)
	defer cancel()
	writers := make([]*writer.Writer, count)
	for index := range writers {
		writers[index] = c.Writer.NewWriter(ctx, extenttest.SetID, clustermap.SlotRange{}, writer.MinOwnedBytes+1)
		defer writers[index].Close()
		require.NoError(c.Test, writers[index].OpenSegment())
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
	extenttest.RunStagedCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		const capacity, remainingBytes = 1 << 30, packer.MaxPackedBytes + 1<<20
		c.Writer.Sets.Config.SSD.(*drivetest.FS).SetCapacity(capacity)
		file := c.Writer.NewSpoolFile((capacity-format.GetReservedBytes(capacity))/writer.SpoolDivisor - remainingBytes)
		require.NotNil(t, file)
		defer file.Close()
		require.NoError(t, startLargeUploads(c, 4, func() {}))
	})
}

func TestSlowUploadsProceedAfterTheSSDFills(t *testing.T) {
	extenttest.RunStagedCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		require.NoError(t, startLargeUploads(c, 4, func() { c.Writer.Sets.Config.SSD.(*drivetest.FS).SetCapacity(1) }))
	})
}

func TestUploadKeepsItsSyncedAndUnsyncedBytesWhenItChangesToSmallCells(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		require.True(t, c.Writer.Buffers.GetBudget(t.Context()).TryAcquire(base.MaxStreamBufferBytes))
		const syncedBytes, firstBytes = 2 * writer.LargeUploadSyncBytes, 2*writer.LargeUploadSyncBytes + 9<<20
		data := c.GenerateData(firstBytes + 9<<20)
		writer := c.Writer.NewWriter(t.Context(), extenttest.SetID, clustermap.SlotRange{}, int64(len(data)))
		defer writer.Close()
		require.NoError(t, writer.ClaimSpace())
		_, err := writer.Write(data[:firstBytes])
		require.NoError(t, err)
		c.Writer.SuspendSpool(time.Hour)
		_, err = writer.Write(data[firstBytes:])
		require.NoError(t, err)
		location, err := writer.Finish()
		require.NoError(t, err)
		require.Len(t, location, 2)
		require.InDelta(t, syncedBytes, location[0].Length, 4<<20)
		require.NoError(t, writer.Verify())
		c.CommitBody(data, location)
		c.RequireBodies(c.Reader)
	})
}

func TestUploadClaimsItsSpaceBeforeItsFirstByte(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		for _, disk := range c.Drives {
			disk.SetCapacity(12 << 20)
		}
		const size = 8 << 20
		c.WriteBulk(24 << 20)
		first := c.Writer.NewWriter(t.Context(), extenttest.SetID, clustermap.SlotRange{}, size)
		defer first.Close()
		require.NoError(t, first.ClaimSpace())
		time.Sleep(time.Second)
		second := c.Writer.NewWriter(t.Context(), extenttest.SetID, clustermap.SlotRange{}, size)
		defer second.Close()
		require.ErrorIs(t, second.ClaimSpace(), base.ErrNoSpace)

		data := c.GenerateData(size)
		_, err := first.Write(data)
		require.NoError(t, err)
		location, err := first.Finish()
		require.NoError(t, err)
		c.CommitBody(data, location)
		c.RequireBodiesWithout(0, 1)
	})
}

func TestUploadsThatNeverArriveHoldLittleSpace(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const capacity = 10 << 30
		c.Drives[0].SetCapacity(capacity)
		for range 100 {
			writer := c.Writer.NewWriter(t.Context(), extenttest.SetID, clustermap.SlotRange{}, 1<<30)
			defer writer.Close()
			require.NoError(t, writer.ClaimSpace())
		}
		usage, err := c.Drives[0].GetUsage()
		require.NoError(t, err)
		require.LessOrEqual(t, capacity-usage.AvailableBytes, int64(512<<20))
	})
}

func TestSpoolFileReplaysItsBytesAndDetectsCorruption(t *testing.T) {
	extenttest.RunStagedCluster(t, 1, 0, func(t *testing.T, c *extenttest.Cluster) {
		data := c.GenerateData(2500)
		file := c.Writer.NewSpoolFile(int64(len(data)))
		defer file.Close()
		_, err := file.Write(data)
		require.NoError(t, err)
		var replayed []byte
		visit := func(part []byte) error { replayed = append(replayed, part...); return nil }
		require.NoError(t, file.Replay(visit, make([]byte, 1000), make([]byte, 300)))
		require.Equal(t, data, replayed)

		_, err = file.GetFile().WriteAt([]byte{^data[5]}, 5)
		require.NoError(t, err)
		require.ErrorIs(t, file.Replay(visit, make([]byte, 1000)), base.ErrUnavailable)
		require.Nil(t, c.Writer.NewSpoolFile(1), "the client's retry bypasses the SSD")
		require.Nil(t, c.Reader.NewSpoolFile(1), "a node without an SSD has no spool")
	})
}

func TestLargeUploadHasLargeCellsWithOrWithoutMemory(t *testing.T) {
	extenttest.SkipIfShort(t)
	for name, heldBytes := range map[string]int64{"memory": 0, "temporary files": base.MaxStreamBufferBytes} {
		t.Run(name, func(t *testing.T) {
			extenttest.RunStagedCluster(t, 4, 1, func(t *testing.T, c *extenttest.Cluster) {
				require.True(t, c.Writer.Buffers.GetBudget(t.Context()).TryAcquire(heldBytes))
				location, err := c.StreamBody(writer.MinOwnedBytes+1<<20, func() { c.CutPower(1, nil) })
				require.NoError(t, err)
				descriptor, _, _ := c.Registry.GetExtent(t.Context(), extenttest.SetID, location[0].Extent)
				require.Greater(t, descriptor.Layout.CellBytes, 1<<20)
				require.True(
					t,
					c.Writer.Buffers.GetBudget(t.Context()).TryAcquire(base.MaxStreamBufferBytes-heldBytes),
					"the upload leaked memory",
				)
				require.Zero(t, c.Writer.CountSpoolFiles())
				c.RequireBodiesWithout(0)
			})
		})
	}
}
