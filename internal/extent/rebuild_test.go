package extent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

func TestRepairCompletesTheExtentsOfADeadWriterFromOneJournal(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.packBodies(1500, 1024, 2)
		c.packBodies(3, 200_000, 1)
		c.Crash(c.getWriterAddress())
		c.restartMember(0, drivetest.NewFS())
		c.restartMember(1, drivetest.NewFS())
		require.Len(t, c.maintainer.GetStatuses(t.Context())[2].Damaged, 0)
		require.Subset(t, c.maintainer.GetStatuses(t.Context())[2].Unfinished, []record.ExtentID{1, 2, 3})
		require.Positive(t, c.requireRepair(RepairEnds))
		require.Zero(t, c.sumFileBytes(format.JournalDirectory))
		for _, status := range c.maintainer.GetStatuses(t.Context()) {
			require.Empty(t, status.Unfinished)
		}
		c.requireFullProtection()
	})
}

func TestRepairUsesATailOnADriveOutsideANarrowExtent(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		set, err := c.writer.sets.findSet(testSet)
		require.NoError(t, err)
		require.Error(t, set.recordFailure(0, protocol.ErrNoDrive))
		narrow, err := set.openExtent(t.Context(), allSlots, extentOptions{})
		require.NoError(t, err)
		require.NotContains(t, narrow.Members, uint8(0))

		// The files have their full size, but a power loss has torn their first stripe.
		data := c.generateData(300_000)
		_, err = set.callMember(
			t.Context(),
			0,
			0,
			protocol.MethodAppendTails,
			staging.AppendCopy(nil, narrow.id, staging.Fragment{Data: data}),
			primaryCopy,
		)
		require.NoError(t, err)
		c.commitBody(data, record.Location{{Extent: narrow.id, Length: 300_000}})
		stripes := newChunk(narrow, 0, 300_000)
		stripes.appendData(data)
		require.NoError(t, writeChunk(t.Context(), narrow, stripes, 0))
		for _, member := range narrow.Members[:3] {
			require.True(t, c.drives[member].FlipBit(format.GetShardPath(narrow.id), 0))
		}

		c.requireRepair(RepairEnds)
		require.Zero(t, c.sumFileBytes(format.JournalDirectory))
		require.NoError(t, c.drives[0].SyncDirectory(format.JournalDirectory))
		c.requireFullProtection()
	})
}

func TestRepairRewritesOnlyCorruptFrames(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		location, err := c.streamBody(6<<20, nil)
		require.NoError(t, err)
		for member, disk := range c.drives {
			require.True(t, disk.FlipBit(format.GetShardPath(location[0].Extent), int64(member/2)*600_000))
		}
		c.requireBodies(c.reader)
		descriptor := c.registry.listExtents()[0]
		require.Equal(
			t,
			[]record.ExtentID{descriptor.ID},
			c.maintainer.GetStatuses(t.Context())[descriptor.Layout.Members[0]].Damaged,
		)
		shardErrors, err := c.maintainer.ScrubExtent(t.Context(), descriptor, skipPause)
		require.NoError(t, err)
		for _, err := range shardErrors {
			require.ErrorIs(t, err, ErrVerificationFailed)
		}

		require.EqualValues(t, 6*format.FrameBytes, c.requireRepair(RepairAll))
		shardErrors, err = c.maintainer.ScrubExtent(t.Context(), descriptor, skipPause)
		require.NoError(t, err)
		require.NoError(t, getFirstError(shardErrors))
		c.requireFullProtection()
	})
}

// storeBodyWithUnrecoverableStripe stores 1 MiB, empties members 0 and 1, corrupts the first
// frame of member 2, and requires that a repair fails.
func storeBodyWithUnrecoverableStripe(c *testCluster) record.Location {
	location, err := c.streamBody(1<<20, nil)
	require.NoError(c.test, err)
	c.restartMember(0, drivetest.NewFS())
	c.restartMember(1, drivetest.NewFS())
	require.True(c.test, c.drives[2].FlipBit(format.GetShardPath(location[0].Extent), 0))
	_, err = c.repairExtents(RepairEnds)
	require.ErrorIs(c.test, err, ErrUnrecoverable)
	return location
}

func TestRepairReportsALostStripeAndRebuildsTheOthers(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		location := storeBodyWithUnrecoverableStripe(c)
		_, err := c.reader.ReadBody(t.Context(), testSet, location)
		require.ErrorIs(t, err, ErrUnrecoverable)

		const intactStart = 200_000
		c.bodies = []storedBody{{c.bodies[0].data[intactStart:], location.Slice(intactStart, 1<<20-intactStart)}}
		c.requireFullProtection()
	})
}

// A short last stripe decodes from fewer shards than a full one. Writing it alone would
// give a file its full size, and later repairs would not look at the hole before it.
func TestRepairWithTooFewReachableDrivesLeavesNoHole(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		_, err := c.streamBody(1<<20, nil)
		require.NoError(t, err)
		members := c.registry.listExtents()[0].Layout.Members
		c.restartMember(int(members[0]), drivetest.NewFS())
		c.restartMember(int(members[4]), drivetest.NewFS())
		awaitReconnection()
		for _, member := range members[1:3] {
			c.Crash(getAddress(int(member)))
		}
		_, err = c.repairExtents(RepairEnds)
		require.ErrorIs(t, err, ErrUnavailable)
		for _, member := range members[1:3] {
			c.restartMember(int(member), c.drives[member].CrashClone(nil))
		}
		awaitReconnection()
		c.requireRepair(RepairEnds)
		c.requireFullProtection()
	})
}

// TestRandomFaultsLoseNoCommittedBody runs writers against crashes, pauses and
// repairs that take extents away from writers that are still alive.
func TestRandomFaultsLoseNoCommittedBody(t *testing.T) {
	for index := range uint64(2 * *seedCount) {
		seed, isStaged := index/2, index%2 == 1
		t.Run(fmt.Sprintf("%d staged=%v", seed, isStaged), func(t *testing.T) {
			if seed >= 2 {
				skipIfShort(t)
			}
			runTestCluster(t, 3+int(seed%2), 2, isStaged, func(_ *testing.T, c *testCluster) {
				c.runRandomFaults(seed, startRandomWriters)
			})
		})
	}
}

func startRandomWriters(c *testCluster, seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(c.test.Context())
	var writers sync.WaitGroup
	for index, maxSize := range []int{2000, 60_000, 60_000, 60_000, 300_000, 400_000} {
		random := rand.New(rand.NewPCG(seed, uint64(index+1)))
		writers.Go(func() {
			// A write may fail during a fault. Only those that succeed are committed.
			for wait.Sleep(ctx, time.Duration(maxSize)*time.Microsecond/2) == nil {
				if index == 5 {
					_, _ = c.streamBody(random.IntN(maxSize), nil)
				} else {
					_ = c.packBody(clustermap.Slot(random.IntN(2*maxSlotGroupWidth)), random.IntN(maxSize))
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

func TestEmptyDrivesGetTheOriginalShardsBack(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		for _, size := range []int{1, 5000, 40_000, 130_816, 131_000, 300_000, 9 << 20} {
			_, err := c.streamBody(size, nil)
			require.NoError(t, err)
		}
		readShards := func(member int) map[string]uint64 {
			hashes := map[string]uint64{}
			for _, path := range c.drives[member].ListFiles(format.ShardsDirectory) {
				content, err := readTestFile(c.drives[member], path)
				require.NoError(t, err)
				hashes[path] = xxh3.Hash(content)
			}
			return hashes
		}
		for emptied := range c.drives {
			expected, absent := readShards(emptied), (emptied+2)%len(c.drives)
			c.restartMember(emptied, drivetest.NewFS())
			c.Crash(getAddress(absent))
			awaitReconnection()
			_, err := c.repairExtents(RepairEnds)
			require.ErrorIs(t, err, ErrUnavailable)
			c.cutPower(emptied, nil)
			c.cutPower(absent, nil)
			require.Equal(t, expected, readShards(emptied))
			awaitReconnection()
			require.Zero(t, c.requireRepair(RepairEnds))
		}
	})
}

func TestDegradedReadReportsTheCorruptFramesOfOtherShards(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		location, err := c.streamBody(1<<20, nil)
		require.NoError(t, err)
		members := c.registry.listExtents()[0].Layout.Members
		for _, member := range []uint8{members[0], members[4], members[5]} {
			require.True(t, c.drives[member].FlipBit(format.GetShardPath(location[0].Extent), 0))
		}
		_, err = c.reader.ReadBody(t.Context(), testSet, location)
		require.ErrorIs(t, err, ErrUnrecoverable)
		time.Sleep(time.Second)
		for _, parity := range members[4:] {
			require.Equal(
				t,
				[]record.ExtentID{location[0].Extent},
				c.maintainer.GetStatuses(t.Context())[parity].Damaged,
			)
		}
	})
}

func TestStripeAboveSixteenMiBIsRebuilt(t *testing.T) {
	skipIfShort(t)
	runCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		body := c.writeBulk(20 << 20)
		require.Equal(t, record.Location{{Extent: 1, Length: 20 << 20}}, body.location)
		require.Greater(t, c.registry.listExtents()[0].Layout.GetStripeBytes(), int64(1<<24))
		c.restartMember(0, drivetest.NewFS())
		awaitReconnection()
		c.requireRepair(RepairEnds)
		c.requireBodiesWithout(1, 2, 3, 4)
	})
}

func TestTailIsStagedAgainWhileDrivesAreFull(t *testing.T) {
	skipIfShort(t)
	for fullCount, bodyCount := range map[int]int{1: 20, 3: 320} {
		t.Run(fmt.Sprint(fullCount), func(t *testing.T) {
			runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
				const bodyBytes = 60_000
				c.packBodies(bodyCount, bodyBytes, 1)
				c.Crash(c.getWriterAddress())
				repairWithFullDrives := func() {
					for member := range fullCount {
						c.failShardOperations(member, drivetest.OperationWrite)
					}
					_, err := c.repairExtents(RepairEnds)
					require.ErrorIs(t, err, ErrNoSpace)
				}
				repairWithFullDrives()
				for member := range c.ssds {
					c.ssds[member] = drivetest.NewFS()
					c.restartMember(member, c.drives[member])
					awaitReconnection()
					repairWithFullDrives()
					var stagedBytes int64
					for _, server := range c.servers {
						stagedBytes += server.GetStagedBytes()
					}
					require.GreaterOrEqual(t, stagedBytes, int64(bodyCount*bodyBytes*6/4), "after the loss of SSD %d", member)
				}
				c.requireFullProtection()
			})
		})
	}
}

func TestProtectionOfATailAfterAFailureWaitsForRepairBuffers(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.packBodies(20, 60_000, 1)
		c.Crash(c.getWriterAddress())
		descriptor, err := c.registry.CloseExtent(t.Context(), testSet, c.registry.listExtents()[0].ID, CloseAtReferencedLength)
		require.NoError(t, err)
		c.failShardOperations(0, drivetest.OperationWrite)
		var isReleased atomic.Bool
		_, err = c.maintainer.RepairExtent(t.Context(), descriptor, RepairEnds, func(ctx context.Context, _ int64) error {
			buffers := c.maintainer.GetBuffers() // Other repairs take all of them after this one's only span.
			time.AfterFunc(time.Hour, func() {
				isReleased.Store(true)
				buffers.Release(maxRepairBufferBytes)
			})
			return buffers.Acquire(ctx, maxRepairBufferBytes)
		})
		require.ErrorIs(t, err, ErrNoSpace)
		require.True(t, isReleased.Load())
	})
}
