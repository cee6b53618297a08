package migration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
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
			workers[pool.acquireWorker(set.Members, (&Service{}).selectAvoidedNodes(clusterMap, set), nil)] = true
		}
		require.Len(t, workers, expectedWorkerCount)
		for _, other := range clusterMap.Sets {
			if driveCount < 16 || other.ID == set.ID {
				require.NotContains(t, workers, clusterMap.GetPreferredLeader(other.ID).Node)
			}
		}
	}
}

func TestWorkersOfLargeBodiesUseTheSideWithFreeLinks(t *testing.T) {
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

func TestSmallBodiesAmongLargeOnesLeaveADrainingSourcesLinks(t *testing.T) {
	clusterMap := buildPools(t, 5, 1)
	clusterMap.Pools[0].State = clustermap.PoolDraining
	small := newTestTask()
	small.Source.Set, small.size.work.Records, small.size.work.Bytes = 1, 1000, 5_000_000
	for _, small.isInPositionOrder = range []bool{false, true} {
		require.Equal(t, small.isInPositionOrder, newWorkerPool().chooseTargetSide(clusterMap, small))
	}
}

func TestSlowNodeGetsABatchWhenTheOthersHaveTwo(t *testing.T) {
	pool, members := newWorkerPool(), []clustermap.Member{{Node: 1}, {Node: 2}}
	for _, expected := range []clustermap.NodeID{2, 2, 1} {
		require.Equal(t, expected, pool.acquireWorker(members, matchNode(0), map[clustermap.NodeID]float64{1: rpc.SlowWorkCost}))
	}
}
