package rebuild_test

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
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

func TestRepairCompletesTheExtentsOfADeadWriterFromOneJournal(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(1500, 1024, 2)
		c.PackBodies(3, 200_000, 1)
		c.Crash(c.GetWriterAddress())
		c.RestartMember(0, drivetest.NewFS())
		c.RestartMember(1, drivetest.NewFS())
		require.Len(t, c.Maintainer.GetStatuses(t.Context())[2].Damaged, 0)
		require.Subset(t, c.Maintainer.GetStatuses(t.Context())[2].Unfinished, []record.ExtentID{1, 2, 3})
		require.Positive(t, c.RequireRepair(rebuild.RepairEnds))
		require.Zero(t, c.SumFileBytes(format.JournalDirectory))
		for _, status := range c.Maintainer.GetStatuses(t.Context()) {
			require.Empty(t, status.Unfinished)
		}
		c.RequireFullProtection()
	})
}

func TestRepairUsesATailOnADriveOutsideANarrowExtent(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		set, err := c.Writer.Sets.FindSet(extenttest.SetID)
		require.NoError(t, err)
		require.Error(t, set.RecordFailure(0, protocol.ErrNoDrive))
		narrow, err := set.OpenExtent(t.Context(), extenttest.AllSlots, members.ExtentOptions{})
		require.NoError(t, err)
		require.NotContains(t, narrow.Members, uint8(0))

		// The files have their full size, but a power loss has torn their first stripe.
		data := c.GenerateData(300_000)
		_, err = set.CallMember(
			t.Context(),
			0,
			0,
			protocol.MethodAppendTails,
			staging.AppendCopy(nil, narrow.ID, staging.Fragment{Data: data}),
			stripeio.PrimaryCopy,
		)
		require.NoError(t, err)
		c.CommitBody(data, record.Location{{Extent: narrow.ID, Length: 300_000}})
		stripes := stripeio.NewChunk(narrow, 0, 300_000)
		stripes.AppendData(data)
		require.NoError(t, stripeio.WriteChunk(t.Context(), narrow, stripes, 0))
		for _, member := range narrow.Members[:3] {
			require.True(t, c.Drives[member].FlipBit(format.GetShardPath(narrow.ID), 0))
		}

		c.RequireRepair(rebuild.RepairEnds)
		require.Zero(t, c.SumFileBytes(format.JournalDirectory))
		require.NoError(t, c.Drives[0].SyncDirectory(format.JournalDirectory))
		c.RequireFullProtection()
	})
}

func TestRepairRewritesOnlyCorruptFrames(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		location, err := c.StreamBody(6<<20, nil)
		require.NoError(t, err)
		for member, disk := range c.Drives {
			require.True(t, disk.FlipBit(format.GetShardPath(location[0].Extent), int64(member/2)*600_000))
		}
		c.RequireBodies(c.Reader)
		descriptor := c.Registry.ListExtents()[0]
		require.Equal(
			t,
			[]record.ExtentID{descriptor.ID},
			c.Maintainer.GetStatuses(t.Context())[descriptor.Layout.Members[0]].Damaged,
		)
		shardErrors, err := c.Maintainer.ScrubExtent(t.Context(), descriptor, extenttest.SkipPause)
		require.NoError(t, err)
		for _, err := range shardErrors {
			require.ErrorIs(t, err, base.ErrVerificationFailed)
		}

		require.EqualValues(t, 6*format.FrameBytes, c.RequireRepair(rebuild.RepairAll))
		shardErrors, err = c.Maintainer.ScrubExtent(t.Context(), descriptor, extenttest.SkipPause)
		require.NoError(t, err)
		require.NoError(t, base.GetFirstError(shardErrors))
		c.RequireFullProtection()
	})
}

// storeBodyWithUnrecoverableStripe stores 1 MiB, empties members 0 and 1, corrupts the first
// frame of member 2, and requires that a repair fails.
func storeBodyWithUnrecoverableStripe(c *extenttest.Cluster) record.Location {
	location, err := c.StreamBody(1<<20, nil)
	require.NoError(c.Test, err)
	c.RestartMember(0, drivetest.NewFS())
	c.RestartMember(1, drivetest.NewFS())
	require.True(c.Test, c.Drives[2].FlipBit(format.GetShardPath(location[0].Extent), 0))
	_, err = c.RepairExtents(rebuild.RepairEnds)
	require.ErrorIs(c.Test, err, base.ErrUnrecoverable)
	return location
}

func TestRepairReportsALostStripeAndRebuildsTheOthers(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		location := storeBodyWithUnrecoverableStripe(c)
		_, err := c.Reader.ReadBody(t.Context(), extenttest.SetID, location)
		require.ErrorIs(t, err, base.ErrUnrecoverable)

		const intactStart = 200_000
		c.Bodies = []extenttest.StoredBody{{Data: c.Bodies[0].Data[intactStart:], Location: location.Slice(intactStart, 1<<20-intactStart)}}
		c.RequireFullProtection()
	})
}

// A short last stripe decodes from fewer shards than a full one. Writing it alone would
// give a file its full size, and later repairs would not look at the hole before it.
func TestRepairWithTooFewReachableDrivesLeavesNoHole(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		_, err := c.StreamBody(1<<20, nil)
		require.NoError(t, err)
		members := c.Registry.ListExtents()[0].Layout.Members
		c.RestartMember(int(members[0]), drivetest.NewFS())
		c.RestartMember(int(members[4]), drivetest.NewFS())
		extenttest.AwaitReconnection()
		for _, member := range members[1:3] {
			c.Crash(extenttest.GetAddress(int(member)))
		}
		_, err = c.RepairExtents(rebuild.RepairEnds)
		require.ErrorIs(t, err, base.ErrUnavailable)
		for _, member := range members[1:3] {
			c.RestartMember(int(member), c.Drives[member].CrashClone(nil))
		}
		extenttest.AwaitReconnection()
		c.RequireRepair(rebuild.RepairEnds)
		c.RequireFullProtection()
	})
}

// TestRandomFaultsLoseNoCommittedBody runs writers against crashes, pauses and
// repairs that take extents away from writers that are still alive.
func TestRandomFaultsLoseNoCommittedBody(t *testing.T) {
	for index := range uint64(2 * *extenttest.SeedCount) {
		seed, isStaged := index/2, index%2 == 1
		t.Run(fmt.Sprintf("%d staged=%v", seed, isStaged), func(t *testing.T) {
			if seed >= 2 {
				extenttest.SkipIfShort(t)
			}
			extenttest.RunTestCluster(t, 3+int(seed%2), 2, isStaged, func(_ *testing.T, c *extenttest.Cluster) {
				c.RunRandomFaults(seed, startRandomWriters)
			})
		})
	}
}

func startRandomWriters(c *extenttest.Cluster, seed uint64) (stop func()) {
	ctx, cancel := context.WithCancel(c.Test.Context())
	var writers sync.WaitGroup
	for index, maxSize := range []int{2000, 60_000, 60_000, 60_000, 300_000, 400_000} {
		random := rand.New(rand.NewPCG(seed, uint64(index+1)))
		writers.Go(func() {
			// A write may fail during a fault. Only those that succeed are committed.
			for wait.Sleep(ctx, time.Duration(maxSize)*time.Microsecond/2) == nil {
				if index == 5 {
					_, _ = c.StreamBody(random.IntN(maxSize), nil)
				} else {
					_ = c.PackBody(clustermap.Slot(random.IntN(2*base.MaxSlotGroupWidth)), random.IntN(maxSize))
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

func TestEmptyDrivesGetTheOriginalShardsBack(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		for _, size := range []int{1, 5000, 40_000, 130_816, 131_000, 300_000, 9 << 20} {
			_, err := c.StreamBody(size, nil)
			require.NoError(t, err)
		}
		readShards := func(member int) map[string]uint64 {
			hashes := map[string]uint64{}
			for _, path := range c.Drives[member].ListFiles(format.ShardsDirectory) {
				content, err := extenttest.ReadTestFile(c.Drives[member], path)
				require.NoError(t, err)
				hashes[path] = xxh3.Hash(content)
			}
			return hashes
		}
		for emptied := range c.Drives {
			expected, absent := readShards(emptied), (emptied+2)%len(c.Drives)
			c.RestartMember(emptied, drivetest.NewFS())
			c.Crash(extenttest.GetAddress(absent))
			extenttest.AwaitReconnection()
			_, err := c.RepairExtents(rebuild.RepairEnds)
			require.ErrorIs(t, err, base.ErrUnavailable)
			c.CutPower(emptied, nil)
			c.CutPower(absent, nil)
			require.Equal(t, expected, readShards(emptied))
			extenttest.AwaitReconnection()
			require.Zero(t, c.RequireRepair(rebuild.RepairEnds))
		}
	})
}

func TestDegradedReadReportsTheCorruptFramesOfOtherShards(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		location, err := c.StreamBody(1<<20, nil)
		require.NoError(t, err)
		members := c.Registry.ListExtents()[0].Layout.Members
		for _, member := range []uint8{members[0], members[4], members[5]} {
			require.True(t, c.Drives[member].FlipBit(format.GetShardPath(location[0].Extent), 0))
		}
		_, err = c.Reader.ReadBody(t.Context(), extenttest.SetID, location)
		require.ErrorIs(t, err, base.ErrUnrecoverable)
		time.Sleep(time.Second)
		for _, parity := range members[4:] {
			require.Equal(
				t,
				[]record.ExtentID{location[0].Extent},
				c.Maintainer.GetStatuses(t.Context())[parity].Damaged,
			)
		}
	})
}

func TestStripeAboveSixteenMiBIsRebuilt(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		body := c.WriteBulk(20 << 20)
		require.Equal(t, record.Location{{Extent: 1, Length: 20 << 20}}, body.Location)
		require.Greater(t, c.Registry.ListExtents()[0].Layout.GetStripeBytes(), int64(1<<24))
		c.RestartMember(0, drivetest.NewFS())
		extenttest.AwaitReconnection()
		c.RequireRepair(rebuild.RepairEnds)
		c.RequireBodiesWithout(1, 2, 3, 4)
	})
}

func TestTailIsStagedAgainWhileDrivesAreFull(t *testing.T) {
	extenttest.SkipIfShort(t)
	for fullCount, bodyCount := range map[int]int{1: 20, 3: 320} {
		t.Run(fmt.Sprint(fullCount), func(t *testing.T) {
			extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
				const bodyBytes = 60_000
				c.PackBodies(bodyCount, bodyBytes, 1)
				c.Crash(c.GetWriterAddress())
				repairWithFullDrives := func() {
					for member := range fullCount {
						c.FailShardOperations(member, drivetest.OperationWrite)
					}
					_, err := c.RepairExtents(rebuild.RepairEnds)
					require.ErrorIs(t, err, base.ErrNoSpace)
				}
				repairWithFullDrives()
				for member := range c.Ssds {
					c.Ssds[member] = drivetest.NewFS()
					c.RestartMember(member, c.Drives[member])
					extenttest.AwaitReconnection()
					repairWithFullDrives()
					var stagedBytes int64
					for _, server := range c.Servers {
						stagedBytes += server.GetStagedBytes()
					}
					require.GreaterOrEqual(t, stagedBytes, int64(bodyCount*bodyBytes*6/4), "after the loss of SSD %d", member)
				}
				c.RequireFullProtection()
			})
		})
	}
}

func TestProtectionOfATailAfterAFailureWaitsForRepairBuffers(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(20, 60_000, 1)
		c.Crash(c.GetWriterAddress())
		descriptor, err := c.Registry.CloseExtent(t.Context(), extenttest.SetID, c.Registry.ListExtents()[0].ID, base.CloseAtReferencedLength)
		require.NoError(t, err)
		c.FailShardOperations(0, drivetest.OperationWrite)
		var isReleased atomic.Bool
		_, err = c.Maintainer.RepairExtent(t.Context(), descriptor, rebuild.RepairEnds, func(ctx context.Context, _ int64) error {
			buffers := c.Maintainer.GetBuffers() // Other repairs take all of them after this one's only span.
			time.AfterFunc(time.Hour, func() {
				isReleased.Store(true)
				buffers.Release(rebuild.MaxRepairBufferBytes)
			})
			return buffers.Acquire(ctx, rebuild.MaxRepairBufferBytes)
		})
		require.ErrorIs(t, err, base.ErrNoSpace)
		require.True(t, isReleased.Load())
	})
}
