package exhaustion_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/devcluster"
)

func listCatalogFiles(t *testing.T, node *devcluster.Node, pattern string) []string {
	names, err := filepath.Glob(filepath.Join(node.CatalogDirectory, "catalog-*", pattern))
	require.NoError(t, err)
	return names
}

// fillSSDAndReserve leaves the catalog replica of a stopped node no space to open in.
func (c *cluster) fillSSDAndReserve(node *devcluster.Node) {
	require.NoError(c.t, c.getSSD(node).FillCatalogReserves())
}

// requireRecoveryByFreeingSpace starts all nodes. Their set must wait, refuse an override, and
// serve every key once the SSDs of fullNodes have space.
func (c *cluster) requireRecoveryByFreeingSpace(keys []string, fullNodes ...*devcluster.Node) {
	require.NoError(c.t, c.LaunchNodes(c.t.Context(), c.Nodes))
	for _, problem := range c.waitForProblem("catalog_stopped", "no space left", "free space") {
		require.NotContains(c.t, problem.Remedy, "cluster recover")
	}
	result := c.RunCLI("cluster", "recover", "1", "--yes")
	require.NotZero(c.t, result.ExitCode)
	require.Contains(c.t, result.Stderr, "intact but cannot run")

	for _, node := range fullNodes {
		require.NoError(c.t, c.getSSD(node).Release())
	}
	c.WaitUntilHealthy(conditionTimeout)
	for _, key := range keys {
		require.NoError(c.t, c.sendProbe(http.MethodGet, key, nil))
	}
	c.RequireCleanAudit(c.session)
}

func TestFrozenFullAndLostSSDsLoseNoWrite(t *testing.T) {
	c := startCluster(t, largeVolumeBytes, smallSSDBytes)
	c.WaitUntilHealthy(conditionTimeout)
	status, err := c.ConnectAdmin().GetStatus(t.Context())
	require.NoError(t, err)
	leaderIndex := slices.IndexFunc(c.Nodes, func(node *devcluster.Node) bool { return node.Name == status.Sets[0].Leader })
	lost, full, frozen := c.Nodes[leaderIndex], c.Nodes[(leaderIndex+1)%3], c.Nodes[(leaderIndex+2)%3]

	require.NoError(t, c.getSSD(frozen).Freeze())
	keys := c.storeObjects(0, 512)
	require.NoError(t, full.Kill())
	c.fillSSDAndReserve(full)
	segments := listCatalogFiles(t, full, "log/*")
	require.NoError(t, c.LaunchNodes(t.Context(), []*devcluster.Node{full}))
	c.waitUntil("the full replica has failed to open three times", func() error {
		if strings.Count(full.ReadLogTail(200), "catalog replica stopped") < 3 {
			return errors.New("too few attempts")
		}
		return nil
	})
	require.Equal(t, segments, listCatalogFiles(t, full, "log/*"))

	// The signal precedes the thaw, so that the frozen node stores only the write in which it is blocked.
	require.NoError(t, errors.Join(devcluster.KillNodes(lost, full), frozen.SendSignal(syscall.SIGKILL),
		c.getSSD(frozen).Thaw(), frozen.Kill(), volume.Empty(lost.CatalogDirectory)))
	c.fillSSDAndReserve(full)
	c.requireRecoveryByFreeingSpace(keys, full)
}

func TestTwoFullSSDsAreNotOverridden(t *testing.T) {
	c := startCluster(t, largeVolumeBytes, smallSSDBytes)
	require.NoError(t, c.Nodes[0].Kill())
	keys := c.storeObjects(0, 64)
	require.NoError(t, devcluster.KillNodes(c.Nodes...))
	c.fillSSDAndReserve(c.Nodes[1])
	c.fillSSDAndReserve(c.Nodes[2])
	c.requireRecoveryByFreeingSpace(keys, c.Nodes[1:]...)
}

func TestNodeWithAnUnmountedSSDDoesNotStart(t *testing.T) {
	c := startCluster(t, largeVolumeBytes, smallSSDBytes)
	node := c.Nodes[0]
	require.NoError(t, errors.Join(node.Kill(), c.getSSD(node).Unmount()))
	delete(c.volumes, node.CatalogDirectory)
	require.ErrorContains(t, c.StartNodes(t.Context(), node), "is not mounted")
	require.NoError(t, os.Remove(node.CatalogDirectory))
	require.ErrorContains(t, c.StartNodes(t.Context(), node), "does not exist")
	require.NoDirExists(t, node.CatalogDirectory)

	require.NoError(t, c.volumes.MountNodes(c.config, len(c.Nodes), c.driveBytes, c.catalogBytes)) // a new SSD
	require.NoError(t, c.StartNodes(t.Context(), node))
	c.WaitUntilHealthy(conditionTimeout)
}
