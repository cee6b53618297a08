package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/internal/writer"
)

func TestWriterRoundTripsEverySizeAndCode(t *testing.T) {
	extenttest.SkipIfShort(t)
	for _, shape := range [][2]int{{1, 0}, {1, 2}, {3, 1}, {4, 2}, {12, 4}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			extenttest.RunCluster(t, shape[0], shape[1], func(t *testing.T, c *extenttest.Cluster) {
				layout := base.Layout{DataShards: shape[0], Members: make([]uint8, shape[0]+shape[1])}
				layout.CellBytes = layout.ChooseCellBytes(0, 0)
				for _, boundary := range []int{1, format.PayloadBytes, layout.CellBytes, int(layout.GetStripeBytes()), int(layout.GetMaxChunkBytes())} {
					for size := boundary - 1; size <= boundary+1; size++ {
						location, err := c.StreamBody(size, nil)
						require.NoError(t, err)
						require.EqualValues(t, size, location.Size())
					}
				}
				c.RequireBodies(c.Reader)
				c.RequireBodiesWithout([]int{0, 1, 2, 3}[:shape[1]]...)
				require.Zero(t, c.RequireRepair(rebuild.RepairAll))
			})
		})
	}
}

func TestLargeBodyIsFullyProtectedWithinTwoPercentOfTheCodeRate(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const size = 8<<20 + 12345
		_, err := c.StreamBody(size, nil)
		require.NoError(t, err)
		require.InEpsilon(t, size*3/2, c.SumFileBytes(format.RootDirectory), 0.02)
		c.RequireFullProtection()
	})
}

func TestBatchExtentHasLargeCellsAndCanBeRebuilt(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		writer, data := c.Writer.NewWriter(t.Context(), extenttest.SetID, extenttest.AllSlots, 128<<20), c.GenerateData(5<<20+4321)
		defer writer.Close()
		_, err := writer.Write(data)
		require.NoError(t, err)
		location, err := writer.Finish()
		require.NoError(t, err)
		require.NoError(t, writer.Verify())
		require.Equal(t, 483*format.PayloadBytes, c.Registry.ListExtents()[0].Layout.CellBytes)
		c.CommitBody(data, location)
		c.RestartMember(0, drivetest.NewFS())
		extenttest.AwaitReconnection()
		c.RequireRepair(rebuild.RepairEnds)
		c.RequireBodiesWithout(1, 2)
	})
}

func TestWriterKeepsFullParityWhenADriveFails(t *testing.T) {
	extenttest.SkipIfShort(t)
	for name, injectFault := range extenttest.DriveFaults {
		t.Run(name, func(t *testing.T) {
			extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
				startTime := time.Now()
				_, err := c.StreamBody(18<<20, func() { injectFault(c) })
				require.NoError(t, err)
				require.Less(t, time.Since(startTime), time.Second, "simulated time")
				c.Heal()
				c.RequireFullProtection()
			})
		})
	}
}

func TestWriterKeepsItsSyncedPrefixWhenADriveFails(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunCluster(t, 4, 1, func(t *testing.T, c *extenttest.Cluster) {
		location, err := c.StreamBody(2*writer.SyncIntervalBytes+24<<20, func() { c.CutPower(1, nil) })
		require.NoError(t, err)
		require.Len(t, location, 2)
		require.GreaterOrEqual(t, location[0].Length, int64(writer.SyncIntervalBytes))
		c.RequireBodiesWithout(0)
	})
}

func TestWriterReportsTooFewDrivesAndFullDrives(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		for _, disk := range c.Drives[:3] {
			disk.SetCapacity(4 << 20)
		}
		_, err := c.StreamBody(14<<20, nil)
		require.ErrorIs(t, err, base.ErrNoSpace)
		for member := range 3 {
			c.Crash(extenttest.GetAddress(member))
		}
		_, err = c.StreamBody(1<<20, nil)
		require.ErrorIs(t, err, base.ErrUnavailable)
	})
}

func TestVerifyDetectsDamageInEveryShard(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		writer := c.Writer.NewWriter(t.Context(), extenttest.SetID, extenttest.AllSlots, 0)
		defer writer.Close()
		_, err := writer.Write(c.GenerateData(1 << 20))
		require.NoError(t, err)
		location, err := writer.Finish()
		require.NoError(t, err)
		path := format.GetShardPath(location[0].Extent)
		for _, disk := range c.Drives {
			require.True(t, disk.FlipBit(path, 100_000))
			require.ErrorIs(t, writer.Verify(), base.ErrVerificationFailed)
			require.NotErrorIs(t, writer.Verify(), base.ErrShardLost)
			require.True(t, disk.FlipBit(path, 100_000))
			require.NoError(t, writer.Verify())
		}

		// A frame with other content fails even if its own checksum is valid.
		extent, frame := writer.GetCurrentExtent(), make([]byte, format.FrameBytes)
		extent.GetShardID(0).SealFrame(frame, 0, int(extent.GetStripeBytes()))
		file, err := c.Drives[extent.Members[0]].Open(path, 0)
		require.NoError(t, err)
		_, err = file.WriteAt(frame, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.ErrorIs(t, writer.Verify(), base.ErrVerificationFailed)
	})
}

func TestVerifyReportsAReplacedDriveAsALostShard(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		writer := c.Writer.NewWriter(t.Context(), extenttest.SetID, extenttest.AllSlots, 0)
		defer writer.Close()
		_, err := writer.Write(c.GenerateData(1 << 20))
		require.NoError(t, err)
		_, err = writer.Finish()
		require.NoError(t, err)
		c.RestartMember(1, drivetest.NewFS())
		extenttest.AwaitReconnection()
		require.ErrorIs(t, writer.Verify(), base.ErrShardLost)
	})
}

func TestStreamsContinueWithoutBufferBudget(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		_, err := c.StreamBody(9<<20, func() { c.Crash(extenttest.GetAddress(2)) })
		require.NoError(t, err)
		c.RequireBodies(c.Writer)
		require.True(t, c.Writer.Buffers.GetBudget(t.Context()).TryAcquire(base.MaxStreamBufferBytes), "a stream leaked buffer budget")
		_, err = c.StreamBody(9<<20, nil)
		require.NoError(t, err)
		c.RequireBodies(c.Writer)
	})
}

func TestWriterListsItsRecords(t *testing.T) {
	for _, count := range []int{0, 1, 10_000} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
				writer, data := c.Writer.NewWriter(t.Context(), extenttest.SetID, extenttest.AllSlots, 1<<20), c.GenerateData(1<<20)
				for _, hint := range extenttest.GenerateHints(count) {
					writer.AddRecordHint(hint)
				}
				_, err := writer.Write(data)
				require.NoError(t, err)
				location, err := writer.Finish()
				require.NoError(t, err)
				require.NoError(t, writer.Verify())
				c.CommitBody(data, location)
				writer.Close()
				time.Sleep(time.Second)

				descriptor := c.Registry.ListExtents()[0]
				require.EqualValues(t, len(data), descriptor.Length-descriptor.ListBytes)
				hints, err := c.Reader.ReadRecordHints(t.Context(), extenttest.SetID, descriptor)
				require.NoError(t, err)
				require.Equal(t, extenttest.GenerateHints(count), hints)
				c.RequireBodiesWithout(0, 1)
			})
		})
	}
}
