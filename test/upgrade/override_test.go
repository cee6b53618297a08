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

// overrideAtFormat3 overrides set 1 from a copy of its catalogs that precedes a second pool and move.
// It runs commands while the set waits for the override, and returns once `status` asks for the upgrade.
func overrideAtFormat3(t *testing.T, move func(*mixedCluster), commands ...string) *mixedCluster {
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
	move(c)

	require.NoError(t, devcluster.StopNodes(restored...))
	for _, node := range restored {
		catalog := filepath.Join(node.Drives[0], "catalog")
		require.NoError(t, os.RemoveAll(catalog))
		require.NoError(t, os.Rename(filepath.Join(copies, node.Name), catalog))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	require.Error(t, c.StartNodes(ctx, restored...))
	for _, command := range append(commands, "cluster recover 1 --yes") {
		require.Eventually(t, func() bool { return c.RunCLI(strings.Fields(command)...).ExitCode == 0 }, time.Minute, time.Second, command)
	}
	require.Eventually(t, c.isUpgradeAdvised, time.Minute, 100*time.Millisecond)
	return c
}

func (c *mixedCluster) isUpgradeAdvised() bool {
	return strings.Contains(c.RunCLI("status", "--json").Stdout, "override_needs_upgrade")
}

func (c *mixedCluster) upgradeAsAdvised() {
	c.MustRunCLI("cluster", "upgrade")
	require.Eventually(c.t, func() bool { return !c.isUpgradeAdvised() }, time.Minute, 100*time.Millisecond)
}

func TestOverrideAtTheFormatOfTheLastReleaseAsksForTheUpgrade(t *testing.T) {
	t.Parallel()
	c := overrideAtFormat3(t, func(c *mixedCluster) { c.MustRunCLI("rebalance", "start", "--wait") })
	c.requireRefusal("cluster upgrade", "decommission", "start", "pool-2")
	c.upgradeAsAdvised()
	c.MustRunCLI("decommission", "start", "pool-2", "--wait")
}

func TestSlotsThatReturnedBeforeAnOverrideAreAcquiredAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	c := overrideAtFormat3(t, func(c *mixedCluster) {
		c.MustRunCLI("rebalance", "start", "--wait")
		c.MustRunCLI("migration", "pause")
		c.MustRunCLI("decommission", "start", "pool-2")
	})
	c.upgradeAsAdvised()
	c.MustRunCLI("migration", "resume")
	c.MustRunCLI("decommission", "status", "pool-2", "--wait")
}

func TestSlotsThatLeaveAnOverriddenSetAreHandedOffAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	c := overrideAtFormat3(t, func(c *mixedCluster) {
		c.MustRunCLI("rebalance", "start", "--wait")
		c.MustRunCLI("migration", "pause")
		c.MustRunCLI("decommission", "start", "pool-2")
	}, "decommission stop pool-2")
	c.upgradeAsAdvised()
	c.MustRunCLI("migration", "resume")
	require.Eventually(t, func() bool { return c.RunCLI("decommission", "start", "pool-2").ExitCode == 0 }, time.Minute, time.Second)
	c.MustRunCLI("decommission", "status", "pool-2", "--wait")
}
