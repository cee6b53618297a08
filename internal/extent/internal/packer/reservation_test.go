package packer_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/wait"
)

func requireEmptyWindows(c *extenttest.Cluster, packers []*packer.Packer) {
	synctest.Wait()
	for member, packer := range packers {
		usedBytes, waiterCount := packer.GetWindowUsage(c.Test, extenttest.SetID)
		assert.Zero(c.Test, usedBytes, "member %d", member)
		assert.Zero(c.Test, waiterCount, "member %d", member)
	}
}

func TestLongBodyIsSentOnceToTheFirstMemberWithRoom(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const group = 1
		packers := c.StartMemberPackers()
		requests := c.RecordRequests(func() { c.PackAtMember(group, packer.MaxUnreservedBytes+1) })
		require.Equal(t, []string{extenttest.GetAddress(group)}, requests[protocol.MethodReserveAppend])
		require.Equal(t, []string{extenttest.GetAddress(group)}, requests[protocol.MethodAppendBody])

		release := packers[group].FillWindow(t, extenttest.SetID)
		requests = c.RecordRequests(func() { c.PackAtMember(group, packer.MaxUnreservedBytes+1) })
		require.Len(t, requests[protocol.MethodReserveAppend], 2)
		require.Equal(t, requests[protocol.MethodReserveAppend][1:], requests[protocol.MethodAppendBody])

		requests = c.RecordRequests(func() { c.PackAtMember(group, packer.MaxUnreservedBytes) })
		require.Empty(t, requests[protocol.MethodReserveAppend])
		release()
		requireEmptyWindows(c, packers)
		c.RequireBodies(c.Reader)
	})
}

func TestBodyWithoutRoomIsRefusedAtItsDeadlineAndNeverSent(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		packers := c.StartMemberPackers()
		var releases []func()
		for _, packer := range packers {
			releases = append(releases, packer.FillWindow(t, extenttest.SetID))
		}
		body := packer.Body{Data: c.GenerateData(2 << 20), StartDeadline: time.Now().Add(10 * time.Second)}
		requests := c.RecordRequests(func() {
			_, err := c.Packer.AppendAtMember(t.Context(), extenttest.SetID, body)
			require.ErrorIs(t, err, base.ErrStagingFull)
		})
		require.Zero(t, time.Since(body.StartDeadline), "simulated time")
		require.Len(t, requests[protocol.MethodReserveAppend], packer.MaxReservedMembers)
		require.Empty(t, requests[protocol.MethodAppendBody])
		for _, release := range releases {
			release()
		}
		requireEmptyWindows(c, packers)
	})
}

func TestRoomOfAPausedGatewayIsFreed(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const member = 1
		packers := c.StartMemberPackers()
		defer c.Packer.ReserveRoom(t, extenttest.SetID, member, packer.MaxPackedBytes)()
		usedBytes, _ := packers[member].GetWindowUsage(t, extenttest.SetID)
		assert.EqualValues(t, packer.MaxPackedBytes, usedBytes)
		time.Sleep(packer.MaxReservationTime)
		requireEmptyWindows(c, packers)
	})
}

func TestMemberThatIsBehindWithItsStripesGetsOnlyShortBodies(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const group = 1
		packers, unblock := c.StartMemberPackers(), make(chan struct{})
		for _, disk := range c.Drives {
			disk.SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationWrite {
					<-unblock
				}
				return nil
			})
		}
		for range 3 { // One write is due.
			c.PackAtMember(group, 12<<20)
		}
		packers[group].AddBacklog(extenttest.SetID, packer.MaxBacklogBytes-packer.MaxSetPendingBytes) // Storing them would take 600 MB.
		requests := c.RecordRequests(func() { c.PackAtMember(group, 100_000) })
		require.Equal(t, []string{extenttest.GetAddress(group)}, requests[protocol.MethodAppendBody])
		requests = c.RecordRequests(func() { c.PackAtMember(group, 2<<20) })
		require.NotContains(t, requests[protocol.MethodAppendBody], extenttest.GetAddress(group))

		close(unblock)
		requests = c.RecordRequests(func() { c.PackAtMember(group, 2<<20) })
		require.Equal(t, []string{extenttest.GetAddress(group)}, requests[protocol.MethodAppendBody])
	})
}

func TestBodyThatAFullMemberRefusesWaitsAtItsGateway(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const group, fullBytes = 1, packer.MaxStagingBytes
		packers := c.StartMemberPackers()
		for _, member := range packers {
			member.AddReceivedBytes(t, extenttest.SetID, fullBytes)
			release := member.FillWindow(t, extenttest.SetID)
			time.AfterFunc(2*time.Second, func() {
				member.AddReceivedBytes(t, extenttest.SetID, -fullBytes)
				release()
			})
		}
		startTime := time.Now()
		requests := c.RecordRequests(func() { c.PackAtMember(group, 100_000) })
		require.GreaterOrEqual(t, time.Since(startTime), 2*time.Second)
		require.Len(t, requests[protocol.MethodAppendBody], 2)

		requests = c.RecordRequests(func() { c.PackAtMember(group, 100_000) })
		require.Len(t, requests[protocol.MethodReserveAppend], 1)
		time.Sleep(packer.PackerPenalty)
		requests = c.RecordRequests(func() { c.PackAtMember(group, 100_000) })
		require.Empty(t, requests[protocol.MethodReserveAppend])
		requireEmptyWindows(c, packers)
		c.RequireBodies(c.Reader)
	})
}

func TestBodyIsRefusedAtItsDeadlineIfMembersStayFull(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		packers := c.StartMemberPackers()
		for _, member := range packers {
			member.AddReceivedBytes(t, extenttest.SetID, packer.MaxStagingBytes)
		}
		body := packer.Body{Data: c.GenerateData(100_000), StartDeadline: time.Now().Add(5 * time.Second)}
		_, err := c.Packer.AppendAtMember(t.Context(), extenttest.SetID, body)
		require.ErrorIs(t, err, base.ErrStagingFull)
		require.Less(t, time.Since(body.StartDeadline).Abs(), time.Second)
		requireEmptyWindows(c, packers)
	})
}

// A full journal refuses pieces, and their bodies then get SlowDown after 5 s.
func TestLongBodiesWaitAtTheGatewayBeforeTheJournalsAreFull(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		const group, capacity, bodyBytes, stallTime = 1, 32 << 20, 2 << 20, 9 * time.Second
		for _, ssd := range c.Ssds {
			ssd.SetCapacity(8 * capacity) // Staging takes an eighth.
		}
		packers := c.StartMemberPackers()
		time.Sleep(time.Minute) // The SSDs' usage is cached, and a body waits longer after a start.
		resumeTime := time.Now().Add(stallTime)
		c.SetFaultHooks(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationSync {
				time.Sleep(time.Until(resumeTime))
			}
			return nil
		})
		var shortWriter sync.WaitGroup
		defer shortWriter.Wait()
		shortWriter.Go(func() {
			time.Sleep(stallTime - time.Second)
			startTime := time.Now()
			assert.NoError(t, c.PackBody(0, 100_000))
			assert.Zero(t, time.Since(startTime), "simulated time of a short body")
		})
		for index := range 2*capacity/bodyBytes + 8 {
			c.PackAtMember(group, bodyBytes+index) // Bodies of equal size would wait for each other.
			time.Sleep(10 * time.Millisecond)
		}
		require.False(t, time.Now().Before(resumeTime), "the bodies must exceed the journals' capacity")
		requireEmptyWindows(c, packers)
		c.RequireBodies(c.Reader)
	})
}

func TestLongBodiesDoNotWaitForStripesWhileAMemberIsDown(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const group, pausedMember, capacity, bodyBytes = 1, 5, 8 << 20, 2 << 20
		for _, ssd := range c.Ssds {
			ssd.SetCapacity(8 * capacity) // Staging takes an eighth.
		}
		c.StartMemberPackers()
		time.Sleep(5 * time.Second) // The SSDs' usage is cached.
		unblock := make(chan struct{})
		defer close(unblock)
		c.SetFaultHooks(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationSync {
				<-unblock
			}
			return nil
		})
		size := bodyBytes
		isPackedByFirstMember := func() bool {
			size++ // Bodies of equal size would wait for each other.
			requests := c.RecordRequests(func() { c.PackAtMember(group, size) })
			return slices.Contains(requests[protocol.MethodAppendBody], extenttest.GetAddress(group))
		}
		for isPackedByFirstMember() {
			time.Sleep(10 * time.Millisecond)
		}
		c.Pause(extenttest.GetAddress(pausedMember))
		defer c.Resume(extenttest.GetAddress(pausedMember))
		time.Sleep(4 * time.Second) // The write of stripes gives up only after 5 s.
		require.True(t, isPackedByFirstMember())
	})
}

func TestShortBodiesThatKeepTheJournalsHalfFullDoNotStarveLongOnes(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		const capacity, shortBytes, longBytes = 32 << 20, 500_000, packer.MaxUnreservedBytes + 1
		for _, ssd := range c.Ssds {
			ssd.SetCapacity(8 * capacity) // Staging takes an eighth.
		}
		packers := c.StartMemberPackers()
		time.Sleep(5 * time.Second) // The SSDs' usage is cached.
		c.SetFaultHooks(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationSync {
				time.Sleep(time.Second)
			}
			return nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		short := packer.Body{Data: c.GenerateData(shortBytes)}
		for _, member := range packers {
			writers.Go(func() {
				for wait.Sleep(ctx, 100*time.Millisecond) == nil {
					_, _ = member.Append(ctx, extenttest.SetID, short) // They may get ErrStagingFull.
				}
			})
		}
		time.Sleep(10 * time.Second)
		for index := range 3 {
			body := packer.Body{Data: c.GenerateData(longBytes + index), StartDeadline: time.Now().Add(packer.MaxAdmissionWait)}
			requests := c.RecordRequests(func() { _, _ = c.Packer.AppendAtMember(ctx, extenttest.SetID, body) }) // So may this one.
			require.NotEmpty(t, requests[protocol.MethodAppendBody], "no member has admitted body %d", index)
		}
	})
}
