package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// measureRepairRate returns the MiB per second that a repair gets in its second minute.
// A tenth of the requests are slow while it exceeds spareMiB.
func measureRepairRate(t *testing.T, requestRate int, spareMiB float64) (rate float64) {
	synctest.Test(t, func(t *testing.T) {
		var view catalogtest.View
		view.Publish(&clustermap.Map{Pools: []clustermap.Pool{{ID: 1}}, Nodes: []clustermap.Node{{ID: 1, Pool: 1}}}, &clustermap.Settings{})
		config := Config{Transport: rpctest.NewCluster(t, 1).GetTransport(1), View: &view}
		service, limiter := New(config), NewRepairLimiter(config)
		defer service.Close()
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var repairedMiB atomic.Int64
		tasks.Go(func() { limiter.Run(ctx) })
		tasks.Go(func() {
			for ; limiter.Wait(ctx, 1<<20) == nil; time.Sleep(2 * time.Millisecond) {
				repairedMiB.Add(1)
			}
		})
		for tick := range 1200 {
			time.Sleep(100 * time.Millisecond)
			recent := float64(repairedMiB.Swap(0))
			if tick >= 600 {
				rate += recent / 60
			}
			for request := range requestRate / 10 {
				latency := 5 * time.Millisecond
				if 10*recent > spareMiB && request%10 == 0 {
					latency *= 10
				}
				service.ObserveLatency("PutObject", latency)
			}
		}
	})
	return rate
}

func TestRepairTakesWhatClientsLeave(t *testing.T) {
	require.InDelta(t, 500, measureRepairRate(t, 0, 0), 1, "without clients")
	require.InDelta(t, 500, measureRepairRate(t, 1000, 1000), 1, "with clients that are not affected")
	require.InDelta(t, 80, measureRepairRate(t, 1000, 100), 20, "with 100 MiB/s to spare")
	require.GreaterOrEqual(t, measureRepairRate(t, 1000, 0), float64(floorRate>>20), "with nothing to spare")
}
