//go:build released

package upgrade_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// Set 1 has lost two of its three nodes, and pool-2 runs the last release throughout.
func TestOverrideBesideTheLastRelease(t *testing.T) {
	t.Parallel()
	newBinary, err := os.Executable()
	require.NoError(t, err)
	oldBinary := buildRelease(t, clustermap.FormatVersion4)
	c := startMixedCluster(t, oldBinary)
	c.session = c.LoadVersions(bench.Mixed(), 100)
	_, err = c.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	survivor, fenced, outdated := c.Nodes[0], c.Nodes[1:3], c.Nodes[3]
	require.NoError(t, devcluster.StopNodes(fenced...))
	requireOutput := func(executable string, gateway *devcluster.Node, expected string) {
		t.Helper()
		for output, deadline := "", time.Now().Add(time.Minute); !strings.Contains(output, expected); {
			require.True(t, time.Now().Before(deadline), "expected %q in: %s", expected, output)
			output, err = c.sendOverride(executable, gateway, "1", "--fence", fenced[0].Name+","+fenced[1].Name)
			require.True(t, err != nil || strings.Contains(output, expected), "the override was accepted: %s", output)
		}
	}
	upgradeNode := func(node *devcluster.Node) {
		require.NoError(t, devcluster.StopNodes(node))
		c.selectBinary(newBinary)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_ = c.StartNodes(ctx, node) // Without set 1 it does not become ready.
	}
	requireOutput(newBinary, survivor, "send the command to an upgraded node")
	upgradeNode(c.Nodes[5])
	requireOutput(newBinary, c.Nodes[5], "the previous release runs on "+survivor.Name)
	upgradeNode(survivor)
	requireOutput(oldBinary, outdated, "Nothing was changed")
	requireOutput(oldBinary, survivor, "needs the cluster secret")
	requireOutput(newBinary, survivor, "has a leader again") // Its majority includes two nodes of the last release.

	c.selectBinary(oldBinary)
	require.NoError(t, c.StartNodes(t.Context(), fenced...))
	c.WaitUntilHealthy(2 * time.Minute)
	c.RequireCleanAudit(c.session)
}
