//go:build released

package upgrade_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/test/harness"
)

// overrideAtFormat3 calls overrideFromCopy with this build, and returns once `status` asks for the upgrade.
func overrideAtFormat3(t *testing.T, move func(*mixedCluster), commands ...string) *mixedCluster {
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, buildRelease(t, clustermap.FormatVersion3))
	c.overrideFromCopy(newBinary, move, commands...)
	require.Eventually(t, c.isUpgradeAdvised, time.Minute, 100*time.Millisecond)
	return c
}

// overrideFromCopy restarts the cluster with executable, and overrides set 1 from a copy of its catalogs
// that precedes a second pool and move. It runs commands while the set waits for the override.
func (c *mixedCluster) overrideFromCopy(executable string, move func(*mixedCluster), commands ...string) {
	t := c.t
	c.session = c.LoadVersions(bench.Mixed(), 100)
	restored, copies := c.GetPoolNodes("pool-1"), t.TempDir()
	require.NoError(t, devcluster.StopNodes(restored...))
	for _, node := range restored {
		require.NoError(t, os.CopyFS(filepath.Join(copies, node.Name), os.DirFS(filepath.Join(node.Drives[0], "catalog"))))
	}
	c.selectBinary(executable)
	require.NoError(t, c.StartNodes(t.Context(), restored...))
	_, err := c.AddPool(t.Context(), harness.SmallShape)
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
		c.retryCommand(command)
	}
}

func (c *mixedCluster) retryCommand(command string) {
	require.Eventually(c.t, func() bool { return c.RunCLI(strings.Fields(command)...).ExitCode == 0 }, time.Minute, time.Second, command)
}

func (c *mixedCluster) hasProblem(kind fault.Kind) bool {
	return strings.Contains(c.RunCLI("status", "--json").Stdout, string(kind))
}

func (c *mixedCluster) isUpgradeAdvised() bool { return c.hasProblem(fault.OverrideNeedsUpgrade) }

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

// The last release lets a set take writes after an override that has lost a start and a stop. The other pool's
// versions from between those commands have a higher epoch, so an alignment would rank them above the later writes.
func TestUpgradeKeepsTheWritesSinceAnOverrideOfTheLastRelease(t *testing.T) {
	t.Parallel()
	oldBinary := buildRelease(t, clustermap.FormatVersion3)
	startMixedCluster(t, oldBinary).requireWritesSinceOverrideKept(oldBinary)
}

func TestUpgradeKeepsThoseWritesIfThisReleaseHasOverriddenTheSetBefore(t *testing.T) {
	t.Parallel()
	newBinary, err := os.Executable()
	require.NoError(t, err)
	oldBinary := buildRelease(t, clustermap.FormatVersion3)
	c := startMixedCluster(t, oldBinary)
	c.session = c.LoadVersions(bench.Mixed(), 10)
	c.restartNodes(newBinary, c.Nodes...)
	c.overrideWithout(c.Nodes[1:], "control", "1")
	require.NoError(t, c.StartNodes(t.Context(), c.Nodes[1:]...))
	c.restartNodes(oldBinary, c.Nodes...)
	c.requireWritesSinceOverrideKept(oldBinary)
}

func (c *mixedCluster) requireWritesSinceOverrideKept(oldBinary string) {
	t := c.t
	newBinary, err := os.Executable()
	require.NoError(t, err)
	bucket, key := new("poolbench"), new("overwritten")
	putBody := func(body string) {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			_, err := c.ConnectS3(c.Nodes[0]).PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader(body)})
			require.NoError(collector, err)
		}, time.Minute, 100*time.Millisecond)
	}
	c.overrideFromCopy(oldBinary, func(c *mixedCluster) {
		c.MustRunCLI("migration", "pause")
		c.MustRunCLI("decommission", "start", "pool-1")
		putBody("lost by the override")
		c.MustRunCLI("decommission", "stop", "pool-1")
	})
	putBody("written after the override")

	c.restartNodes(newBinary, c.Nodes...)
	c.retryCommand("cluster upgrade")
	isReported := func() bool { return c.hasProblem(fault.OverrideNeedsRepetition) }
	assert.Eventually(t, isReported, time.Minute, 100*time.Millisecond)
	output, err := c.ConnectS3(c.Nodes[0]).GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	body, err := io.ReadAll(output.Body)
	require.NoError(t, errors.Join(err, output.Body.Close()))
	require.Equal(t, "written after the override", string(body))
	_, err = c.ConnectS3(c.Nodes[0]).ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket})
	require.NoError(t, err)
	c.requireRefusal("an earlier release has overridden set 1", "decommission", "start", "pool-1")

	fenced := c.GetPoolNodes("pool-1")[1:]
	c.overrideWithout(fenced, "1")
	require.NoError(t, c.StartNodes(t.Context(), fenced...))
	require.Eventually(t, func() bool { return !isReported() }, time.Minute, 100*time.Millisecond)
	c.retryCommand("migration resume")
	c.retryCommand("decommission start pool-1")
	c.MustRunCLI("decommission", "status", "pool-1", "--wait")
}

// Such a replica can apply a young log on top of its own, and then has every version twice.
func TestFencedReplicaOfTheLastReleaseJoinsOnlyAfterItsUpgrade(t *testing.T) {
	t.Parallel()
	newBinary, err := os.Executable()
	require.NoError(t, err)
	oldBinary := buildRelease(t, clustermap.FormatVersion3)
	c := startMixedCluster(t, oldBinary)
	c.session = c.LoadVersions(bench.Mixed(), 100)
	_, err = c.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	survivor, fenced := c.GetPoolNodes("pool-1")[0], c.GetPoolNodes("pool-1")[1:]
	c.restartNodes(newBinary, survivor)
	c.overrideWithout(fenced, "1")

	c.selectBinary(oldBinary)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_ = c.StartNodes(ctx, fenced...) // They may not become ready.
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		log, err := os.ReadFile(survivor.LogPath)
		require.NoError(collector, err)
		require.True(collector, strings.Contains(string(log), "a replica of an earlier release cannot join"))
	}, time.Minute, 100*time.Millisecond)
	require.Equal(t, 1, c.RunCLI("node", "check", survivor.Name).ExitCode)

	require.NoError(t, devcluster.StopNodes(fenced...))
	c.selectBinary(newBinary)
	require.NoError(t, c.StartNodes(t.Context(), fenced...))
	c.restartNodes(newBinary, survivor)
	c.RequireCleanAudit(c.session)
}

// overrideWithout stops two nodes of pool-1, and fences them in each of groups through its first node.
func (c *mixedCluster) overrideWithout(fenced []*devcluster.Node, groups ...string) {
	require.NoError(c.t, devcluster.StopNodes(fenced...))
	for _, group := range groups {
		require.Eventually(c.t, func() bool { return c.sendOverride(c.Nodes[0], group, fenced).ExitCode == 0 }, time.Minute, time.Second, group)
	}
}

func (c *mixedCluster) sendOverride(gateway *devcluster.Node, group string, fenced []*devcluster.Node) harness.Result {
	environment := append(c.GetCLIEnvironment(), "POOLSTORE_ENDPOINT="+gateway.GetURL())
	return harness.RunCLI(c.t, environment, "cluster", "recover", group, "--yes", "--fence", fenced[0].Name+","+fenced[1].Name)
}

// startRebalancedMixedCluster returns two pools of the last release, in which only the first node of pool-1 runs this build.
func startRebalancedMixedCluster(t *testing.T) (c *mixedCluster, newBinary string) {
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c = startMixedCluster(t, buildRelease(t, clustermap.FormatVersion3))
	c.session = c.LoadVersions(bench.Mixed(), 100)
	_, err = c.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	c.MustRunCLI("rebalance", "start", "--wait")
	c.restartNodes(newBinary, c.Nodes[0])
	c.retryCommand("node check " + c.Nodes[1].Name) // The restarted node votes again.
	return c, newBinary
}

// requireOverrideRefused sends an override of set 1 to gateway, and requires an error with reason and that no replica has accepted it.
func (c *mixedCluster) requireOverrideRefused(gateway *devcluster.Node, reason string) {
	t, nodes := c.t, c.GetPoolNodes("pool-1")
	var result harness.Result
	require.Eventually(t, func() bool { // The set has a leader for a moment longer.
		result = c.sendOverride(gateway, "1", nodes[1:])
		return result.ExitCode == 0 || strings.Contains(result.Stderr, reason)
	}, time.Minute, time.Second)
	require.Equal(t, 1, result.ExitCode)
	for _, node := range nodes {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(log), "operator override")
	}
}

func TestOverrideIsRefusedWhileControlVotersRunTheLastRelease(t *testing.T) {
	t.Parallel()
	c, _ := startRebalancedMixedCluster(t)
	nodes := c.GetPoolNodes("pool-1")
	require.NoError(t, devcluster.StopNodes(nodes[1:]...))
	c.requireOverrideRefused(nodes[0], "cannot repeat the handoffs")
}

func TestNodeOfTheLastReleaseCannotOverrideAnUpgradedReplica(t *testing.T) {
	t.Parallel()
	c, newBinary := startRebalancedMixedCluster(t)
	fenced, others := c.GetPoolNodes("pool-1")[1:], c.GetPoolNodes("pool-2")
	require.NoError(t, devcluster.StopNodes(fenced...))
	c.requireOverrideRefused(others[0], "send the command to an upgraded node")
	require.Eventually(t, func() bool { return c.hasProblem(fault.OverrideFromEarlierRelease) }, time.Minute, 100*time.Millisecond)

	require.NoError(t, devcluster.StopNodes(others...))
	c.selectBinary(newBinary)
	c.startUnreadyNodes(others...)
	c.overrideWithout(fenced, "1")
}

func TestNodeOfTheLastReleaseOverridesNoReplicaOfAMixedSet(t *testing.T) {
	t.Parallel()
	c, _ := startRebalancedMixedCluster(t)
	nodes := c.GetPoolNodes("pool-1")
	require.NoError(t, devcluster.StopNodes(nodes[0], nodes[2]))
	require.NoError(t, os.RemoveAll(filepath.Join(nodes[0].Drives[0], "catalog"))) // The last release then has the best log.
	c.startUnreadyNodes(nodes[0])
	c.requireOverrideRefused(nodes[1], "send the command to an upgraded node")
}

// startUnreadyNodes starts nodes, which need not become ready.
func (c *mixedCluster) startUnreadyNodes(nodes ...*devcluster.Node) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	_ = c.StartNodes(ctx, nodes...)
}
