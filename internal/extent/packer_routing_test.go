package extent

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// countReadRequests checks a range of body, and returns how many requests reading it took.
func countReadRequests(c *testCluster, body storedBody, offset, length int64) (count int) {
	for _, addresses := range c.recordRequests(func() {
		actual, err := c.reader.ReadBody(c.test.Context(), testSet, body.location.Slice(offset, length))
		require.NoError(c.test, err)
		require.True(c.test, bytes.Equal(body.data[offset:offset+length], actual))
	}) {
		count += len(addresses)
	}
	return count
}

func TestBodiesAndTheirCopiesAvoidTheLeader(t *testing.T) {
	runStagedCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		c.startMemberPackers()
		requests := c.recordRequests(func() {
			for group := range 64 {
				countReadRequests(c, c.packAtMember(group, 10_000), 0, 10_000)
				countReadRequests(c, c.packAtMember(group, 100_000), 0, 100_000)
			}
		})
		for method, addresses := range requests {
			require.NotContains(t, addresses, getAddress(leaderMember), "method %#x", method)
		}
		bodyCounts := map[string]int{}
		for _, address := range requests[protocol.MethodAppendBody] {
			bodyCounts[address]++
			require.LessOrEqual(t, bodyCounts[address], 2*5, "the leader's four groups must go to four members")
		}
	})
}

func TestStagedReadAsksOnlyTheJournalsOfItsRange(t *testing.T) {
	runStagedCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		c.startMemberPackers()
		const pieceBytes = 80_000
		small, coded := c.packAtMember(1, 20_000), c.packAtMember(1, 12*pieceBytes)
		c.packAtMember(1, 300_000)
		require.Equal(t, 1, countReadRequests(c, small, 5, 10_000))
		require.Equal(t, 1+1, countReadRequests(c, coded, 3*pieceBytes, pieceBytes))
		require.Equal(t, 1+2, countReadRequests(c, coded, 5*pieceBytes-1, 2))
		require.Equal(t, 1+12, countReadRequests(c, coded, 0, 12*pieceBytes))

		awaitStagedIdleClose()
		require.Equal(t, 2, countReadRequests(c, small, 0, 20_000), "the reader learns that the tail is gone")
		require.Equal(t, 1, countReadRequests(c, small, 0, 20_000))
	})
}

func TestStagedReadSurvivesThePauseOfItsPacker(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.startMemberPackers()
		c.packAtMember(1, 20_000)
		c.packAtMember(1, 300_000)
		c.Pause(getAddress(1))
		defer c.Resume(getAddress(1))
		startTime := time.Now()
		c.requireBodies(c.reader)
		require.Less(t, time.Since(startTime), probeTimeout)
	})
}

func TestLeaderDelegatesItsStripes(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		leader, hint := c.startMemberPackers()[leaderMember], RecordHint{1, "key"}
		for range 300 {
			data := c.generateData(4000)
			location, err := leader.Append(t.Context(), testSet, Body{Hint: hint, Data: data})
			require.NoError(t, err)
			c.commitBody(data, location)
		}
		c.requireBodies(c.reader)
		requests := c.recordRequests(awaitStagedIdleClose)
		require.Len(t, requests[protocol.MethodWriteStripes], 1)
		require.Contains(t, requests[protocol.MethodWrite], getAddress(leaderMember))
		require.Empty(t, requests[protocol.MethodReadWindow], "the delegate has a copy")
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireBodiesWithout(1, 2)
		hints, err := c.reader.ReadRecordHints(t.Context(), testSet, c.registry.listExtents()[0])
		require.NoError(t, err)
		require.Equal(t, []RecordHint{hint}, hints)
		require.Zero(t, c.requireRepair(RepairEnds))
	})
}

func TestDelegateThatIsCutOffLosesNothing(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		leader, data := c.startMemberPackers()[leaderMember], c.generateData(4000)
		location, err := leader.Append(t.Context(), testSet, Body{Hint: RecordHint{1, "key"}, Data: data})
		require.NoError(t, err)
		c.commitBody(data, location)
		delegate, isFound := leader.SelectDelegate(t, testSet, location[0].Extent)
		require.True(t, isFound)
		address := getAddress(int(delegate))
		pauseDelegate := sync.OnceFunc(func() { c.Pause(address) })
		c.ssds[delegate].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationRead && name != stagingName {
				pauseDelegate()
			}
			return nil
		})
		leader.CloseExtents(testSet, 0, location[0].Extent)
		time.Sleep(maxUnresponsiveTime)
		require.True(t, c.registry.listExtents()[0].Closed)
		require.NotZero(t, sumFileBytes(t, c.ssds, stagingName), "the journals must keep the tail")
		c.requireBodies(c.reader)

		c.Resume(address)
		awaitReconnection()
		c.requireRepair(RepairEnds)
		c.requireFullProtection()
	})
}

func TestSealFlushesFewTailsAtOnce(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const groupCount = 12
		c.packBodies(groupCount, 1024, groupCount)
		unblock, extents := make(chan struct{}), map[record.ExtentID]bool{}
		for _, disk := range c.drives {
			disk.SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationWrite {
					<-unblock
				}
				return nil
			})
		}
		c.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			body, _, _, _ := protocol.DecodeRequestSuffix(payload)
			if request, err := protocol.DecodeWriteRequest(body); method == protocol.MethodWrite && err == nil {
				extents[request.Extent] = true
			}
		})
		c.view.setAssignments(clustermap.Assignment{Slots: allSlots, Owner: testSet + 1})
		time.Sleep(100 * time.Millisecond)
		c.SetRequestObserver(nil)
		close(unblock)
		require.Len(t, extents, maxBackgroundFlushes)

		time.Sleep(2 * commitGracePeriod)
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireBodies(c.reader)
	})
}

func TestBodyGoesToTheSecondMemberIfTheFirstIsUnreachable(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.startMemberPackers()
		c.Crash(getAddress(1))
		c.Pause(getAddress(2))
		defer c.Resume(getAddress(2))
		c.packAtMember(1, 20_000)
		c.packAtMember(2, 20_000)
		require.Zero(t, c.packer.CountSetPackers(), "the gateway must not open an extent")
		c.requireBodies(c.reader)
	})
}

func TestDelegatedWriteIsPromotedWhenItsExtentFallsBehind(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		packers, data := c.startMemberPackers(), c.generateData(maxSmallBodyBytes)
		for _, packer := range packers {
			require.True(t, packer.GetBackgroundFlushMemory().TryAcquire(maxStripeWriteBytes))
		}
		countWrites := func() int {
			return len(c.recordRequests(func() {
				for range 18 << 20 / len(data) { // One write is 16 MB.
					_, err := packers[leaderMember].Append(t.Context(), testSet, Body{Data: data})
					require.NoError(t, err)
				}
				time.Sleep(time.Second)
			})[protocol.MethodWrite])
		}
		require.Zero(t, countWrites())
		require.Positive(t, countWrites())
	})
}

func TestDeferredTailGoesToRepairWhenAHolderIsLost(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const groupCount = 6
		c.packBodies(groupCount, 1024, groupCount)
		require.True(t, c.packer.GetBackgroundFlushMemory().TryAcquire(maxStripeWriteBytes))
		c.view.setAssignments(clustermap.Assignment{Slots: allSlots, Owner: testSet + 1})
		c.Crash(getAddress(1))
		time.Sleep(2 * maxUnresponsiveTime)
		open := slices.DeleteFunc(c.registry.listExtents(), func(descriptor Descriptor) bool { return descriptor.Closed })
		require.Len(t, open, maxBackgroundFlushes)
	})
}

func TestBodyLeavesAMemberThatReachesNoOtherMember(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		packers := c.startMemberPackers()
		c.packAtMember(1, 20_000)
		require.NotZero(t, packers[1].CountSetPackers())
		c.Partition([]string{getAddress(1)}, []string{getAddress(0), getAddress(2), getAddress(3), getAddress(4), getAddress(5)})
		for range 3 {
			startTime := time.Now()
			c.packAtMember(1, 20_000)
			require.Less(t, time.Since(startTime), 3*time.Second)
			time.Sleep(2 * packerPenalty)
		}
		require.Zero(t, c.packer.CountSetPackers(), "the gateway must not open an extent")
		c.Heal()
		c.requireBodies(c.reader)
	})
}

// silentRegistry is that of a node that does not reach its set's leader.
type silentRegistry struct{ Registry }

func (silentRegistry) OpenExtent(ctx context.Context, _ clustermap.SetID, _ Layout) (record.ExtentID, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func TestBodyLeavesAMemberThatCannotOpenAnExtent(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.startMemberPackers()[1].SetRegistry(silentRegistry{c.registry})
		startTime := time.Now()
		c.packAtMember(1, 20_000)
		require.Less(t, time.Since(startTime), 5*time.Second)
		require.Zero(t, c.packer.CountSetPackers(), "the gateway must not open an extent")
		c.requireBodies(c.reader)
	})
}
