package extent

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
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// testPartBytes is three eighths of a stripe of 4+2, and divides neither a cell nor a frame.
const testPartBytes = 3_000_001

// runCellCluster is runStagedCluster for 4+2, with SSDs whose syncs take simulated time.
func runCellCluster(t *testing.T, scenario func(*testing.T, *testCluster)) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		for member := range c.ssds {
			c.restartMember(member, c.drives[member])
			failSSDWrites(c, member, func() bool { return false })
		}
		scenario(t, c)
	})
}

func failSSDWrites(c *testCluster, member int, shouldFail func() bool) {
	c.ssds[member].SetFaultHook(func(operation drivetest.Operation, _ string) error {
		if operation == drivetest.OperationSync {
			time.Sleep(10 * time.Millisecond)
		} else if operation == drivetest.OperationWrite && shouldFail() {
			return syscall.EIO
		}
		return nil
	})
}

// uploadParts appends partCount parts to one extent, concurrency at a time.
func uploadParts(c *testCluster, partCount, concurrency int) {
	runConcurrently(partCount, concurrency, func(int) { assert.NoError(c.test, c.packBody(0, testPartBytes)) })
}

func closePackedExtents(c *testCluster) {
	c.packer.CloseExtents(testSet, 0, protocol.EndOfExtent)
	time.Sleep(5 * maintenanceInterval)
}

func TestConcurrentPartsCrossTheNetworkOnceAndGiveTheUsualShards(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *testCluster) {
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
		c.requireBodies(c.reader)

		closePackedExtents(c)
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		descriptor := c.registry.listExtents()[0]
		result, err := c.maintainer.RepairExtent(t.Context(), descriptor, RepairAll, skipRepairPause)
		require.NoError(t, err)
		require.Zero(t, result.WrittenBytes, "repair encodes the same frames")
		c.requireBodiesWithout(int(descriptor.Layout.Members[0]), int(descriptor.Layout.Members[1]))
	})
}

func TestStagedCellsSurviveTheLossOfParityManySSDs(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *testCluster) {
		c.packBodies(1, 100_000, 1)
		uploadParts(c, 5, 5) // The second stripe is not full, and no write is due.
		require.Empty(t, c.recordRequests(func() { time.Sleep(time.Second) })[protocol.MethodWriteCells])
		for member := range c.drives {
			c.cutPower(member, nil)
		}
		awaitReconnection()
		members := c.registry.listExtents()[0].Layout.Members
		c.requireBodiesWithout(int(members[0]), int(members[3]))
	})
}

func TestStripeIsCodedAgainWithoutAMemberWhoseSSDFails(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *testCluster) {
		uploadParts(c, 8, 8)
		failSSDWrites(c, 2, func() bool { return true })
		uploadParts(c, 8, 8)
		require.Len(t, c.registry.listExtents(), 1)
		c.requireBodiesWithout(0, 1)
		closePackedExtents(c)
		c.requireBodiesWithout(0, 1)
	})
}

func TestExtentThatEndsWithinAStagedStripeIsCompleted(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *testCluster) {
		c.packBodies(1, testPartBytes, 1)
		stripeBytes := c.registry.listExtents()[0].Layout.GetStripeBytes()
		// The sixth part ends the second stripe. The journals fail while its rest is held.
		var parts sync.WaitGroup
		for range 5 {
			parts.Go(func() { _ = c.packBody(0, testPartBytes) })
		}
		for synctest.Wait(); c.registry.listExtents()[0].Length < 5*testPartBytes; synctest.Wait() {
			time.Sleep(time.Millisecond)
		}
		for member := range c.ssds {
			failSSDWrites(c, member, func() bool { return true })
		}
		parts.Wait()
		require.EqualValues(t, 5*testPartBytes, c.registry.listExtents()[0].Length)
		time.Sleep(5 * maintenanceInterval)
		descriptor := c.registry.listExtents()[0]
		require.True(t, descriptor.Closed)
		require.Less(t, descriptor.Length, 2*stripeBytes)
		require.Zero(t, c.requireRepair(RepairAll))
		c.requireBodiesWithout(0, 1)
	})
}

func TestCorruptCellIsLeftToRepair(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *testCluster) {
		c.packBodies(1, testPartBytes, 1)
		uploadParts(c, 5, 5)
		for _, path := range c.ssds[1].ListFiles(stagingName) {
			content, err := readTestFile(c.ssds[1], path)
			require.NoError(t, err)
			for offset := 1 << 19; offset < len(content); offset += 1 << 20 {
				require.True(t, c.ssds[1].FlipBit(path, int64(offset)))
			}
		}
		require.NotEmpty(t, c.recordRequests(func() { closePackedExtents(c) })[protocol.MethodWriteCells])
		require.NotZero(t, sumFileBytes(t, c.ssds[:1], stagingName), "no piece may be released")
		require.NotZero(t, c.requireRepair(RepairEnds))
		require.Zero(t, c.requireRepair(RepairAll))
		c.requireBodiesWithout(0, 2)
	})
}

func TestCellsAreWrittenSoonAfterTheLastPart(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *testCluster) {
		uploadParts(c, 6, 6)
		requests := c.recordRequests(func() { time.Sleep(maxCellAge + 2*maintenanceInterval) })
		require.Len(t, requests[protocol.MethodWriteCells], 6)
		require.False(t, c.registry.listExtents()[0].Closed)
		c.requireBodies(c.reader)
	})
}

func TestSequentialPartsAreRarelyHeld(t *testing.T) {
	runCellCluster(t, func(t *testing.T, c *testCluster) {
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
		require.Equal(t, maxFailedHolds+1, heldCount)
	})
}

func TestRandomFaultsLoseNoCommittedPart(t *testing.T) {
	skipIfShort(t)
	var cellWriteCount atomic.Int64
	t.Cleanup(func() { require.NotZero(t, cellWriteCount.Load()) })
	for seed := range uint64(*seedCount+2) / 3 { // A seed takes seconds.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCellCluster(t, func(_ *testing.T, c *testCluster) {
				for _, disk := range c.drives {
					disk.SetCapacity(4 << 30) // Its stripes have 850 KB.
				}
				c.SetRequestObserver(func(_ string, method rpc.Method, _ []byte) {
					if method == protocol.MethodWriteCells {
						cellWriteCount.Add(1)
					}
				})
				c.runRandomFaults(seed, startPartWriters)
			})
		})
	}
}

// startPartWriters also closes the extents now and then, so that their stripes are written during the faults.
func startPartWriters(c *testCluster, _ uint64) (stop func()) {
	ctx, cancel := context.WithCancel(c.test.Context())
	var writers sync.WaitGroup
	for index := range 4 {
		writers.Go(func() {
			for wait.Sleep(ctx, 300*time.Millisecond) == nil {
				if index == 0 {
					c.packer.CloseExtents(testSet, 0, protocol.EndOfExtent)
				} else {
					_ = c.packBody(0, maxUnreservedBytes+1) // It may fail during a fault.
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}
