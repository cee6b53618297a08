package extent

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const leaderMember = 0

// startMemberPackers runs a Packer on every member until the test ends.
func (c *testCluster) startMemberPackers() (packers []*Packer) {
	for member, ssd := range c.ssds {
		config := c.writer.config
		if config.Transport = c.GetTransport(getNodeID(member)); ssd != nil {
			config.SSD = ssd
		}
		client := NewClient(config)
		packers = append(packers, NewPacker(client))
		c.test.Cleanup(func() { packers[member].Close(); client.Close() })
	}
	return packers
}

func (c *testCluster) packAtMember(group, size int) storedBody {
	body := Body{Slot: clustermap.Slot(group * maxSlotGroupWidth), Data: c.generateData(size)}
	location, err := c.packer.AppendAtMember(c.test.Context(), testSet, body)
	require.NoError(c.test, err)
	c.commitBody(body.Data, location)
	return storedBody{body.Data, location}
}

// recordRequests returns the address of each request that operation causes between nodes, by method.
func (c *testCluster) recordRequests(operation func()) map[rpc.Method][]string {
	addresses := map[rpc.Method][]string{}
	synctest.Wait()
	c.SetRequestObserver(func(address string, method rpc.Method, _ []byte) {
		if method != protocol.MethodProbe {
			addresses[method] = append(addresses[method], address)
		}
	})
	operation()
	c.SetRequestObserver(nil)
	return addresses
}

// countReadRequests checks a range of body, and returns how many requests reading it took.
func (c *testCluster) countReadRequests(body storedBody, offset, length int64) (count int) {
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
				c.countReadRequests(c.packAtMember(group, 10_000), 0, 10_000)
				c.countReadRequests(c.packAtMember(group, 100_000), 0, 100_000)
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
		require.Equal(t, 1, c.countReadRequests(small, 5, 10_000))
		require.Equal(t, 1+1, c.countReadRequests(coded, 3*pieceBytes, pieceBytes))
		require.Equal(t, 1+2, c.countReadRequests(coded, 5*pieceBytes-1, 2))
		require.Equal(t, 1+12, c.countReadRequests(coded, 0, 12*pieceBytes))

		awaitStagedIdleClose()
		require.Equal(t, 2, c.countReadRequests(small, 0, 20_000), "the reader learns that the tail is gone")
		require.Equal(t, 1, c.countReadRequests(small, 0, 20_000))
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
		set, err := leader.client.findSet(testSet)
		require.NoError(t, err)
		delegate, isFound := set.findCachedExtent(location[0].Extent).selectDelegate(stripeWrite{stagedEnd: 1})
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
		time.Sleep(stragglerInterval)
		c.SetRequestObserver(nil)
		close(unblock)
		require.Len(t, extents, maxBackgroundFlushes)

		time.Sleep(2 * commitGracePeriod)
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireBodies(c.reader)
	})
}

func TestBatchBypassesItsLastJournalSoonAndThenAvoidsIt(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const delay = minJournalHedge - time.Millisecond
		c.packBodies(1, 1024, 1)
		c.ssds[2].SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationSync {
				time.Sleep(delay)
			}
			return nil
		})
		startTime := time.Now()
		requests := c.recordRequests(func() {
			for range 10 {
				c.packBodies(1, 1024, 1)
			}
		})
		require.Equal(t, minLastCopyHedge, time.Since(startTime), "simulated time")
		require.Len(t, requests[protocol.MethodAppendTails], 10*3+1)
		awaitStagedIdleClose()
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireBodies(c.reader)
	})
}

func TestCopiesAreFetchedOnceWhenTheirJournalsHaveChanged(t *testing.T) {
	const leader, first, second, third = MemberSet(1), MemberSet(2), MemberSet(4), MemberSet(8)
	var index journalIndex
	index.appendRuns(journalSpan{10, leader | first | second}, journalSpan{20, leader | second | third},
		journalSpan{30, leader | first | third}, journalSpan{40, leader})
	newPart := func(end int64, member MemberSet) sourcePart { return sourcePart{end, stagedSource{member, true}} }
	require.Equal(t, []sourcePart{newPart(20, second), newPart(30, first), newPart(40, leader)},
		index.planSources(0, 40, 0, leader))
	require.Equal(t, []sourcePart{newPart(10, first), newPart(30, third)}, index.planSources(9, 21, third, leader))
	require.Equal(t, []sourcePart{newPart(20, leader)}, index.planSources(10, 20, leader, leader))
	require.Empty(t, index.planSources(40, 50, 0, 0))
}

func TestJournalThatIsSteadilySlowIsReplaced(t *testing.T) {
	runStagedCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		const fast, slow = 4 * time.Millisecond, 9 * time.Millisecond // A spare cannot overtake the slow one.
		c.packBodies(1, 1024, 1)
		for member, ssd := range c.ssds {
			delay := fast
			if member == 2 || member == 6 { // a journal, and the next spare
				delay = slow
			}
			ssd.SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationSync {
					time.Sleep(delay)
				}
				return nil
			})
		}
		for range 3 * maxSlowScore {
			c.packBodies(1, 1024, 1)
		}
		startTime := time.Now()
		c.packBodies(1, 1024, 1)
		require.Equal(t, fast, time.Since(startTime), "simulated time")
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
		require.Empty(t, c.packer.setPackers, "the gateway must not open an extent")
		c.requireBodies(c.reader)
	})
}

func TestDelegatedWriteIsPromotedWhenItsExtentFallsBehind(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		packers, data := c.startMemberPackers(), c.generateData(maxSmallBodyBytes)
		for _, packer := range packers {
			require.True(t, packer.backgroundFlushMemory.TryAcquire(maxStripeWriteBytes))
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
		require.True(t, c.packer.backgroundFlushMemory.TryAcquire(maxStripeWriteBytes))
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
		require.NotEmpty(t, packers[1].setPackers)
		c.Partition([]string{getAddress(1)}, []string{getAddress(0), getAddress(2), getAddress(3), getAddress(4), getAddress(5)})
		for range 3 {
			startTime := time.Now()
			c.packAtMember(1, 20_000)
			require.Less(t, time.Since(startTime), 3*time.Second)
			time.Sleep(2 * packerPenalty)
		}
		require.Empty(t, c.packer.setPackers, "the gateway must not open an extent")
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
		c.startMemberPackers()[1].client.config.Registry = silentRegistry{c.registry}
		startTime := time.Now()
		c.packAtMember(1, 20_000)
		require.Less(t, time.Since(startTime), 5*time.Second)
		require.Empty(t, c.packer.setPackers, "the gateway must not open an extent")
		c.requireBodies(c.reader)
	})
}
