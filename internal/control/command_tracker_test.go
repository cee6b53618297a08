package control_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func resolveOperation(c *nodetest.Cluster, id string) control.OperationState {
	operation, err := c.GetAgent().ResolveOperation(c.T.Context(), control.Request{ID: id})
	require.NoError(c.T, err)
	return operation.State
}

func TestCommandThatWasReportedAsNotExecutedNeverTakesEffect(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, kind := range []control.OperationKind{control.KindPause, control.KindPoolAdd} {
			require.Equal(t, control.OperationRefused, resolveOperation(c, string(kind)))
			c.RequireRefused(control.Request{ID: string(kind), Kind: kind}, "never will be")
		}

		var execution sync.WaitGroup
		execution.Go(func() { // It waits for its servers.
			operation, err := c.GetAgent().Execute(t.Context(), control.Request{ID: "waits", Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 3}})
			assert.NoError(t, err)
			assert.Equal(t, control.OperationApplied, operation.State, operation.Message)
		})
		time.Sleep(time.Second)
		require.Equal(t, control.OperationPending, resolveOperation(c, "waits"))
		c.AddServers(3)
		execution.Wait()
		require.Equal(t, control.OperationApplied, resolveOperation(c, "waits"))
	})
}

func TestCommandThatActsOnItsGatewayIsPendingMeanwhile(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		errRefusal, errUnknown := errors.New("refusal"), errors.New("unknown")
		execute := func(id string, result error) (hasActed bool) {
			_, err := c.GetAgent().ExecuteOnGateway(t.Context(), control.Request{ID: id, Kind: control.KindScrubStart}, func() error {
				hasActed = true
				require.Equal(t, control.OperationPending, resolveOperation(c, id))
				return result
			}, func(err error) bool { return errors.Is(err, errRefusal) })
			require.Equal(t, result, err)
			return hasActed
		}
		for expected, result := range map[control.OperationState]error{
			control.OperationApplied: nil, control.OperationRefused: errRefusal, control.OperationPending: errUnknown,
		} {
			require.True(t, execute(string(expected), result))
			require.Equal(t, expected, resolveOperation(c, string(expected)))
			require.Equal(t, expected == control.OperationPending, execute(string(expected), nil))
		}
		require.Equal(t, control.OperationRefused, resolveOperation(c, "late"))
		require.False(t, execute("late", nil))
	})
}
