//go:build released

package upgrade_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// releasedCommits has the releases from which a rolling upgrade must work.
var releasedCommits = map[clustermap.FormatVersion]string{
	2: "c9eed71aebb8e1dc7a31f777de009d69fe80a661",
	3: "c2996e1ed5559738a33e6ed063e7d09609c31b7b",
}

// buildRelease builds a release from the repository's history, which a shallow clone may lack.
func buildRelease(t *testing.T, releasedFormat clustermap.FormatVersion) (executable string) {
	directory := t.TempDir()
	archive, executable := filepath.Join(directory, "source.tar"), filepath.Join(directory, "poolstore")
	for _, arguments := range [][]string{
		{"git", "-C", "../..", "archive", "--output", archive, releasedCommits[releasedFormat]},
		{"tar", "-C", directory, "-xf", archive},
		{"go", "build", "-C", directory, "-trimpath", "-buildvcs=false", "-o", executable, "./cmd/poolstore"},
	} {
		output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	return executable
}

// waitForMovedVersions sends the clients to every node, and waits until the run has moved more versions.
func (c *mixedCluster) waitForMovedVersions(stage string, expectedFormat clustermap.FormatVersion) {
	const versionCount = 200 // several batches under the test's throttle
	var endpoints []string
	for _, node := range c.Nodes {
		endpoints = append(endpoints, node.Endpoint)
	}
	before, startTime := c.waitForStatus(), time.Now()
	require.Equal(c.t, expectedFormat, before.FormatVersion, stage)
	require.NoError(c.t, c.session.SetEndpoints(endpoints))
	require.Eventually(c.t, func() bool {
		status, err := c.ConnectAdmin().GetStatus(c.t.Context())
		return err == nil && status.Run.MovedVersions >= before.Run.MovedVersions+versionCount
	}, 2*time.Minute, 100*time.Millisecond, "%s: the run does not advance from %+v", stage, before.Run)
	c.t.Logf("%s: moved %d versions in %s, after %d of %d", stage, versionCount, time.Since(startTime),
		before.Run.MovedVersions, before.Run.TotalVersions)
	c.requireBucketRequests(stage)
}

// requireBucketRequests sends each node requests that it can answer only with the control leader.
func (c *mixedCluster) requireBucketRequests(stage string) {
	for _, node := range c.Nodes {
		client := c.ConnectS3(node)
		require.EventuallyWithT(c.t, func(t *assert.CollectT) {
			_, err := client.PutBucketTagging(c.t.Context(), &s3.PutBucketTaggingInput{
				Bucket: new("poolbench"), Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("node"), Value: &node.Name}}},
			})
			require.NoError(t, err)
			_, err = client.GetBucketVersioning(c.t.Context(), &s3.GetBucketVersioningInput{Bucket: new("poolbench")})
			require.NoError(t, err)
		}, time.Minute, 100*time.Millisecond, "%s: %s", stage, node.Name)
	}
}

func TestRollingUpgradeFromTheLastRelease(t *testing.T) {
	for releasedFormat := range releasedCommits {
		t.Run(fmt.Sprint("format ", releasedFormat), func(t *testing.T) {
			t.Parallel()
			checkRollingUpgrade(t, releasedFormat)
		})
	}
}

func checkRollingUpgrade(t *testing.T, releasedFormat clustermap.FormatVersion) {
	oldBinary := buildRelease(t, releasedFormat)
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, oldBinary)
	workload := bench.Mixed()
	workload.Mix[bench.List] = 15
	c.session = c.LoadVersions(workload, 20000)
	_, err = c.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	c.MustRunCLI("migration", "throttle", "512KiB/s")
	traffic := c.session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 200})
	var halves [2][]*devcluster.Node // each has a majority of one pool and a minority of the other
	for index, node := range c.Nodes {
		halves[index%2] = append(halves[index%2], node)
	}

	leaderName := c.waitForStatus().ControlLeader
	c.restartNodes(newBinary, halves[0][slices.IndexFunc(halves[0], func(node *devcluster.Node) bool { return node.Name != leaderName })])
	c.requireBucketRequests("one node upgraded")
	c.restartNodes(newBinary, halves[0]...)
	c.waitForStatus()
	c.MustRunCLI("decommission", "start", "pool-1")
	c.waitForMovedVersions("half upgraded", releasedFormat)
	c.requireRefusal("support no newer format version", "cluster", "upgrade")
	c.restartNodes(newBinary, halves[1]...)
	c.waitForMovedVersions("all nodes upgraded", releasedFormat)
	if releasedFormat < clustermap.FormatVersion3 {
		c.requireRefusal("cluster upgrade", "migration", "pause")
	}
	_, err = c.ConnectS3(c.Nodes[0]).PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new("poolbench"), VersioningConfiguration: &types.VersioningConfiguration{
			Status: types.BucketVersioningStatusEnabled, MFADelete: types.MFADeleteDisabled, // only format version 4 stores it
		},
	})
	require.NoError(t, err)
	c.restartNodes(oldBinary, halves[0]...)
	c.waitForMovedVersions("half rolled back", releasedFormat)
	c.restartNodes(oldBinary, halves[1]...)
	c.waitForMovedVersions("rolled back", releasedFormat)
	c.restartNodes(newBinary, c.Nodes...)
	c.waitForStatus()
	c.MustRunCLI("cluster", "upgrade")
	c.waitForMovedVersions("format raised", currentFormat)

	c.MustRunCLI("migration", "throttle", "max")
	c.MustRunCLI("decommission", "status", "pool-1", "--wait")
	require.NoError(t, traffic.Stop().Err())
	require.NoError(t, devcluster.KillNodes(c.Nodes...))
	remainingNodes := c.GetPoolNodes("pool-2")
	c.selectBinary(oldBinary)
	require.ErrorContains(t, c.StartNodes(t.Context(), remainingNodes[0]), "format version")
	c.selectBinary(newBinary)
	require.NoError(t, c.StartNodes(t.Context(), remainingNodes...))
	c.RequireCleanAudit(c.session)
}

// The release with format version 2 deletes the files that an override keeps, so none of its replicas may run after one.
func TestLastReleaseCannotEndTheProtectionOfAnOverride(t *testing.T) {
	const releasedFormat = clustermap.BaseFormatVersion
	oldBinary := buildRelease(t, releasedFormat)
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, oldBinary)
	startUnreadyNodes := func(executable string, nodes ...*devcluster.Node) {
		c.selectBinary(executable)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.Error(t, c.StartNodes(ctx, nodes...))
		require.Error(t, ctx.Err(), "the nodes run, but are not ready")
	}
	listShards := func() []string {
		paths, err := filepath.Glob(filepath.Join(c.Nodes[0].Drives[0], "extents/*/shards/*/*"))
		require.NoError(t, err)
		return paths
	}
	c.session = c.LoadVersions(bench.Mixed(), 100)
	require.NoError(t, devcluster.StopNodes(c.Nodes[2]))
	earlyShards := listShards()
	_, err = c.ConnectS3(c.Nodes[0]).PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: new("poolbench"), Key: new("lost"), Body: bytes.NewReader(make([]byte, 70<<20)),
	})
	require.NoError(t, err)
	require.NoError(t, devcluster.StopNodes(c.Nodes[:2]...))
	lostShards := slices.DeleteFunc(listShards(), func(path string) bool { return slices.Contains(earlyShards, path) })
	require.NotEmpty(t, lostShards)
	for _, node := range c.Nodes[:2] {
		require.NoError(t, os.RemoveAll(filepath.Join(node.Drives[0], "catalog")))
	}

	startUnreadyNodes(newBinary, c.Nodes[0], c.Nodes[2])
	startUnreadyNodes(oldBinary, c.Nodes[1])
	recoverSet := func() harness.Result {
		environment := append(c.GetCLIEnvironment(), "POOLSTORE_ENDPOINT="+c.Nodes[0].GetURL())
		return harness.RunCLI(t, environment, "cluster", "recover", "1", "--yes")
	}
	require.Contains(t, recoverSet().Stderr, "the previous release runs on "+c.Nodes[1].Name)
	require.NoError(t, devcluster.StopNodes(c.Nodes[1]))
	startUnreadyNodes(newBinary, c.Nodes[1])
	require.Zero(t, recoverSet().ExitCode)
	waitForKeptExtents := func() {
		require.Eventually(t, func() bool {
			status, err := c.ConnectAdmin().GetStatus(t.Context())
			return err == nil && status.Health == control.Healthy && strings.Contains(fmt.Sprint(status), "release-extents")
		}, 2*time.Minute, 100*time.Millisecond)
	}
	waitForKeptExtents()

	require.NoError(t, devcluster.StopNodes(c.Nodes...))
	startUnreadyNodes(oldBinary, c.Nodes...)
	require.NoError(t, devcluster.StopNodes(c.Nodes...))
	c.selectBinary(newBinary)
	require.NoError(t, c.StartNodes(t.Context(), c.Nodes...))
	waitForKeptExtents()
	require.Equal(t, releasedFormat, c.waitForStatus().FormatVersion)
	require.Subset(t, listShards(), lostShards)
}
