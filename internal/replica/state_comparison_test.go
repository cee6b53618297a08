package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestComparisonNeedsOneLogThroughout(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
		compareWith := func(node nodeID, during func()) error {
			return c.getReplica(2).CompareWithVoter(t.Context(), node, func() error { during(); return nil })
		}
		time.Sleep(time.Second)
		require.NoError(t, compareWith(3, func() { c.commitCommands(5) }))
		require.Error(t, compareWith(4, func() {}), "node 4 is no voter")
		require.ErrorContains(t, compareWith(3, func() {
			require.NoError(t, c.getReplica(1).Resign(t.Context()))
			time.Sleep(time.Second)
		}), "has changed")
	})
}
