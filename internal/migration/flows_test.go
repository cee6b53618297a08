package migration

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/wait"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

// startClients writes to each of sets over a network whose jitter holds their logs' gates back.
func (f *fixture) startClients(sets ...clustermap.SetID) (stop func()) {
	f.Network.SetConditions(rpctest.Conditions{Delay: time.Millisecond, Jitter: 20 * time.Millisecond})
	ctx, cancel := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	for _, set := range sets {
		target := catalog.Target{Bucket: testBucket}
		for index, owner := 0, clustermap.SetID(0); owner != set; index++ {
			target.Key = fmt.Sprint("client-", index)
			_, owner = f.client.GetOwner(testBucket, target.Key)
		}
		for range 4 {
			clients.Go(func() {
				for wait.Sleep(ctx, 10*time.Millisecond) == nil {
					_, _ = f.client.PutVersion(ctx, &catalog.PutRequest{Target: target}) // only its load matters
				}
			})
		}
	}
	clients.Go(func() {
		for wait.Sleep(ctx, 100*time.Millisecond) == nil {
			for _, node := range f.Nodes {
				node.Transport.GetLink().RecordClient()
			}
		}
	})
	time.Sleep(time.Second)
	return func() { cancel(); clients.Wait() }
}

func TestSourcesWithUnequalCostsKeepTheirTargetBusyUntilTheEnd(t *testing.T) {
	runWithSets(t, 4, 1, func(t *testing.T, f *fixture) {
		const target = 4
		clusterStartTime := time.Now()
		// Removing a record of the narrow ranges costs their sources 2 and 4 times as much.
		sources := map[clustermap.SetID]clustermap.SlotRange{
			1: record.GetPartition(0).Slots(), 2: {First: 2048, Last: 2048 + 127}, 3: {First: 4096, Last: 4096 + 63},
		}
		counts := map[clustermap.SetID]int{1: 34_000, 2: 20_000, 3: 14_000}
		f.HandOff(clustermap.SlotRange{First: 2048, Last: 4095}, 2)
		f.HandOff(clustermap.SlotRange{First: 4096, Last: 8191}, 3)
		for set, slots := range sources {
			f.fillSlots(slots, counts[set])
			f.HandOff(slots, target)
		}
		defer f.startClients(1, 2, 3, target)()
		f.startRun()
		for set := range sources {
			defer f.startWalk(set)()
		}
		startTime := time.Now()
		for set := range sources {
			source := f.WaitForLeader(set).Set
			require.Eventually(t, func() bool { return source.GetWalkReport().Finished }, 30*time.Second, 10*time.Millisecond)
		}
		// The first call of ListUsage covers all time since the replica's start, at whatever rate the gate has had.
		usages := f.WaitForLeader(target).Transport.GetLink().ListUsage()
		index := slices.IndexFunc(usages, func(usage admission.Usage) bool { return usage.Resource == admission.ResourceLog })
		require.GreaterOrEqual(t, index, 0)
		busySeconds := usages[index].Share * time.Since(clusterStartTime).Seconds()
		require.Less(t, time.Since(startTime).Seconds()-busySeconds, 1.5, "seconds in which the target's log was idle; the start and the end take 1")
		totals, err := f.WaitForLeader(target).Set.GetExtentTotals()
		require.NoError(t, err)
		require.LessOrEqual(t, int(totals.NextID), 8, "each extent costs the target's drives a sync")
	})
}

func TestTargetWithMoreWorkTakesItFaster(t *testing.T) {
	runWithSets(t, 4, 1, func(t *testing.T, f *fixture) {
		f.HandOff(clustermap.SlotRange{First: record.PartitionSlots, Last: 8*record.PartitionSlots - 1}, 2)
		for index, count := range []int{60_000, 30_000} {
			slots := record.GetPartition(clustermap.Slot(index * record.PartitionSlots)).Slots()
			f.fillSlots(slots, count)
			f.HandOff(slots, clustermap.SetID(3+index))
		}
		defer f.startClients(1, 2, 3, 4)()
		// With more jitter, the round trips of the imports would limit set 1 below the rate of its gate.
		f.Network.SetConditions(rpctest.Conditions{Delay: time.Millisecond, Jitter: 8 * time.Millisecond})
		f.startRun()
		for set := range clustermap.SetID(4) {
			defer f.startWalk(set + 1)()
		}
		waittest.WaitUntil(t, 10*time.Second, 10*time.Millisecond, "set 1 has moved half of its versions", func() error {
			return waittest.Check(f.getSummary(1).Walk.Moved.Versions >= 30_000)
		})
		t.Log(f.getSummary(1).Walk.Moved.Versions, f.getSummary(2).Walk.Moved.Versions)
		require.Greater(t, f.getSummary(1).Walk.Moved.Versions, 2*f.getSummary(2).Walk.Moved.Versions)
	})
}
