package replica

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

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
