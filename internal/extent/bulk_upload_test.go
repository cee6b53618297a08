package extent

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestStripesAreReadBackOnlyWhereTheCacheHasAGap(t *testing.T) {
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		requests := c.recordRequests(func() {
			c.packBodies(21, 800_000, 1) // One write of 16 MB is due. No body holds a whole stripe, which would be staged as cells.
			time.Sleep(time.Second)
		})
		require.Len(t, requests[protocol.MethodWrite], 3)
		require.Empty(t, requests[protocol.MethodReadWindow])

		time.Sleep(maxCacheAge + maintenanceInterval)
		require.True(t, c.packer.GetCacheMemory().TryAcquire(maxCachedBodyBytes), "expired bodies must leave the cache")
		c.packer.GetCacheMemory().Release(1500_000)
		for _, size := range []int{700_000, 900_000, 700_000, 900_000} { // all within the fifth stripe
			c.packBodies(1, size, 1)
		}
		requests = c.recordRequests(func() {
			c.packer.CloseExtents(testSet, 0, c.bodies[0].location[0].Extent)
			time.Sleep(3 * maintenanceInterval)
		})
		require.Len(t, requests[protocol.MethodReadWindow], 3*2, "three gaps, and two holders of data pieces")
		require.True(t, c.packer.GetCacheMemory().TryAcquire(1500_000))
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireBodiesWithout(0)
	})
}

func TestBodyThatCannotBeAdmittedIsRefusedAndTheNextTakesAnotherMember(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const group = 1
		busy := c.startMemberPackers()[group]
		require.True(t, busy.GetAppendMemory().TryAcquire(maxPendingBytes))
		var waiting sync.WaitGroup
		startTime := time.Now()
		waiting.Go(func() {
			_, err := c.packer.AppendAtMember(t.Context(), testSet, Body{Slot: group * maxSlotGroupWidth, Data: []byte{1}})
			assert.ErrorIs(t, err, ErrStagingFull)
		})
		time.Sleep(lateAppendTime + time.Millisecond)
		c.packAtMember(group, 100_000)
		require.Less(t, time.Since(startTime), lateAppendTime+time.Second)
		waiting.Wait()
		require.Less(t, time.Since(startTime), maxAdmissionWait+time.Second)

		busy.GetAppendMemory().Release(maxPendingBytes)
		time.Sleep(packerPenalty)
		requests := c.recordRequests(func() { c.packAtMember(group, 100_000) })
		require.Equal(t, []string{getAddress(group)}, requests[protocol.MethodAppendBody])
	})
}

func TestStagedStripesWaitForAMemberThatPausesBriefly(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.packBodies(2, 500_000, 1)
		c.Pause(getAddress(3))
		c.packer.CloseExtents(testSet, 0, c.bodies[0].location[0].Extent)
		time.Sleep(3 * time.Second)
		c.Resume(getAddress(3))
		time.Sleep(time.Second)
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName), "the writer must not leave the tail to repair")
	})
}

func TestSteadyLoadDrainsTheJournalsInTheBackground(t *testing.T) {
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		const capacity = 16 << 20
		for _, ssd := range c.ssds {
			ssd.SetCapacity(8 * capacity) // Staging takes an eighth.
		}
		classes := map[admission.Class]bool{}
		c.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			if _, _, class, _ := protocol.DecodeRequestSuffix(payload); method == protocol.MethodWrite {
				classes[class] = true
			}
		})
		for range capacity / (4 * 60_000) {
			c.packBodies(4, 60_000, 4)
			time.Sleep(time.Second)
		}
		c.SetRequestObserver(nil)
		require.Equal(t, map[admission.Class]bool{admission.ClassStaging: true}, classes)
		require.Len(t, c.registry.listExtents(), 4, "no extent may be closed early")
		c.requireBodies(c.reader)
	})
}

func TestWritersWithMoreInFlightThanTheJournalsHoldAreAllServed(t *testing.T) {
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		const writerCount, bodyCount, bodyBytes = 64, 5, 100_000
		for member, ssd := range c.ssds {
			ssd.SetCapacity(16 << 20) // The journals hold 40 bodies.
			c.drives[member].SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationSync {
					time.Sleep(50 * time.Millisecond)
				}
				return nil
			})
		}
		time.Sleep(5 * time.Second) // The SSDs' usage is cached.
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				for range bodyCount {
					assert.NoError(t, c.packBody(0, bodyBytes))
				}
			})
		}
		writers.Wait()
		c.requireBodies(c.writer)
	})
}

func TestLongWriteOfStripesAllocatesExactlyItsFrames(t *testing.T) {
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		var unallocatedBytes []int64
		c.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			body, _, _, _ := protocol.DecodeRequestSuffix(payload)
			if request, err := protocol.DecodeWriteRequest(body); method == protocol.MethodWrite && err == nil {
				unallocatedBytes = append(unallocatedBytes, request.Offset+int64(len(request.Frames))-request.AllocatedBytes)
			}
		})
		c.packBodies(1, 5<<20, 1) // Its last stripe is short.
		awaitStagedIdleClose()
		c.SetRequestObserver(nil)
		require.Equal(t, []int64{0, 0, 0}, unallocatedBytes)
	})
}
