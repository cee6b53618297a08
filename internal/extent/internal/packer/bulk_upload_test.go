package packer_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestStripesAreReadBackOnlyWhereTheCacheHasAGap(t *testing.T) {
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		requests := c.RecordRequests(func() {
			c.PackBodies(21, 800_000, 1) // One write of 16 MB is due. No body holds a whole stripe, which would be staged as cells.
			time.Sleep(time.Second)
		})
		require.Len(t, requests[protocol.MethodWrite], 3)
		require.Empty(t, requests[protocol.MethodReadWindow])

		time.Sleep(packer.MaxCacheAge + packer.MaintenanceInterval)
		require.True(t, c.Packer.GetCacheMemory().TryAcquire(packer.MaxCachedBodyBytes), "expired bodies must leave the cache")
		c.Packer.GetCacheMemory().Release(1500_000)
		for _, size := range []int{700_000, 900_000, 700_000, 900_000} { // all within the fifth stripe
			c.PackBodies(1, size, 1)
		}
		requests = c.RecordRequests(func() {
			c.Packer.CloseExtents(extenttest.SetID, 0, c.Bodies[0].Location[0].Extent)
			time.Sleep(3 * packer.MaintenanceInterval)
		})
		require.Len(t, requests[protocol.MethodReadWindow], 3*2, "three gaps, and two holders of data pieces")
		require.True(t, c.Packer.GetCacheMemory().TryAcquire(1500_000))
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireBodiesWithout(0)
	})
}

func TestBodyThatCannotBeAdmittedIsRefusedAndTheNextTakesAnotherMember(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const group = 1
		busy := c.StartMemberPackers()[group]
		require.True(t, busy.GetAppendMemory().TryAcquire(packer.MaxPendingBytes))
		var waiting sync.WaitGroup
		startTime := time.Now()
		waiting.Go(func() {
			_, err := c.Packer.AppendAtMember(t.Context(), extenttest.SetID, packer.Body{Slot: group * base.MaxSlotGroupWidth, Data: []byte{1}})
			assert.ErrorIs(t, err, base.ErrStagingFull)
		})
		time.Sleep(packer.LateAppendTime + time.Millisecond)
		c.PackAtMember(group, 100_000)
		require.Less(t, time.Since(startTime), packer.LateAppendTime+time.Second)
		waiting.Wait()
		require.Less(t, time.Since(startTime), packer.MaxAdmissionWait+time.Second)

		busy.GetAppendMemory().Release(packer.MaxPendingBytes)
		time.Sleep(packer.PackerPenalty)
		requests := c.RecordRequests(func() { c.PackAtMember(group, 100_000) })
		require.Equal(t, []string{extenttest.GetAddress(group)}, requests[protocol.MethodAppendBody])
	})
}

func TestStagedStripesWaitForAMemberThatPausesBriefly(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.PackBodies(2, 500_000, 1)
		c.Pause(extenttest.GetAddress(3))
		c.Packer.CloseExtents(extenttest.SetID, 0, c.Bodies[0].Location[0].Extent)
		time.Sleep(3 * time.Second)
		c.Resume(extenttest.GetAddress(3))
		time.Sleep(time.Second)
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName), "the writer must not leave the tail to repair")
	})
}

func TestSteadyLoadDrainsTheJournalsInTheBackground(t *testing.T) {
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		const capacity = 16 << 20
		for _, ssd := range c.Ssds {
			ssd.SetCapacity(8 * capacity) // Staging takes an eighth.
		}
		classes := map[admission.Class]bool{}
		c.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			if _, _, class, _ := protocol.DecodeRequestSuffix(payload); method == protocol.MethodWrite {
				classes[class] = true
			}
		})
		for range capacity / (4 * 60_000) {
			c.PackBodies(4, 60_000, 4)
			time.Sleep(time.Second)
		}
		c.SetRequestObserver(nil)
		require.Equal(t, map[admission.Class]bool{admission.ClassStaging: true}, classes)
		require.Len(t, c.Registry.ListExtents(), 4, "no extent may be closed early")
		c.RequireBodies(c.Reader)
	})
}

func TestWritersWithMoreInFlightThanTheJournalsHoldAreAllServed(t *testing.T) {
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		const writerCount, bodyCount, bodyBytes = 64, 5, 100_000
		for member, ssd := range c.Ssds {
			ssd.SetCapacity(16 << 20) // The journals hold 40 bodies.
			c.Drives[member].SetFaultHook(func(operation drivetest.Operation, _ string) error {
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
					assert.NoError(t, c.PackBody(0, bodyBytes))
				}
			})
		}
		writers.Wait()
		c.RequireBodies(c.Writer)
	})
}

func TestLongWriteOfStripesAllocatesExactlyItsFrames(t *testing.T) {
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		var unallocatedBytes []int64
		c.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			body, _, _, _ := protocol.DecodeRequestSuffix(payload)
			if request, err := protocol.DecodeWriteRequest(body); method == protocol.MethodWrite && err == nil {
				unallocatedBytes = append(unallocatedBytes, request.Offset+int64(len(request.Frames))-request.AllocatedBytes)
			}
		})
		c.PackBodies(1, 5<<20, 1) // Its last stripe is short.
		extenttest.AwaitStagedIdleClose()
		c.SetRequestObserver(nil)
		require.Equal(t, []int64{0, 0, 0}, unallocatedBytes)
	})
}
