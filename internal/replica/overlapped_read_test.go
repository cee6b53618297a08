package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (r *testReplica) passUrgentBarrier(ctx context.Context) error {
	return r.ReadDuringBarrier(ctx, func() ([]byte, error) { return nil, nil })
}

func TestOverlappedReadIsRepeatedOnlyForAnUnappliedConflict(t *testing.T) {
	for scope, expectedCount := range map[string]int{"unapplied": 2, "other": 1} {
		runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
			leader, resume, readCount := c.getReplica(c.findLeader()), make(chan struct{}), 0
			c.observeApply.Store(new(func([]Command) { <-resume }))
			leader.ProposeAsync([]byte("unapplied"), func(any, error) {})
			time.Sleep(5 * time.Millisecond)
			require.NoError(t, leader.ReadDuringBarrier(t.Context(), func() ([]byte, error) {
				if readCount++; readCount == 1 { // the barrier cannot have ended
					close(resume)
				}
				return []byte(scope), nil
			}))
			require.Equal(t, expectedCount, readCount, scope)
		})
	}
}

func TestOverlappedReadIsRepeatedInALaterTerm(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		time.Sleep(5 * time.Second) // the followers report that they are fit to lead
		leader, readCount := c.getReplica(c.findLeader()), 0
		require.NoError(t, leader.ReadDuringBarrier(t.Context(), func() ([]byte, error) {
			if readCount++; readCount == 1 {
				time.Sleep(5 * time.Millisecond) // a barrier that the transfer interrupts would fail
				require.NoError(t, leader.Resign(t.Context()))
				require.False(t, leader.IsLeader())
			}
			return nil, nil
		}))
		require.Equal(t, 2, readCount)
	})
}

func TestOverlappedReadWaitsForTheApplierOnlyAfterAConflict(t *testing.T) {
	for scope, expectedErr := range map[string]error{"unapplied": context.DeadlineExceeded, "other": nil} {
		runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
			leader, resume := c.getReplica(c.findLeader()), make(chan struct{})
			defer close(resume)
			c.observeApply.Store(new(func([]Command) { <-resume }))
			leader.ProposeAsync([]byte("unapplied"), func(any, error) {})
			time.Sleep(5 * time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			require.Equal(t, expectedErr, leader.ReadDuringBarrier(ctx, func() ([]byte, error) { return []byte(scope), nil }), scope)
		})
	}
}

func TestOverlappedReadFailsOnAnIsolatedLeader(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		leader := c.findLeader()
		c.isolate(leader)
		require.ErrorIs(t, c.getReplica(leader).passUrgentBarrier(t.Context()), ErrNotLeader)
	})
}
