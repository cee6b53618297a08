package packer_test

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

func awaitIdleClose() {
	time.Sleep(packer.GetUnstagedIdleTime() + 3*packer.MaintenanceInterval)
}

func TestPackedBodiesAreFullyProtectedWhenAcknowledged(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(_ *testing.T, c *extenttest.Cluster) {
		c.PackBodies(2000, 1024, 3)
		c.PackBodies(6, 700_000, 2)
		c.PackBodies(1, 5<<20, 1)
		c.RequireBodies(c.Writer)
		c.Crash(c.GetWriterAddress())
		c.RequireFullProtection()
	})
}

func TestClosedSharedExtentsHaveNoPaddingAndNoJournal(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(8000, 1024, 2)
		awaitIdleClose()
		for _, descriptor := range c.Registry.ListExtents() {
			require.True(t, descriptor.Closed)
			require.EqualValues(t, 4000*1024, descriptor.Length)
		}
		require.Zero(t, c.SumFileBytes(format.JournalDirectory))
		require.InEpsilon(t, 8000*1536, c.SumFileBytes(format.RootDirectory), 0.02)
		c.RequireFullProtection()
	})
}

func TestBatchCostsOneSyncPerJournalHoweverManyExtentsItTouches(t *testing.T) {
	extenttest.RunCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(64, 1024, 64)
		require.Len(t, c.Registry.ListExtents(), 64)
		var syncCount atomic.Int64
		for _, disk := range c.Drives {
			disk.SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationSync {
					syncCount.Add(1)
					time.Sleep(time.Millisecond)
				}
				return nil
			})
		}
		var pending sync.WaitGroup
		for group := range 64 {
			pending.Add(1)
			c.Packer.AppendAsync(
				extenttest.SetID,
				packer.Body{Slot: clustermap.Slot(group * base.MaxSlotGroupWidth), Data: make([]byte, 1024)},
				func(_ record.Location, err error) {
					assert.NoError(t, err)
					pending.Done()
				},
			)
		}
		pending.Wait()
		require.Contains(t, []int64{5, 10}, syncCount.Load(), "one or two batches on m+1 drives")
	})
}

func TestPackerKeepsFullParityWhenADriveFails(t *testing.T) {
	for name, injectFault := range extenttest.DriveFaults {
		t.Run(name, func(t *testing.T) {
			extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
				c.PackBodies(700, 1024, 1)
				c.PackBodies(2, 300_000, 1)
				injectFault(c)
				startTime := time.Now()
				c.PackBodies(700, 1024, 1)
				require.Less(t, time.Since(startTime), 100*time.Millisecond, "simulated time")
				c.PackBodies(4, 300_000, 1)
				require.Less(t, time.Since(startTime), time.Second, "simulated time")
				c.RequireBodies(c.Writer)
				c.Crash(c.GetWriterAddress())
				c.Heal()
				c.RequireFullProtection()
			})
		})
	}
}

func TestPackerWithoutDrivesOpensFewExtents(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		for member := range 4 {
			c.Crash(extenttest.GetAddress(member))
		}
		for startTime := time.Now(); time.Since(startTime) < 3*time.Second; time.Sleep(time.Millisecond) {
			require.ErrorIs(t, c.PackBody(0, 1024), base.ErrUnavailable)
		}
		require.Less(t, len(c.Registry.ListExtents()), 20)
	})
}

func TestPackerClosesTheExtentsOfSlotsThatTheSetLoses(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		require.NoError(t, c.PackBody(0, 1024))
		require.NoError(t, c.PackBody(60_000, 1024))
		c.View.SetAssignments(
			clustermap.Assignment{Slots: clustermap.SlotRange{Last: 49_999}, Owner: extenttest.SetID},
			clustermap.Assignment{Slots: clustermap.SlotRange{First: 50_000, Last: extenttest.AllSlots.Last}, Owner: extenttest.SetID + 1})
		time.Sleep(2 * packer.CommitGracePeriod)
		extents := c.Registry.ListExtents()
		require.False(t, extents[0].Closed)
		require.True(t, extents[1].Closed)
		c.RequireBodies(c.Reader)
	})
}

func TestJournalStaysBoundedWhileOneExtentGrowsSlowly(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		for range 100 {
			require.NoError(t, c.PackBody(60_000, 100))
			c.PackBodies(16, packer.MaxSmallBodyBytes, 1)
		}
		require.Less(t, c.SumFileBytes(format.JournalDirectory)/3, int64(64<<20))
		c.Crash(c.GetWriterAddress())
		c.CutPower(2, nil)
		c.RequireBodiesWithout(0, 1)
	})
}

func TestPackerReportsInvalidSizeFullDrivesAndClose(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		require.NoError(t, c.PackBody(0, 0))
		require.ErrorContains(t, c.PackBody(0, packer.MaxPackedBytes+1), "exceeds the packing limit")
		for _, disk := range c.Drives {
			disk.SetCapacity(2 << 20)
		}
		var err error
		for err == nil {
			err = c.PackBody(0, 10_000)
			time.Sleep(10 * time.Millisecond)
		}
		require.ErrorIs(t, err, base.ErrNoSpace)
		c.RequireBodies(c.Reader)
		c.Packer.Close()
		require.ErrorIs(t, c.PackBody(0, 1), base.ErrClosed)
	})
}

func TestOneSetTakesAtMostItsShareOfThePackersMemory(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		resumed := make(chan struct{})
		c.SetFaultHooks(func(drivetest.Operation, string) error { <-resumed; return nil })
		var pending sync.WaitGroup
		var refusedCount atomic.Int64
		body := make([]byte, packer.MaxPackedBytes)
		for range packer.MaxPendingBytes / packer.MaxPackedBytes {
			pending.Add(1)
			c.Packer.AppendAsync(extenttest.SetID, packer.Body{Data: body}, func(_ record.Location, err error) {
				if protocol.MatchesAny(err, rpc.ErrOverloaded) {
					refusedCount.Add(1)
				}
				pending.Done()
			})
		}
		const freeBytes = packer.MaxPendingBytes - packer.MaxSetPendingBytes
		require.True(t, c.Packer.GetAppendMemory().TryAcquire(freeBytes))
		c.Packer.GetAppendMemory().Release(freeBytes)
		require.Positive(t, refusedCount.Load())
		c.SetFaultHooks(func(drivetest.Operation, string) error { return syscall.EIO })
		close(resumed)
		pending.Wait()
	})
}
