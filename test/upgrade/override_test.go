//go:build released

package upgrade_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestOverrideAtTheFormatOfTheLastReleaseAsksForTheUpgrade(t *testing.T) {
	t.Parallel()
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, buildRelease(t, clustermap.FormatVersion3))
	c.session = c.LoadVersions(bench.Mixed(), 100)
	restored, copies := c.GetPoolNodes("pool-1"), t.TempDir()
	require.NoError(t, devcluster.StopNodes(restored...))
	for _, node := range restored {
		require.NoError(t, os.CopyFS(filepath.Join(copies, node.Name), os.DirFS(filepath.Join(node.Drives[0], "catalog"))))
	}
	c.selectBinary(newBinary)
	require.NoError(t, c.StartNodes(t.Context(), restored...))
	_, err = c.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	c.MustRunCLI("rebalance", "start", "--wait")

	require.NoError(t, devcluster.StopNodes(restored...))
	for _, node := range restored {
		catalog := filepath.Join(node.Drives[0], "catalog")
		require.NoError(t, os.RemoveAll(catalog))
		require.NoError(t, os.Rename(filepath.Join(copies, node.Name), catalog))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	require.Error(t, c.StartNodes(ctx, restored...))
	require.Eventually(t, func() bool { return c.RunCLI("cluster", "recover", "1", "--yes").ExitCode == 0 }, time.Minute, time.Second)
	isAdvised := func() bool { return strings.Contains(c.RunCLI("status", "--json").Stdout, "override_needs_upgrade") }
	require.Eventually(t, isAdvised, time.Minute, 100*time.Millisecond)
	c.requireRefusal("cluster upgrade", "decommission", "start", "pool-2")

	c.MustRunCLI("cluster", "upgrade")
	require.Eventually(t, func() bool { return !isAdvised() }, time.Minute, 100*time.Millisecond)
	c.MustRunCLI("decommission", "start", "pool-2", "--wait")
}
