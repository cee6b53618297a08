//go:build released

package upgrade_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
)

// hashDriveFiles returns the SHA-256 of every file on the first drive of a stopped node.
func hashDriveFiles(t *testing.T, node *devcluster.Node) map[string][sha256.Size]byte {
	drive, hashes := os.DirFS(node.Drives[0]), map[string][sha256.Size]byte{}
	require.NoError(t, fs.WalkDir(drive, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(drive, path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	require.NotEmpty(t, hashes)
	return hashes
}

// requireRollingUpgradeRefused starts newBinary on one node, which must exit and leave its drive to oldBinary.
func (c *mixedCluster) requireRollingUpgradeRefused(oldBinary, newBinary string) {
	t, node := c.t, c.Nodes[1]
	c.stopNode(node)
	hashes := hashDriveFiles(t, node)
	c.selectBinary(newBinary)
	require.ErrorContains(t, c.StartNodes(t.Context(), node), "stop every node of the cluster")
	require.Equal(t, hashes, hashDriveFiles(t, node))
	c.selectBinary(oldBinary)
	require.NoError(t, c.StartNodes(t.Context(), node))
}

func TestStopAndStartUpgradeDuringAMove(t *testing.T) {
	t.Parallel()
	for _, releasedFormat := range []clustermap.FormatVersion{2, 3} {
		t.Run(fmt.Sprint("format ", releasedFormat), func(t *testing.T) {
			t.Parallel()
			checkStopAndStartUpgrade(t, releasedFormat)
		})
	}
}

func checkStopAndStartUpgrade(t *testing.T, releasedFormat clustermap.FormatVersion) {
	oldBinary := buildRelease(t, releasedFormat)
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, oldBinary)
	c.prepareSlowMove(10000)
	c.MustRunCLI("decommission", "start", "pool-1")
	traffic := c.session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 200})
	c.requireRollingUpgradeRefused(oldBinary, newBinary)
	c.waitForMovedVersions("refused", releasedFormat)
	require.NoError(t, traffic.Stop().Err())

	// The kill leaves entries that the new build must apply. One node of each pool is upgraded late.
	require.NoError(t, devcluster.KillNodes(c.Nodes...))
	c.selectBinary(newBinary)
	late := []*devcluster.Node{c.Nodes[0], c.Nodes[3]}
	require.NoError(t, c.StartNodes(t.Context(), c.Nodes[1], c.Nodes[2], c.Nodes[4], c.Nodes[5]))
	c.selectBinary(oldBinary)
	c.requireNeverReady(late...)
	c.selectBinary(newBinary)
	require.NoError(t, c.StartNodes(t.Context(), late...))
	require.Eventually(t, func() bool {
		operations, _ := c.ConnectAdmin().ListOperations(t.Context(), "") // There may be no control leader yet.
		return slices.ContainsFunc(operations, func(operation control.Operation) bool { return operation.Subject == "format version 4" })
	}, time.Minute, 100*time.Millisecond, "the control log is not raised")
	traffic = c.session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 200})
	c.waitForMovedVersions("upgraded", clustermap.OldestActiveFormatVersion)

	c.stopNode(c.Nodes[1])
	c.selectBinary(oldBinary)
	require.ErrorContains(t, c.StartNodes(t.Context(), c.Nodes[1]), "the cluster has format version 4")
	c.selectBinary(newBinary)
	require.NoError(t, c.StartNodes(t.Context(), c.Nodes[1]))
	c.waitForStatus()
	c.MustRunCLI("cluster", "upgrade")
	c.waitForMovedVersions("format raised", currentFormat)
	c.MustRunCLI("migration", "throttle", "max")
	c.MustRunCLI("decommission", "status", "pool-1", "--wait")
	require.NoError(t, traffic.Stop().Err())
	require.NoError(t, devcluster.KillNodes(c.Nodes...))
	require.NoError(t, c.StartNodes(t.Context(), c.GetPoolNodes("pool-2")...))
	c.RequireCleanAudit(c.session)
}

// requireNeverReady runs nodes for five seconds, in which they must neither exit nor become ready.
func (c *mixedCluster) requireNeverReady(nodes ...*devcluster.Node) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	require.Error(c.t, c.StartNodes(ctx, nodes...))
	require.Error(c.t, ctx.Err())
	require.NoError(c.t, devcluster.StopNodes(nodes...))
}

func TestEarlierReleaseRefusesADriveThatALoneNodeHasOpened(t *testing.T) {
	t.Parallel()
	oldBinary := buildRelease(t, clustermap.BaseFormatVersion)
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, oldBinary)
	require.NoError(t, devcluster.StopNodes(c.Nodes...))
	c.selectBinary(newBinary)
	c.requireNeverReady(c.Nodes[0])
	c.selectBinary(oldBinary)
	require.ErrorContains(t, c.StartNodes(t.Context(), c.Nodes[0]), "the cluster has format version 4")
}

func TestRollingUpgradeNeedsTheNewestFormatOfTheLastRelease(t *testing.T) {
	t.Parallel()
	lastBinary := buildRelease(t, clustermap.OldestActiveFormatVersion)
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, buildRelease(t, clustermap.OldestActiveFormatVersion-1))
	c.session = c.LoadVersions(bench.Mixed(), 100)
	c.restartNodes(lastBinary, c.Nodes...)
	c.requireRollingUpgradeRefused(lastBinary, newBinary)
	c.retryCommand("cluster upgrade")
	c.restartNodes(newBinary, c.Nodes...)
	c.RequireCleanAudit(c.session)
}
