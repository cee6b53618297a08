package packer_test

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
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// countReadRequests checks a range of body, and returns how many requests reading it took.
func countReadRequests(c *extenttest.Cluster, body extenttest.StoredBody, offset, length int64) (count int) {
	for _, addresses := range c.RecordRequests(func() {
		actual, err := c.Reader.ReadBody(c.Test.Context(), extenttest.SetID, body.Location.Slice(offset, length))
		require.NoError(c.Test, err)
		require.True(c.Test, bytes.Equal(body.Data[offset:offset+length], actual))
	}) {
		count += len(addresses)
	}
	return count
}

func TestBodiesAndTheirCopiesAvoidTheLeader(t *testing.T) {
	extenttest.RunStagedCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		c.StartMemberPackers()
		requests := c.RecordRequests(func() {
			for group := range 64 {
				countReadRequests(c, c.PackAtMember(group, 10_000), 0, 10_000)
				countReadRequests(c, c.PackAtMember(group, 100_000), 0, 100_000)
			}
		})
		for method, addresses := range requests {
			require.NotContains(t, addresses, extenttest.GetAddress(extenttest.LeaderMember), "method %#x", method)
		}
		bodyCounts := map[string]int{}
		for _, address := range requests[protocol.MethodAppendBody] {
			bodyCounts[address]++
			require.LessOrEqual(t, bodyCounts[address], 2*5, "the leader's four groups must go to four members")
		}
	})
}

func TestStagedReadAsksOnlyTheJournalsOfItsRange(t *testing.T) {
	extenttest.RunStagedCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		c.StartMemberPackers()
		const pieceBytes = 80_000
		small, coded := c.PackAtMember(1, 20_000), c.PackAtMember(1, 12*pieceBytes)
		c.PackAtMember(1, 300_000)
		require.Equal(t, 1, countReadRequests(c, small, 5, 10_000))
		require.Equal(t, 1+1, countReadRequests(c, coded, 3*pieceBytes, pieceBytes))
		require.Equal(t, 1+2, countReadRequests(c, coded, 5*pieceBytes-1, 2))
		require.Equal(t, 1+12, countReadRequests(c, coded, 0, 12*pieceBytes))

		extenttest.AwaitStagedIdleClose()
		require.Equal(t, 2, countReadRequests(c, small, 0, 20_000), "the reader learns that the tail is gone")
		require.Equal(t, 1, countReadRequests(c, small, 0, 20_000))
	})
}

func TestStagedReadSurvivesThePauseOfItsPacker(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.StartMemberPackers()
		c.PackAtMember(1, 20_000)
		c.PackAtMember(1, 300_000)
		c.Pause(extenttest.GetAddress(1))
		defer c.Resume(extenttest.GetAddress(1))
		startTime := time.Now()
		c.RequireBodies(c.Reader)
		require.Less(t, time.Since(startTime), members.ProbeTimeout)
	})
}

func TestLeaderDelegatesItsStripes(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		leader, hint := c.StartMemberPackers()[extenttest.LeaderMember], base.RecordHint{Bucket: 1, Key: "key"}
		for range 300 {
			data := c.GenerateData(4000)
			location, err := leader.Append(t.Context(), extenttest.SetID, packer.Body{Hint: hint, Data: data})
			require.NoError(t, err)
			c.CommitBody(data, location)
		}
		c.RequireBodies(c.Reader)
		requests := c.RecordRequests(extenttest.AwaitStagedIdleClose)
		require.Len(t, requests[protocol.MethodWriteStripes], 1)
		require.Contains(t, requests[protocol.MethodWrite], extenttest.GetAddress(extenttest.LeaderMember))
		require.Empty(t, requests[protocol.MethodReadWindow], "the delegate has a copy")
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireBodiesWithout(1, 2)
		hints, err := c.Reader.ReadRecordHints(t.Context(), extenttest.SetID, c.Registry.ListExtents()[0])
		require.NoError(t, err)
		require.Equal(t, []base.RecordHint{hint}, hints)
		require.Zero(t, c.RequireRepair(rebuild.RepairEnds))
	})
}

func TestDelegateThatIsCutOffLosesNothing(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		leader, data := c.StartMemberPackers()[extenttest.LeaderMember], c.GenerateData(4000)
		location, err := leader.Append(t.Context(), extenttest.SetID, packer.Body{Hint: base.RecordHint{Bucket: 1, Key: "key"}, Data: data})
		require.NoError(t, err)
		c.CommitBody(data, location)
		delegate, isFound := leader.SelectDelegate(t, extenttest.SetID, location[0].Extent)
		require.True(t, isFound)
		address := extenttest.GetAddress(int(delegate))
		pauseDelegate := sync.OnceFunc(func() { c.Pause(address) })
		c.Ssds[delegate].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationRead && name != extenttest.StagingName {
				pauseDelegate()
			}
			return nil
		})
		leader.CloseExtents(extenttest.SetID, 0, location[0].Extent)
		time.Sleep(packer.MaxUnresponsiveTime)
		require.True(t, c.Registry.ListExtents()[0].Closed)
		require.NotZero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName), "the journals must keep the tail")
		c.RequireBodies(c.Reader)

		c.Resume(address)
		extenttest.AwaitReconnection()
		c.RequireRepair(rebuild.RepairEnds)
		c.RequireFullProtection()
	})
}

func TestSealFlushesFewTailsAtOnce(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const groupCount = 12
		c.PackBodies(groupCount, 1024, groupCount)
		unblock, extents := make(chan struct{}), map[record.ExtentID]bool{}
		for _, disk := range c.Drives {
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
		c.View.SetAssignments(clustermap.Assignment{Slots: extenttest.AllSlots, Owner: extenttest.SetID + 1})
		time.Sleep(100 * time.Millisecond)
		c.SetRequestObserver(nil)
		close(unblock)
		require.Len(t, extents, packer.MaxBackgroundFlushes)

		time.Sleep(2 * packer.CommitGracePeriod)
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireBodies(c.Reader)
	})
}

func TestBodyGoesToTheSecondMemberIfTheFirstIsUnreachable(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.StartMemberPackers()
		c.Crash(extenttest.GetAddress(1))
		c.Pause(extenttest.GetAddress(2))
		defer c.Resume(extenttest.GetAddress(2))
		c.PackAtMember(1, 20_000)
		c.PackAtMember(2, 20_000)
		require.Zero(t, c.Packer.CountSetPackers(), "the gateway must not open an extent")
		c.RequireBodies(c.Reader)
	})
}

func TestDelegatedWriteIsPromotedWhenItsExtentFallsBehind(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		packers, data := c.StartMemberPackers(), c.GenerateData(packer.MaxSmallBodyBytes)
		for _, packer := range packers {
			require.True(t, packer.GetBackgroundFlushMemory().TryAcquire(base.MaxStripeWriteBytes))
		}
		countWrites := func() int {
			return len(c.RecordRequests(func() {
				for range 18 << 20 / len(data) { // One write is 16 MB.
					_, err := packers[extenttest.LeaderMember].Append(t.Context(), extenttest.SetID, packer.Body{Data: data})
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
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const groupCount = 6
		c.PackBodies(groupCount, 1024, groupCount)
		require.True(t, c.Packer.GetBackgroundFlushMemory().TryAcquire(base.MaxStripeWriteBytes))
		c.View.SetAssignments(clustermap.Assignment{Slots: extenttest.AllSlots, Owner: extenttest.SetID + 1})
		c.Crash(extenttest.GetAddress(1))
		time.Sleep(2 * packer.MaxUnresponsiveTime)
		open := slices.DeleteFunc(c.Registry.ListExtents(), func(descriptor base.Descriptor) bool { return descriptor.Closed })
		require.Len(t, open, packer.MaxBackgroundFlushes)
	})
}

func TestBodyLeavesAMemberThatReachesNoOtherMember(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		packers := c.StartMemberPackers()
		c.PackAtMember(1, 20_000)
		require.NotZero(t, packers[1].CountSetPackers())
		c.Partition([]string{extenttest.GetAddress(1)}, []string{extenttest.GetAddress(0), extenttest.GetAddress(2), extenttest.GetAddress(3), extenttest.GetAddress(4), extenttest.GetAddress(5)})
		for range 3 {
			startTime := time.Now()
			c.PackAtMember(1, 20_000)
			require.Less(t, time.Since(startTime), 3*time.Second)
			time.Sleep(2 * packer.PackerPenalty)
		}
		require.Zero(t, c.Packer.CountSetPackers(), "the gateway must not open an extent")
		c.Heal()
		c.RequireBodies(c.Reader)
	})
}

// silentRegistry is that of a node that does not reach its set's leader.
type silentRegistry struct{ base.Registry }

func (silentRegistry) OpenExtent(ctx context.Context, _ clustermap.SetID, _ base.Layout) (record.ExtentID, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func TestBodyLeavesAMemberThatCannotOpenAnExtent(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.StartMemberPackers()[1].SetRegistry(silentRegistry{c.Registry})
		startTime := time.Now()
		c.PackAtMember(1, 20_000)
		require.Less(t, time.Since(startTime), 5*time.Second)
		require.Zero(t, c.Packer.CountSetPackers(), "the gateway must not open an extent")
		c.RequireBodies(c.Reader)
	})
}
