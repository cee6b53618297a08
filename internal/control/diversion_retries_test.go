package control_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// spinDetectingContext fails the test in a loop that keeps waiting for it after its end. Such a loop would stop simulated time.
type spinDetectingContext struct {
	context.Context
	t             *testing.T
	lateWaitCount int
}

func (c *spinDetectingContext) Done() <-chan struct{} {
	if c.Err() != nil {
		c.lateWaitCount++
		require.Less(c.t, c.lateWaitCount, 100, "the loop repeats although its context has ended")
	}
	return c.Context.Done()
}

func TestRetriesOfADiversionEndWithTheLeadership(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[5:]...) // A request is retried while a set is unavailable.
		time.Sleep(30 * time.Second)
		leader := c.GetLeader().GetAgent()
		term, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		err := leader.DivertFullSetsInTerm(&spinDetectingContext{Context: term, t: t})
		require.ErrorIs(t, err, context.DeadlineExceeded, "after a success, the gateway would not ask the next leader")
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
