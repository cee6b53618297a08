package extent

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
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

func awaitIdleClose() {
	time.Sleep(GetUnstagedIdleTime() + 3*maintenanceInterval)
}

func TestPackedBodiesAreFullyProtectedWhenAcknowledged(t *testing.T) {
	runCluster(t, 4, 2, func(_ *testing.T, c *testCluster) {
		c.packBodies(2000, 1024, 3)
		c.packBodies(6, 700_000, 2)
		c.packBodies(1, 5<<20, 1)
		c.requireBodies(c.writer)
		c.Crash(c.getWriterAddress())
		c.requireFullProtection()
	})
}

func TestClosedSharedExtentsHaveNoPaddingAndNoJournal(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.packBodies(8000, 1024, 2)
		awaitIdleClose()
		for _, descriptor := range c.registry.listExtents() {
			require.True(t, descriptor.Closed)
			require.EqualValues(t, 4000*1024, descriptor.Length)
		}
		require.Zero(t, c.sumFileBytes(format.JournalDirectory))
		require.InEpsilon(t, 8000*1536, c.sumFileBytes(format.RootDirectory), 0.02)
		c.requireFullProtection()
	})
}

func TestBatchCostsOneSyncPerJournalHoweverManyExtentsItTouches(t *testing.T) {
	runCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		c.packBodies(64, 1024, 64)
		require.Len(t, c.registry.listExtents(), 64)
		var syncCount atomic.Int64
		for _, disk := range c.drives {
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
			c.packer.AppendAsync(
				testSet,
				Body{Slot: clustermap.Slot(group * maxSlotGroupWidth), Data: make([]byte, 1024)},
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
	for name, injectFault := range driveFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
				c.packBodies(700, 1024, 1)
				c.packBodies(2, 300_000, 1)
				injectFault(c)
				startTime := time.Now()
				c.packBodies(700, 1024, 1)
				require.Less(t, time.Since(startTime), 100*time.Millisecond, "simulated time")
				c.packBodies(4, 300_000, 1)
				require.Less(t, time.Since(startTime), time.Second, "simulated time")
				c.requireBodies(c.writer)
				c.Crash(c.getWriterAddress())
				c.Heal()
				c.requireFullProtection()
			})
		})
	}
}

func TestPackerWithoutDrivesOpensFewExtents(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		for member := range 4 {
			c.Crash(getAddress(member))
		}
		for startTime := time.Now(); time.Since(startTime) < 3*time.Second; time.Sleep(time.Millisecond) {
			require.ErrorIs(t, c.packBody(0, 1024), ErrUnavailable)
		}
		require.Less(t, len(c.registry.listExtents()), 20)
	})
}

func TestPackerClosesTheExtentsOfSlotsThatTheSetLoses(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.packBody(0, 1024))
		require.NoError(t, c.packBody(60_000, 1024))
		c.view.setAssignments(
			clustermap.Assignment{Slots: clustermap.SlotRange{Last: 49_999}, Owner: testSet},
			clustermap.Assignment{Slots: clustermap.SlotRange{First: 50_000, Last: allSlots.Last}, Owner: testSet + 1})
		time.Sleep(2 * commitGracePeriod)
		extents := c.registry.listExtents()
		require.False(t, extents[0].Closed)
		require.True(t, extents[1].Closed)
		c.requireBodies(c.reader)
	})
}

func TestJournalStaysBoundedWhileOneExtentGrowsSlowly(t *testing.T) {
	skipIfShort(t)
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		for range 100 {
			require.NoError(t, c.packBody(60_000, 100))
			c.packBodies(16, maxSmallBodyBytes, 1)
		}
		require.Less(t, c.sumFileBytes(format.JournalDirectory)/3, int64(64<<20))
		c.Crash(c.getWriterAddress())
		c.cutPower(2, nil)
		c.requireBodiesWithout(0, 1)
	})
}

func TestPackerReportsInvalidSizeFullDrivesAndClose(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.packBody(0, 0))
		require.ErrorContains(t, c.packBody(0, MaxPackedBytes+1), "exceeds the packing limit")
		for _, disk := range c.drives {
			disk.SetCapacity(2 << 20)
		}
		var err error
		for err == nil {
			err = c.packBody(0, 10_000)
			time.Sleep(10 * time.Millisecond)
		}
		require.ErrorIs(t, err, ErrNoSpace)
		c.requireBodies(c.reader)
		c.packer.Close()
		require.ErrorIs(t, c.packBody(0, 1), ErrClosed)
	})
}

func TestOneSetTakesAtMostItsShareOfThePackersMemory(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		resumed := make(chan struct{})
		c.setFaultHooks(func(drivetest.Operation, string) error { <-resumed; return nil })
		var pending sync.WaitGroup
		var refusedCount atomic.Int64
		body := make([]byte, MaxPackedBytes)
		for range maxPendingBytes / MaxPackedBytes {
			pending.Add(1)
			c.packer.AppendAsync(testSet, Body{Data: body}, func(_ record.Location, err error) {
				if protocol.MatchesAny(err, rpc.ErrOverloaded) {
					refusedCount.Add(1)
				}
				pending.Done()
			})
		}
		const freeBytes = maxPendingBytes - maxSetPendingBytes
		require.True(t, c.packer.GetAppendMemory().TryAcquire(freeBytes))
		c.packer.GetAppendMemory().Release(freeBytes)
		require.Positive(t, refusedCount.Load())
		c.setFaultHooks(func(drivetest.Operation, string) error { return syscall.EIO })
		close(resumed)
		pending.Wait()
	})
}
