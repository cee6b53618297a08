//go:build released

package upgrade_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// releasedCommits has the release that introduced each format version.
var releasedCommits = map[clustermap.FormatVersion]string{
	2: "c9eed71aebb8e1dc7a31f777de009d69fe80a661",
	3: "c2996e1ed5559738a33e6ed063e7d09609c31b7b",
	4: "f5cd6ea28cbe4458503aa87d2c24a63259ddc108",
	5: "86652148d06e9a30c503c152e0eb9affe85abf61",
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

// prepareSlowMove stores versionCount versions, adds a pool, and throttles moves so that one outlasts the restarts.
func (c *mixedCluster) prepareSlowMove(versionCount int64) {
	workload := bench.Mixed()
	workload.Mix[bench.List] = 15
	c.session = c.LoadVersions(workload, versionCount)
	_, err := c.AddPool(c.t.Context(), harness.SmallShape)
	require.NoError(c.t, err)
	c.MustRunCLI("migration", "throttle", "512KiB/s")
}

func TestRollingUpgradeFromTheLastRelease(t *testing.T) {
	t.Parallel()
	testRollingUpgrade(t, clustermap.FormatVersion5)
}

func TestRollingUpgradeFromTheOldestActiveFormat(t *testing.T) {
	t.Parallel()
	testRollingUpgrade(t, clustermap.OldestActiveFormatVersion)
}

func testRollingUpgrade(t *testing.T, releasedFormat clustermap.FormatVersion) {
	oldBinary := buildRelease(t, releasedFormat)
	newBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, oldBinary)
	c.prepareSlowMove(20000)
	traffic := c.session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 200})
	stopChanges := c.startSettingsChanges()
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
	requireChangesPreserved := stopChanges()
	require.NoError(t, devcluster.KillNodes(c.Nodes...))
	remainingNodes := c.GetPoolNodes("pool-2")
	c.selectBinary(oldBinary)
	require.ErrorContains(t, c.StartNodes(t.Context(), remainingNodes[0]), "format version")
	c.selectBinary(newBinary)
	require.NoError(t, c.StartNodes(t.Context(), remainingNodes...))
	c.RequireCleanAudit(c.session)
	requireChangesPreserved(remainingNodes)
}
