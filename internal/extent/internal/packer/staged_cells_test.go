package packer_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// testPartBytes is three eighths of a stripe of 4+2, and divides neither a cell nor a frame.
const testPartBytes = 3_000_001

// runCellCluster is RunStagedCluster for 4+2, with SSDs whose syncs take simulated time.
func runCellCluster(t *testing.T, scenario func(*testing.T, *extenttest.Cluster)) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		for member := range c.Ssds {
			c.RestartMember(member, c.Drives[member])
			failSSDWrites(c, member, func() bool { return false })
		}
		scenario(t, c)
	})
}

func failSSDWrites(c *extenttest.Cluster, member int, shouldFail func() bool) {
	c.Ssds[member].SetFaultHook(func(operation drivetest.Operation, _ string) error {
		if operation == drivetest.OperationSync {
			time.Sleep(10 * time.Millisecond)
		} else if operation == drivetest.OperationWrite && shouldFail() {
			return syscall.EIO
		}
		return nil
	})
}

// uploadParts appends partCount parts to one extent, concurrency at a time.
func uploadParts(c *extenttest.Cluster, partCount, concurrency int) {
	base.RunConcurrently(partCount, concurrency, func(int) { assert.NoError(c.Test, c.PackBody(0, testPartBytes)) })
}

func closePackedExtents(c *extenttest.Cluster) {
	c.Packer.CloseExtents(extenttest.SetID, 0, protocol.EndOfExtent)
	time.Sleep(5 * packer.MaintenanceInterval)
}

func TestConcurrentPartsCrossTheNetworkOnceAndGiveTheUsualShards(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *extenttest.Cluster) {
		const partCount = 32
		var mutex sync.Mutex
		sentBytes := 0
		c.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			sentBytes += len(payload)
			assert.NotEqual(t, protocol.MethodReadWindow, method)
		})
		uploadParts(c, partCount, 6)
		time.Sleep(time.Second)
		c.SetRequestObserver(nil)
		require.Less(t, float64(sentBytes)/(partCount*testPartBytes), 1.5*1.25, "coding twice sends 3 bytes for each")
		c.RequireBodies(c.Reader)

		closePackedExtents(c)
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		descriptor := c.Registry.ListExtents()[0]
		result, err := c.Maintainer.RepairExtent(t.Context(), descriptor, rebuild.RepairAll, extenttest.SkipRepairPause)
		require.NoError(t, err)
		require.Zero(t, result.WrittenBytes, "repair encodes the same frames")
		c.RequireBodiesWithout(int(descriptor.Layout.Members[0]), int(descriptor.Layout.Members[1]))
	})
}

func TestStagedCellsSurviveTheLossOfParityManySSDs(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(1, 100_000, 1)
		uploadParts(c, 5, 5) // The second stripe is not full, and no write is due.
		require.Empty(t, c.RecordRequests(func() { time.Sleep(time.Second) })[protocol.MethodWriteCells])
		for member := range c.Drives {
			c.CutPower(member, nil)
		}
		extenttest.AwaitReconnection()
		members := c.Registry.ListExtents()[0].Layout.Members
		c.RequireBodiesWithout(int(members[0]), int(members[3]))
	})
}

func TestStripeIsCodedAgainWithoutAMemberWhoseSSDFails(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *extenttest.Cluster) {
		uploadParts(c, 8, 8)
		failSSDWrites(c, 2, func() bool { return true })
		uploadParts(c, 8, 8)
		require.Len(t, c.Registry.ListExtents(), 1)
		c.RequireBodiesWithout(0, 1)
		closePackedExtents(c)
		c.RequireBodiesWithout(0, 1)
	})
}

func TestExtentThatEndsWithinAStagedStripeIsCompleted(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(1, testPartBytes, 1)
		stripeBytes := c.Registry.ListExtents()[0].Layout.GetStripeBytes()
		// The sixth part ends the second stripe. The journals fail while its rest is held.
		var parts sync.WaitGroup
		for range 5 {
			parts.Go(func() { _ = c.PackBody(0, testPartBytes) })
		}
		for synctest.Wait(); c.Registry.ListExtents()[0].Length < 5*testPartBytes; synctest.Wait() {
			time.Sleep(time.Millisecond)
		}
		for member := range c.Ssds {
			failSSDWrites(c, member, func() bool { return true })
		}
		parts.Wait()
		require.EqualValues(t, 5*testPartBytes, c.Registry.ListExtents()[0].Length)
		time.Sleep(5 * packer.MaintenanceInterval)
		descriptor := c.Registry.ListExtents()[0]
		require.True(t, descriptor.Closed)
		require.Less(t, descriptor.Length, 2*stripeBytes)
		require.Zero(t, c.RequireRepair(rebuild.RepairAll))
		c.RequireBodiesWithout(0, 1)
	})
}

func TestCorruptCellIsLeftToRepair(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(1, testPartBytes, 1)
		uploadParts(c, 5, 5)
		for _, path := range c.Ssds[1].ListFiles(extenttest.StagingName) {
			content, err := extenttest.ReadTestFile(c.Ssds[1], path)
			require.NoError(t, err)
			for offset := 1 << 19; offset < len(content); offset += 1 << 20 {
				require.True(t, c.Ssds[1].FlipBit(path, int64(offset)))
			}
		}
		require.NotEmpty(t, c.RecordRequests(func() { closePackedExtents(c) })[protocol.MethodWriteCells])
		require.NotZero(t, extenttest.SumFileBytes(t, c.Ssds[:1], extenttest.StagingName), "no piece may be released")
		require.NotZero(t, c.RequireRepair(rebuild.RepairEnds))
		require.Zero(t, c.RequireRepair(rebuild.RepairAll))
		c.RequireBodiesWithout(0, 2)
	})
}

func TestCellsAreWrittenSoonAfterTheLastPart(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *extenttest.Cluster) {
		uploadParts(c, 6, 6)
		requests := c.RecordRequests(func() { time.Sleep(packer.MaxCellAge + 2*packer.MaintenanceInterval) })
		require.Len(t, requests[protocol.MethodWriteCells], 6)
		require.False(t, c.Registry.ListExtents()[0].Closed)
		c.RequireBodies(c.Reader)
	})
}

func TestSequentialPartsAreRarelyHeld(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *extenttest.Cluster) {
		uploadParts(c, 1, 1)
		var sentBytes atomic.Int64
		c.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			if method == protocol.MethodAppendTails {
				sentBytes.Add(int64(len(payload)))
			}
		})
		heldCount := 0
		for range 30 { // These fill 11 stripes.
			var part sync.WaitGroup
			sentBytes.Store(0)
			part.Go(func() { uploadParts(c, 1, 1) })
			if synctest.Wait(); sentBytes.Load() < testPartBytes*3/2 {
				heldCount++
			}
			part.Wait()
		}
		require.Equal(t, packer.MaxFailedHolds+1, heldCount)
	})
}

func TestRandomFaultsLoseNoCommittedPart(t *testing.T) {
	extenttest.SkipIfShort(t)
	var cellWriteCount atomic.Int64
	t.Cleanup(func() { require.NotZero(t, cellWriteCount.Load()) })
	for seed := range uint64(*extenttest.SeedCount+2) / 3 { // A seed takes seconds.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCellCluster(t, func(_ *testing.T, c *extenttest.Cluster) {
				for _, disk := range c.Drives {
					disk.SetCapacity(4 << 30) // Its stripes have 850 KB.
				}
				c.SetRequestObserver(func(_ string, method rpc.Method, _ []byte) {
					if method == protocol.MethodWriteCells {
						cellWriteCount.Add(1)
					}
				})
				c.RunRandomFaults(seed, startPartWriters)
			})
		})
	}
}

// startPartWriters also closes the extents now and then, so that their stripes are written during the faults.
func startPartWriters(c *extenttest.Cluster, _ uint64) (stop func()) {
	ctx, cancel := context.WithCancel(c.Test.Context())
	var writers sync.WaitGroup
	for index := range 4 {
		writers.Go(func() {
			for wait.Sleep(ctx, 300*time.Millisecond) == nil {
				if index == 0 {
					c.Packer.CloseExtents(extenttest.SetID, 0, protocol.EndOfExtent)
				} else {
					_ = c.PackBody(0, packer.MaxUnreservedBytes+1) // It may fail during a fault.
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}
