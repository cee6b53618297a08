package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestOneRunRetiresSeveralPoolsAndMovesEachVersionOnce(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(100, 1000)
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		c.RequireRunCompletes()
		c.AddServers(3)
		c.RequireApplied(control.Request{Kind: control.KindPoolAdd})
		before := c.GetStatus().Pools
		drained := append(listPoolServers(c, "pool-1"), listPoolServers(c, "pool-2")...)

		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart,
			Drain: clustermap.Drain{Pools: []string{"pool-1", "pool-2"}, Targets: []string{"pool-4"}}})
		run := c.RequireRunCompletes()
		require.True(t, run.SafeToPowerOff)
		require.Equal(t, []string{"pool-1", "pool-2"}, run.Pools)
		require.Equal(t, before[0].VersionCount+before[1].VersionCount, run.MovedVersions)
		after := c.GetStatus().Pools
		require.Equal(t, before[2].VersionCount, after[2].VersionCount)
		require.Equal(t, run.MovedVersions, after[3].VersionCount)

		c.CrashServers(drained...)
		for _, pool := range run.Pools {
			c.RequireApplied(control.Request{Kind: control.KindPoolRemove, Name: pool})
			runs, err := c.GetAgent().ListRuns(t.Context(), control.RunQuery{Pool: pool})
			require.NoError(t, err)
			require.Equal(t, run.RunID, runs[0].RunID)
			require.True(t, runs[0].SafeToPowerOff, runs[0].Message)
		}
		requireFullService(c)
	})
}

func TestDryRunOfARebalanceAdvisesADirectReplacement(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		planRebalance := func() []control.DirectReplacement {
			plan, err := c.GetAgent().PlanRun(t.Context(), control.Request{Kind: control.KindRebalanceStart})
			require.NoError(t, err)
			return plan.Replacements
		}
		c.PutObjects(300, 10<<10)
		require.Empty(t, planRebalance(), "with one other pool, each byte moves once either way")
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		c.RequireRunCompletes()
		require.Empty(t, planRebalance())

		c.AddServers(3)
		c.RequireApplied(control.Request{Kind: control.KindPoolAdd})
		replacements := planRebalance()
		require.Len(t, replacements, 2)
		require.Equal(t, "pool-1", replacements[0].Pool)
		require.Equal(t, []string{"pool-3"}, replacements[0].Targets)
		require.InDelta(t, 0.75, float64(replacements[0].TotalBytes)/float64(replacements[0].IndirectBytes), 0.05, "1/2 in place of 1/3 twice")
	})
}
