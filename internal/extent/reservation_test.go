package extent

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

func (c *testCluster) getWindow(packer *Packer) *appendWindow {
	set, err := packer.client.findSet(testSet)
	require.NoError(c.test, err)
	return &set.appendWindow
}

func (c *testCluster) fillWindow(packer *Packer) (release func()) {
	release, err := c.getWindow(packer).acquire(c.test.Context(), minWindowBytes, time.Now())
	require.NoError(c.test, err)
	return release
}

func (c *testCluster) requireEmptyWindows(packers []*Packer) {
	synctest.Wait()
	for member, packer := range packers {
		window := c.getWindow(packer)
		window.mutex.Lock()
		assert.Zero(c.test, window.usedBytes, "member %d", member)
		assert.Empty(c.test, window.waiters, "member %d", member)
		window.mutex.Unlock()
	}
}

func TestLongBodyIsSentOnceToTheFirstMemberWithRoom(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const group = 1
		packers := c.startMemberPackers()
		requests := c.recordRequests(func() { c.packAtMember(group, maxUnreservedBytes+1) })
		require.Equal(t, []string{getAddress(group)}, requests[protocol.MethodReserveAppend])
		require.Equal(t, []string{getAddress(group)}, requests[protocol.MethodAppendBody])

		release := c.fillWindow(packers[group])
		requests = c.recordRequests(func() { c.packAtMember(group, maxUnreservedBytes+1) })
		require.Len(t, requests[protocol.MethodReserveAppend], 2)
		require.Equal(t, requests[protocol.MethodReserveAppend][1:], requests[protocol.MethodAppendBody])

		requests = c.recordRequests(func() { c.packAtMember(group, maxUnreservedBytes) })
		require.Empty(t, requests[protocol.MethodReserveAppend])
		release()
		c.requireEmptyWindows(packers)
		c.requireBodies(c.reader)
	})
}

func TestBodyWithoutRoomIsRefusedAtItsDeadlineAndNeverSent(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		packers := c.startMemberPackers()
		var releases []func()
		for _, packer := range packers {
			releases = append(releases, c.fillWindow(packer))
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
		c.requireEmptyWindows(packers)
	})
}

func TestRoomOfAPausedGatewayIsFreed(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const member = 1
		packers, results := c.startMemberPackers(), make(chan reservationResult, 2)
		defer c.packer.startReservation(t.Context(), c.getWriterSet(), member, MaxPackedBytes, time.Now(), results)()
		require.NoError(t, (<-results).err)
		window := c.getWindow(packers[member])
		window.mutex.Lock()
		assert.EqualValues(t, MaxPackedBytes, window.usedBytes)
		window.mutex.Unlock()
		time.Sleep(maxReservationTime)
		c.requireEmptyWindows(packers)
	})
}

func TestWindowAdmitsTheOldestBodiesAtTheRateOfAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window appendWindow
		var bodies sync.WaitGroup
		admitted, finish := make(chan int, 16), make(chan struct{})
		for age := range 16 {
			bodies.Go(func() {
				release, err := window.acquire(t.Context(), MaxPackedBytes, time.Now().Add(-time.Duration(age)*time.Second))
				defer release()
				assert.NoError(t, err)
				admitted <- age
				<-finish
			})
			synctest.Wait()
		}
		finishOne := func() (ages []int) {
			finish <- struct{}{}
			for synctest.Wait(); len(admitted) > 0; {
				ages = append(ages, <-admitted)
			}
			return ages
		}
		require.Equal(t, []int{0, 1, 15}, finishOne())
		window.recordAcknowledged(4 * MaxPackedBytes)
		require.ElementsMatch(t, []int{14, 13, 12}, finishOne())
		time.Sleep(windowTime)
		require.Empty(t, finishOne())
		close(finish)
		bodies.Wait()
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
		busy := packers[group].setPackers[packerKey{set: testSet}]
		busy.events <- func() {
			busy.taskCount++
			busy.unwrittenBytes += maxBacklogBytes - maxSetPendingBytes // Storing them would take 600 MB.
		}
		requests := c.recordRequests(func() { c.packAtMember(group, 100_000) })
		require.Equal(t, []string{getAddress(group)}, requests[protocol.MethodAppendBody])
		requests = c.recordRequests(func() { c.packAtMember(group, 2<<20) })
		require.NotContains(t, requests[protocol.MethodAppendBody], getAddress(group))

		close(unblock)
		requests = c.recordRequests(func() { c.packAtMember(group, 2<<20) })
		require.Equal(t, []string{getAddress(group)}, requests[protocol.MethodAppendBody])
	})
}
