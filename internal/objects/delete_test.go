package objects_test

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestConcurrentBatchDeletesShareABoundedNumberOfGoroutines(t *testing.T) {
	const batchCount, keyCount = 60, 300
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.putObject("key", nil)
		requests := make([]catalog.DeleteRequest, keyCount)
		for index := range requests {
			requests[index].Target = newTarget(fmt.Sprint("key-", index))
		}
		c.Network.Pause(rpctest.GetAddress(c.Gateway.ID))
		idleCount := runtime.NumGoroutine()
		var batches sync.WaitGroup
		for range batchCount {
			batches.Go(func() {
				for _, result := range c.DeleteVersions(t.Context(), requests) {
					assert.NoError(t, result.Err)
				}
			})
		}
		synctest.Wait()
		addedCount := runtime.NumGoroutine() - idleCount
		c.Network.Resume(rpctest.GetAddress(c.Gateway.ID))
		batches.Wait()
		require.Less(t, addedCount, 5000)
	})
}

// A flood of batches is too large for a test, so the slots that they would share are taken beforehand.
func TestBatchDeleteInAnOverloadEndsBeforeItsClientsTimeout(t *testing.T) {
	const clientTimeout = time.Minute
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.putObject("key", nil)
		requests := make([]catalog.DeleteRequest, 1000)
		for index := range requests {
			requests[index].Target = newTarget(fmt.Sprint("key-", index))
		}
		c.OccupySharedDeleteSlots()
		c.Network.SetLinkConditions(rpctest.GetAddress(c.Gateway.ID), rpctest.GetAddress(c.WaitForLeader(1).ID), rpctest.Conditions{Delay: 200 * time.Millisecond})
		startTime := time.Now()
		results := c.DeleteVersions(t.Context(), requests)
		require.Less(t, time.Since(startTime), clientTimeout/2)
		refusedCount := 0
		for index, result := range results {
			if result.Err != nil {
				require.ErrorIs(t, result.Err, catalog.ErrOverloaded)
				refusedCount++
				_, err := c.GetVersion(t.Context(), &catalog.GetRequest{Target: requests[index].Target})
				require.ErrorIs(t, err, catalog.ErrNoSuchKey, "a refused entry adds no marker")
			}
		}
		require.True(t, refusedCount > 0 && refusedCount < len(requests), refusedCount)
	})
}

func TestBatchDeleteWaitsOnceForAnUnavailableSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.HandOff(clustermap.SlotRange{Last: clustermap.SlotCount / 2}, 2)
		for _, member := range c.View.GetMap().GetSet(2).Members {
			c.Network.Pause(rpctest.GetAddress(member.Node))
		}
		requests := make([]catalog.DeleteRequest, 3000)
		for index := range requests {
			requests[index].Target = newTarget(fmt.Sprint("key-", index))
		}
		startTime := time.Now()
		for index, result := range c.DeleteVersions(t.Context(), requests) {
			_, owner := c.GetOwner(bucketID, requests[index].Key)
			require.Equal(t, owner == 1, result.Err == nil, result.Err)
		}
		require.Less(t, time.Since(startTime), 35*time.Second, "simulated time")
	})
}

func TestBatchDeleteFailsOnlyTheKeysOfAnUnavailableSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		unavailable := clustermap.SlotRange{Last: clustermap.SlotCount / 2}
		c.HandOff(unavailable, 2)
		c.HandOff(catalog.GetAllSlots(), 3)
		for _, member := range c.View.GetMap().GetSet(2).Members {
			c.Network.Pause(rpctest.GetAddress(member.Node))
		}
		requests := make([]catalog.DeleteRequest, 3000)
		for index := range requests {
			requests[index] = catalog.DeleteRequest{Target: newTarget(fmt.Sprint("key-", index)), Version: catalog.Selector{Null: true}}
		}
		startTime := time.Now()
		for index, result := range c.DeleteVersions(t.Context(), requests) {
			slot, _ := c.GetOwner(bucketID, requests[index].Key)
			require.Equal(t, unavailable.Contains(slot), result.Err != nil, result.Err)
		}
		require.Less(t, time.Since(startTime), 35*time.Second, "simulated time")
	})
}
