package objects_test

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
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
