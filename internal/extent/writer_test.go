package extent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
)

func TestWriterRoundTripsEverySizeAndCode(t *testing.T) {
	skipIfShort(t)
	for _, shape := range [][2]int{{1, 0}, {1, 2}, {3, 1}, {4, 2}, {12, 4}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			runCluster(t, shape[0], shape[1], func(t *testing.T, c *testCluster) {
				layout := Layout{DataShards: shape[0], Members: make([]uint8, shape[0]+shape[1])}
				layout.CellBytes = layout.ChooseCellBytes(0, 0)
				for _, boundary := range []int{1, format.PayloadBytes, layout.CellBytes, int(layout.GetStripeBytes()), int(layout.GetMaxChunkBytes())} {
					for size := boundary - 1; size <= boundary+1; size++ {
						location, err := c.streamBody(size, nil)
						require.NoError(t, err)
						require.EqualValues(t, size, location.Size())
					}
				}
				c.requireBodies(c.reader)
				c.requireBodiesWithout([]int{0, 1, 2, 3}[:shape[1]]...)
				require.Zero(t, c.requireRepair(RepairAll))
			})
		})
	}
}

func TestLargeBodyIsFullyProtectedWithinTwoPercentOfTheCodeRate(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const size = 8<<20 + 12345
		_, err := c.streamBody(size, nil)
		require.NoError(t, err)
		require.InEpsilon(t, size*3/2, c.sumFileBytes(format.RootDirectory), 0.02)
		c.requireFullProtection()
	})
}

func TestBatchExtentHasLargeCellsAndCanBeRebuilt(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		writer, data := c.writer.NewWriter(t.Context(), testSet, allSlots, 128<<20), c.generateData(5<<20+4321)
		defer writer.Close()
		_, err := writer.Write(data)
		require.NoError(t, err)
		location, err := writer.Finish()
		require.NoError(t, err)
		require.NoError(t, writer.Verify())
		require.Equal(t, 483*format.PayloadBytes, c.registry.listExtents()[0].Layout.CellBytes)
		c.commitBody(data, location)
		c.restartMember(0, drivetest.NewFS())
		awaitReconnection()
		c.requireRepair(RepairEnds)
		c.requireBodiesWithout(1, 2)
	})
}

func TestWriterKeepsFullParityWhenADriveFails(t *testing.T) {
	skipIfShort(t)
	for name, injectFault := range driveFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
				startTime := time.Now()
				_, err := c.streamBody(18<<20, func() { injectFault(c) })
				require.NoError(t, err)
				require.Less(t, time.Since(startTime), time.Second, "simulated time")
				c.Heal()
				c.requireFullProtection()
			})
		})
	}
}

func TestWriterKeepsItsSyncedPrefixWhenADriveFails(t *testing.T) {
	skipIfShort(t)
	runCluster(t, 4, 1, func(t *testing.T, c *testCluster) {
		location, err := c.streamBody(2*syncIntervalBytes+24<<20, func() { c.cutPower(1, nil) })
		require.NoError(t, err)
		require.Len(t, location, 2)
		require.GreaterOrEqual(t, location[0].Length, int64(syncIntervalBytes))
		c.requireBodiesWithout(0)
	})
}

func TestWriterReportsTooFewDrivesAndFullDrives(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		for _, disk := range c.drives[:3] {
			disk.SetCapacity(4 << 20)
		}
		_, err := c.streamBody(14<<20, nil)
		require.ErrorIs(t, err, ErrNoSpace)
		for member := range 3 {
			c.Crash(getAddress(member))
		}
		_, err = c.streamBody(1<<20, nil)
		require.ErrorIs(t, err, ErrUnavailable)
	})
}

func TestVerifyDetectsDamageInEveryShard(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		writer := c.writer.NewWriter(t.Context(), testSet, allSlots, 0)
		defer writer.Close()
		_, err := writer.Write(c.generateData(1 << 20))
		require.NoError(t, err)
		location, err := writer.Finish()
		require.NoError(t, err)
		path := format.GetShardPath(location[0].Extent)
		for _, disk := range c.drives {
			require.True(t, disk.FlipBit(path, 100_000))
			require.ErrorIs(t, writer.Verify(), ErrVerificationFailed)
			require.NotErrorIs(t, writer.Verify(), ErrShardLost)
			require.True(t, disk.FlipBit(path, 100_000))
			require.NoError(t, writer.Verify())
		}

		// A frame with other content fails even if its own checksum is valid.
		extent, frame := writer.GetCurrentExtent(), make([]byte, format.FrameBytes)
		extent.getShardID(0).SealFrame(frame, 0, int(extent.GetStripeBytes()))
		file, err := c.drives[extent.Members[0]].Open(path, 0)
		require.NoError(t, err)
		_, err = file.WriteAt(frame, 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.ErrorIs(t, writer.Verify(), ErrVerificationFailed)
	})
}

func TestVerifyReportsAReplacedDriveAsALostShard(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		writer := c.writer.NewWriter(t.Context(), testSet, allSlots, 0)
		defer writer.Close()
		_, err := writer.Write(c.generateData(1 << 20))
		require.NoError(t, err)
		_, err = writer.Finish()
		require.NoError(t, err)
		c.restartMember(1, drivetest.NewFS())
		awaitReconnection()
		require.ErrorIs(t, writer.Verify(), ErrShardLost)
	})
}

func TestStreamsContinueWithoutBufferBudget(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		_, err := c.streamBody(9<<20, func() { c.Crash(getAddress(2)) })
		require.NoError(t, err)
		c.requireBodies(c.writer)
		require.True(t, c.writer.buffers.getBudget(t.Context()).TryAcquire(maxStreamBufferBytes), "a stream leaked buffer budget")
		_, err = c.streamBody(9<<20, nil)
		require.NoError(t, err)
		c.requireBodies(c.writer)
	})
}

func TestWriterListsItsRecords(t *testing.T) {
	for _, count := range []int{0, 1, 10_000} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
				writer, data := c.writer.NewWriter(t.Context(), testSet, allSlots, 1<<20), c.generateData(1<<20)
				for _, hint := range generateHints(count) {
					writer.AddRecordHint(hint)
				}
				_, err := writer.Write(data)
				require.NoError(t, err)
				location, err := writer.Finish()
				require.NoError(t, err)
				require.NoError(t, writer.Verify())
				c.commitBody(data, location)
				writer.Close()
				time.Sleep(time.Second)

				descriptor := c.registry.listExtents()[0]
				require.EqualValues(t, len(data), descriptor.Length-descriptor.ListBytes)
				hints, err := c.reader.ReadRecordHints(t.Context(), testSet, descriptor)
				require.NoError(t, err)
				require.Equal(t, generateHints(count), hints)
				c.requireBodiesWithout(0, 1)
			})
		})
	}
}
