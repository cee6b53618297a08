package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/wait"
)

// startLoad proposes 2,000 commands a second at node 1, and returns their longest latency so far.
func (c *testCluster) startLoad(ctx context.Context) *atomic.Int64 {
	c.network.SetConditions(rpctest.Conditions{Delay: time.Millisecond})
	leader, maxLatency := c.getReplica(1), &atomic.Int64{}
	go func() {
		for wait.Sleep(ctx, 500*time.Microsecond) == nil {
			startTime := time.Now()
			leader.ProposeAsync(nil, func(any, error) {
				maxLatency.Store(max(maxLatency.Load(), int64(time.Since(startTime))))
			})
		}
	}()
	time.Sleep(time.Second)
	return maxLatency
}

func TestLoadedLeaderWritesEagerlyToAQuorumAndReplacesASilentMember(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		maxLatency := c.startLoad(t.Context())
		var syncCounts [6]atomic.Int64
		for _, node := range c.getNodes() {
			c.disks[node].SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationSync {
					syncCounts[node].Add(1)
				}
				return nil
			})
		}
		time.Sleep(time.Second)
		var eager []nodeID
		for _, node := range c.getNodes()[1:] {
			if syncCounts[node].Load() > syncCounts[1].Load()/2 {
				eager = append(eager, node)
			}
			require.InDelta(t, c.getReplica(1).GetStatus().AppliedIndex, c.getReplica(node).GetStatus().AppliedIndex,
				30)
		}
		require.Len(t, eager, 2)

		c.network.Pause(rpctest.GetAddress(eager[0]))
		c.network.Pause(rpctest.GetAddress(eager[1]))
		time.Sleep(time.Second)
		require.Less(t, time.Duration(maxLatency.Load()), maxAppendDelay/2)
		require.NoError(t, c.proposeAt(1))
	})
}

func TestUncommittedEntryConfirmsNoRead(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		c.startLoad(t.Context())
		leader := c.getReplica(1)
		for range 3 {
			require.NoError(t, leader.ReadBarrier(t.Context()))
		}
		entryBatchCount, err := queryLoop(t.Context(), leader.Group,
			func(l *raftLoop, reply func(int)) { reply(l.pacing.entryBatchCount) })
		require.NoError(t, err)
		require.Equal(t, 2, entryBatchCount, "only the first barrier needs heartbeats")

		c.isolate(1)
		require.ErrorIs(t, leader.ReadBarrier(t.Context()), ErrNotLeader)
	})
}

// measureBarriers returns the median latency of 10 barriers a second at random times.
func measureBarriers(t *testing.T, waitForBarrier func(context.Context) error) time.Duration {
	var latencies []time.Duration
	random := rand.New(rand.NewPCG(1, 1))
	for endTime := time.Now().Add(3 * time.Second); time.Now().Before(endTime); {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(100*time.Millisecond)))
		startTime := time.Now()
		assert.NoError(t, waitForBarrier(t.Context()))
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

func TestUrgentBarrierTakesOneRoundTripUnderLoadAndNeedsAQuorum(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		c.startLoad(t.Context())
		leader := c.getReplica(1)
		pacedMedian := measureBarriers(t, leader.ReadBarrier)
		urgentMedian := measureBarriers(t, leader.passUrgentBarrier)
		require.Greater(t, pacedMedian, 3*time.Millisecond)
		require.Less(t, urgentMedian, 2500*time.Microsecond)
		c.isolate(1)
		require.ErrorIs(t, leader.passUrgentBarrier(t.Context()), ErrNotLeader)
	})
}

func TestUrgentReadRoundsHaveARateLimit(t *testing.T) {
	var p pacing
	admittedCount := 0
	for millisecond := range int64(1000) {
		if p.admitUrgentRead(time.UnixMilli(millisecond)) {
			admittedCount++
		}
	}
	require.InDelta(t, maxUrgentReadRate+urgentReadBurst, admittedCount, 1)
}
