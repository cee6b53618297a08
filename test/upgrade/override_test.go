//go:build released

package upgrade_test

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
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

// overrideFromFormat3Copy calls overrideFromCopy with this build, so the set's log returns to format version 3.
func overrideFromFormat3Copy(t *testing.T, move func(*mixedCluster), commands ...string) *mixedCluster {
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, buildRelease(t, clustermap.FormatVersion3))
	c.overrideFromCopy(newBinary, move, commands...)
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
	for _, command := range commands {
		c.retryCommand(command)
	}
	c.retryOverride("1")
}

func (c *mixedCluster) retryCommand(command string) {
	require.Eventually(c.t, func() bool { return c.RunCLI(strings.Fields(command)...).ExitCode == 0 }, time.Minute, time.Second, command)
}

func (c *mixedCluster) hasProblem(kind fault.Kind) bool {
	return strings.Contains(c.RunCLI("status", "--json").Stdout, string(kind))
}

func TestOverrideFromACopyOfFormat3IsAligned(t *testing.T) {
	t.Parallel()
	c := overrideFromFormat3Copy(t, func(c *mixedCluster) { c.MustRunCLI("rebalance", "start", "--wait") })
	c.retryCommand("decommission start pool-2")
	c.MustRunCLI("decommission", "status", "pool-2", "--wait")
}

func TestSlotsThatReturnedBeforeAnOverrideFromFormat3AreAcquired(t *testing.T) {
	t.Parallel()
	c := overrideFromFormat3Copy(t, func(c *mixedCluster) {
		c.MustRunCLI("rebalance", "start", "--wait")
		c.MustRunCLI("migration", "pause")
		c.MustRunCLI("decommission", "start", "pool-2")
	})
	c.retryCommand("migration resume")
	c.MustRunCLI("decommission", "status", "pool-2", "--wait")
}

func TestSlotsThatLeaveASetOverriddenFromFormat3AreHandedOff(t *testing.T) {
	t.Parallel()
	c := overrideFromFormat3Copy(t, func(c *mixedCluster) {
		c.MustRunCLI("rebalance", "start", "--wait")
		c.MustRunCLI("migration", "pause")
		c.MustRunCLI("decommission", "start", "pool-2")
	}, "decommission stop pool-2")
	c.retryCommand("migration resume")
	c.retryCommand("decommission start pool-2")
	c.MustRunCLI("decommission", "status", "pool-2", "--wait")
}

// The release with format version 3 lets a set take writes after an override that has lost a start and a stop. The other pool's
// versions from between those commands have a higher epoch, so an alignment would rank them above the later writes.
func TestUpgradeKeepsTheWritesSinceAnOverrideAtFormat3(t *testing.T) {
	t.Parallel()
	oldBinary := buildRelease(t, clustermap.FormatVersion3)
	startMixedCluster(t, oldBinary).requireWritesSinceOverridePreserved(oldBinary)
}

func TestUpgradeKeepsThoseWritesIfALaterReleaseHasOverriddenTheSetBefore(t *testing.T) {
	t.Parallel()
	oldBinary := buildRelease(t, clustermap.FormatVersion3)
	c := startMixedCluster(t, oldBinary)
	c.session = c.LoadVersions(bench.Mixed(), 10)
	c.restartNodes(buildRelease(t, clustermap.FormatVersion4), c.Nodes...)
	c.overrideWithout(c.Nodes[1:], "control", "1")
	require.NoError(t, c.StartNodes(t.Context(), c.Nodes[1:]...))
	c.restartNodes(oldBinary, c.Nodes...)
	c.requireWritesSinceOverridePreserved(oldBinary)
}

func (c *mixedCluster) requireWritesSinceOverridePreserved(oldBinary string) {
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

	require.NoError(t, devcluster.StopNodes(c.Nodes...))
	c.selectBinary(newBinary)
	require.NoError(t, c.StartNodes(t.Context(), c.Nodes...))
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

// overrideWithout stops two nodes of pool-1, and fences them in each of groups through its first node.
func (c *mixedCluster) overrideWithout(fenced []*devcluster.Node, groups ...string) {
	require.NoError(c.t, devcluster.StopNodes(fenced...))
	for _, group := range groups {
		c.retryOverride(group, "--fence", fenced[0].Name+","+fenced[1].Name)
	}
}

// retryOverride uses the CLI of the selected release, because the earlier ones sign the command with an access key.
func (c *mixedCluster) retryOverride(arguments ...string) {
	require.EventuallyWithT(c.t, func(collector *assert.CollectT) {
		output, err := c.sendOverride(c.link, c.Nodes[0], arguments...)
		require.NoError(collector, err, output)
	}, time.Minute, time.Second)
}

func (c *mixedCluster) sendOverride(executable string, gateway *devcluster.Node, arguments ...string) (string, error) {
	command := exec.CommandContext(c.t.Context(), executable, append([]string{"cluster", "recover", "--yes"}, arguments...)...)
	command.Env = slices.Concat(os.Environ(), c.GetCLIEnvironment(), []string{"POOLSTORE_ENDPOINT=" + gateway.GetURL()})
	output, err := command.CombinedOutput()
	return string(output), err
}
