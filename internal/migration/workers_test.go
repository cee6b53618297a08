package migration

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

func matchNode(expected clustermap.NodeID) func(clustermap.NodeID) bool {
	return func(node clustermap.NodeID) bool { return node == expected }
}

// buildPools returns a map of pools of 16 nodes with 12+4.
func buildPools(t *testing.T, poolCount, driveCount int) *clustermap.Map {
	clusterMap := &clustermap.Map{}
	for pool := range poolCount {
		var spec clustermap.PoolSpec
		for index := range 16 {
			node := clustermap.NodeSpec{Name: fmt.Sprint("node-", pool, "-", index)}
			node.Address = node.Name + ":9001"
			for drive := range driveCount {
				node.Drives = append(node.Drives, clustermap.DriveSpec{UUID: fmt.Sprint(node.Name, "-", drive)})
			}
			spec.Nodes = append(spec.Nodes, node)
		}
		_, err := clusterMap.AddPool(spec)
		require.NoError(t, err)
	}
	return clusterMap
}

func TestWorkersAvoidTheLeadersOfAllSets(t *testing.T) {
	for driveCount, expectedWorkerCount := range map[int]int{1: 15, 4: 12, 16: 15} {
		clusterMap, pool := buildPools(t, 2, driveCount), newWorkerPool()
		set, workers := clusterMap.GetSet(1), map[clustermap.NodeID]bool{}
		for range 100 {
			workers[acquireAnyWorker(pool, set.Members, (&Service{}).selectAvoidedNodes(clusterMap, set), nil)] = true
		}
		require.Len(t, workers, expectedWorkerCount)
		for _, other := range clusterMap.Sets {
			if driveCount < 16 || other.ID == set.ID {
				require.NotContains(t, workers, clusterMap.GetPreferredLeader(other.ID).Node)
			}
		}
	}
}

func TestWorkersUseTheSideWithFreeLinks(t *testing.T) {
	for poolCount, expectedSourceCount := range map[int]int{2: 57, 3: 9, 5: 0} {
		clusterMap, pool, sourceCount := buildPools(t, poolCount, 1), newWorkerPool(), 0
		require.InDelta(t, 1, computeSourceShare(clusterMap, 1, 2), 0, "rebalance")
		clusterMap.Pools[0].State = clustermap.PoolDraining
		for range 100 {
			if pool.chooseSourceSide(computeSourceShare(clusterMap, 1, 2)) {
				sourceCount++
			}
		}
		require.Equal(t, expectedSourceCount, sourceCount, "%d pools", poolCount)
	}
}

func TestBatchesInKeyOrderLeaveADrainingSourcesLinks(t *testing.T) {
	for state, expectedSet := range map[clustermap.PoolState]clustermap.SetID{clustermap.PoolActive: 1, clustermap.PoolDraining: 2} {
		startCluster := func(t *testing.T) *catalogtest.Cluster { return catalogtest.NewCluster(t, 5) }
		runWithCluster(t, startCluster, func(t *testing.T, f *fixture) {
			versions := f.putDenseRange()
			f.HandOff(record.GetPartition(0).Slots(), 2)
			clusterMap := *f.View.GetMap()
			clusterMap.Pools = slices.Clone(clusterMap.Pools)
			for index := range clusterMap.Pools {
				clusterMap.Pools[index].State = clustermap.PoolActive
			}
			clusterMap.Pools[0].State = state
			f.View.Publish(&clusterMap, f.View.GetSettings())
			for id, service := range f.services {
				if !slices.ContainsFunc(clusterMap.GetSet(expectedSet).Members, func(member clustermap.Member) bool { return member.Node == id }) {
					f.Nodes[id].Transport.Handle(methodMoveBatch, func(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
						t.Errorf("with pool state %v, node %d got a batch, expected a member of set %d", state, id, expectedSet)
						return service.handleMoveBatch(ctx, from, request)
					})
				}
			}
			f.startRun()
			f.finishWalk(1)
			f.requireStoredIn(2, versions...)
		})
	}
}

func TestWalksOfAPoolDoNotAllUseItsOnlyCheapNode(t *testing.T) {
	const walkCount, tasksPerWalk = 4, 3
	members, costs := buildPools(t, 1, walkCount).GetSet(1).Members, map[clustermap.NodeID]float64{}
	for _, relay := range members[1:] {
		costs[relay.Node] = rpc.SlowWorkCost
	}
	taskCounts := map[clustermap.NodeID]int{}
	for range walkCount {
		pool := newWorkerPool()
		for range tasksPerWalk {
			node, _ := pool.acquireWorker(workerRequest{members: members, costs: costs, walkCount: walkCount})
			taskCounts[node]++
		}
	}
	require.Equal(t, walkCount, taskCounts[members[0].Node])
}

func TestSlowNodeGetsABatchWhenTheOthersHaveTwo(t *testing.T) {
	pool, members := newWorkerPool(), []clustermap.Member{{Node: 1}, {Node: 2}}
	for _, expected := range []clustermap.NodeID{2, 2, 1} {
		require.Equal(t, expected, acquireAnyWorker(pool, members, matchNode(0), map[clustermap.NodeID]float64{1: rpc.SlowWorkCost}))
	}
}

// acquireAnyWorker acquires a worker for a task that needs no slot.
func acquireAnyWorker(
	pool *workerPool, members []clustermap.Member, isAvoided func(clustermap.NodeID) bool, costs map[clustermap.NodeID]float64,
) clustermap.NodeID {
	node, _ := pool.acquireWorker(workerRequest{members: members, isAvoided: isAvoided, costs: costs, walkCount: 1})
	return node
}

// acquireStreamWorkers acquires workers for streams until none has a slot, and returns the streams of each.
func acquireStreamWorkers(pool *workerPool, members []clustermap.Member) map[clustermap.NodeID][]*attempt {
	streams := map[clustermap.NodeID][]*attempt{}
	for range 100 {
		stream := &attempt{}
		if node, isAcquired := pool.acquireWorker(workerRequest{members: members, walkCount: 1, stream: stream, streamLimit: 2}); isAcquired {
			streams[node] = append(streams[node], stream)
		}
	}
	return streams
}

func TestRetriedStreamsDoNotQueueOnTheWorkersThatHaveNotFailed(t *testing.T) {
	members := []clustermap.Member{{Node: 1}, {Node: 2}, {Node: 3}, {Node: 4}}
	for failedCount, expectedWorkerCount := range map[int]int{3: 1, 4: 4} {
		synctest.Test(t, func(t *testing.T) {
			pool := newWorkerPool()
			for range failedCount {
				pool.releaseWorker(nil, acquireAnyWorker(pool, members, nil, nil), 0, rpc.ErrNotSent)
				time.Sleep(time.Millisecond)
			}
			streams := acquireStreamWorkers(pool, members)
			require.Len(t, streams, expectedWorkerCount)
			for _, attempts := range streams {
				require.Len(t, attempts, 2)
			}
			time.Sleep(workerPenalty)
			require.Len(t, acquireStreamWorkers(pool, members), len(members)-expectedWorkerCount)
		})
	}
}

func TestOnlyStreamsThatCopyHoldASlotOfTheirWorker(t *testing.T) {
	pool, members := newWorkerPool(), []clustermap.Member{{Node: 1}, {Node: 2}}
	pool.setFormerStreams([]streamReport{{Worker: 1, IsCopying: true}, {Worker: 1, IsCopying: true}, {Worker: 2}})
	streams := acquireStreamWorkers(pool, members)
	require.Empty(t, streams[1])
	require.Len(t, streams[2], 2)
	streams[2][0].hasCopied.Store(true)
	require.Len(t, acquireStreamWorkers(pool, members)[2], 1)
	pool.releaseWorker(streams[2][1], 2, 0, nil)
	require.Len(t, acquireStreamWorkers(pool, members)[2], 1)
}
