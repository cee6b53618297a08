package extent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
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

func stallWrites(operation drivetest.Operation, _ string) error {
	if operation == drivetest.OperationWrite {
		time.Sleep(5 * time.Second)
	}
	return nil
}

// driveFaults are the ways in which member 1 can fail.
var driveFaults = map[string]func(*testCluster){
	"crash":      func(c *testCluster) { c.Crash(getAddress(1)) },
	"pause":      func(c *testCluster) { c.Pause(getAddress(1)) },
	"power loss": func(c *testCluster) { c.cutPower(1, nil) },
	"I/O error":  func(c *testCluster) { c.drives[1].FailOperations() },
	"slow disk":  func(c *testCluster) { c.drives[1].SetFaultHook(stallWrites) },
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
		extent, frame := writer.current.extent, make([]byte, format.FrameBytes)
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
		require.True(t, c.writer.streamBuffers.TryAcquire(maxStreamBufferBytes), "a stream leaked buffer budget")
		_, err = c.streamBody(9<<20, nil)
		require.NoError(t, err)
		c.requireBodies(c.writer)
	})
}

func TestReadErrorsNameTheirCause(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		location, err := c.streamBody(1<<20, nil)
		require.NoError(t, err)
		id, members := location[0].Extent, c.registry.listExtents()[0].Layout.Members
		ranges, dst := []record.Range{
			{Extent: id, Length: 10},
			{Extent: id, Offset: 500_000, Length: 10},
		}, make(
			[]byte,
			20,
		)

		for _, member := range members[:3] {
			require.True(t, c.drives[member].FlipBit(format.GetShardPath(id), 5))
		}
		errs := c.reader.ReadRanges(t.Context(), testSet, ranges, dst)
		require.ErrorIs(t, errs[0], ErrUnrecoverable)
		require.NoError(t, errs[1])
		require.Equal(t, c.bodies[0].data[500_000:500_010], dst[10:])

		c.Pause(getAddress(int(members[0])))
		require.ErrorIs(t, c.reader.ReadRanges(t.Context(), testSet, ranges, dst)[0], ErrUnavailable)

		c.registry.dropExtent(id)
		c.maintainer.DeleteShards(t.Context(), []record.ExtentID{id}, true)
		_, err = c.reader.ReadBody(t.Context(), testSet, location)
		require.ErrorIs(t, err, ErrDropped)
	})
}

func TestSmallReadIsHedgedAroundAPausedDrive(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		_, err := c.streamBody(1024, nil)
		require.NoError(t, err)
		c.Pause(getAddress(int(c.registry.listExtents()[0].Layout.Members[0])))
		startTime := time.Now()
		c.requireBodies(c.reader)
		require.LessOrEqual(t, time.Since(startTime), 2*minInteractiveHedge, "simulated time of two reads")

		time.Sleep(time.Second)
		startTime = time.Now()
		c.requireBodies(c.reader)
		require.Zero(t, time.Since(startTime), "a drive that is known to be down is not waited for")
	})
}
