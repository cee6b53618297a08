package extent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

func requireEmptyWindows(c *testCluster, packers []*Packer) {
	synctest.Wait()
	for member, packer := range packers {
		usedBytes, waiterCount := packer.GetWindowUsage(c.test, testSet)
		assert.Zero(c.test, usedBytes, "member %d", member)
		assert.Zero(c.test, waiterCount, "member %d", member)
	}
}

func TestLongBodyIsSentOnceToTheFirstMemberWithRoom(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const group = 1
		packers := c.startMemberPackers()
		requests := c.recordRequests(func() { c.packAtMember(group, maxUnreservedBytes+1) })
		require.Equal(t, []string{getAddress(group)}, requests[protocol.MethodReserveAppend])
		require.Equal(t, []string{getAddress(group)}, requests[protocol.MethodAppendBody])

		release := packers[group].FillWindow(t, testSet)
		requests = c.recordRequests(func() { c.packAtMember(group, maxUnreservedBytes+1) })
		require.Len(t, requests[protocol.MethodReserveAppend], 2)
		require.Equal(t, requests[protocol.MethodReserveAppend][1:], requests[protocol.MethodAppendBody])

		requests = c.recordRequests(func() { c.packAtMember(group, maxUnreservedBytes) })
		require.Empty(t, requests[protocol.MethodReserveAppend])
		release()
		requireEmptyWindows(c, packers)
		c.requireBodies(c.reader)
	})
}

func TestBodyWithoutRoomIsRefusedAtItsDeadlineAndNeverSent(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		packers := c.startMemberPackers()
		var releases []func()
		for _, packer := range packers {
			releases = append(releases, packer.FillWindow(t, testSet))
		}
		body := Body{Data: c.generateData(2 << 20), StartDeadline: time.Now().Add(10 * time.Second)}
		requests := c.recordRequests(func() {
			_, err := c.packer.AppendAtMember(t.Context(), testSet, body)
			require.ErrorIs(t, err, ErrStagingFull)
		})
		require.Zero(t, time.Since(body.StartDeadline), "simulated time")
		require.Len(t, requests[protocol.MethodReserveAppend], maxReservedMembers)
		require.Empty(t, requests[protocol.MethodAppendBody])
		for _, release := range releases {
			release()
		}
		requireEmptyWindows(c, packers)
	})
}

func TestRoomOfAPausedGatewayIsFreed(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const member = 1
		packers := c.startMemberPackers()
		defer c.packer.ReserveRoom(t, testSet, member, MaxPackedBytes)()
		usedBytes, _ := packers[member].GetWindowUsage(t, testSet)
		assert.EqualValues(t, MaxPackedBytes, usedBytes)
		time.Sleep(maxReservationTime)
		requireEmptyWindows(c, packers)
	})
}

func TestMemberThatIsBehindWithItsStripesGetsOnlyShortBodies(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const group = 1
		packers, unblock := c.startMemberPackers(), make(chan struct{})
		for _, disk := range c.drives {
			disk.SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationWrite {
					<-unblock
				}
				return nil
			})
		}
		for range 3 { // One write is due.
			c.packAtMember(group, 12<<20)
		}
		packers[group].AddBacklog(testSet, maxBacklogBytes-maxSetPendingBytes) // Storing them would take 600 MB.
		requests := c.recordRequests(func() { c.packAtMember(group, 100_000) })
		require.Equal(t, []string{getAddress(group)}, requests[protocol.MethodAppendBody])
		requests = c.recordRequests(func() { c.packAtMember(group, 2<<20) })
		require.NotContains(t, requests[protocol.MethodAppendBody], getAddress(group))

		close(unblock)
		requests = c.recordRequests(func() { c.packAtMember(group, 2<<20) })
		require.Equal(t, []string{getAddress(group)}, requests[protocol.MethodAppendBody])
	})
}
