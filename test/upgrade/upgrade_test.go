// Package upgrade_test runs a cluster on two binaries with different format versions.
package upgrade_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	currentFormat = clustermap.NewestFormatVersion
	nextFormat    = currentFormat + 1
	nextRelease   = "next-release"
)

func TestMain(m *testing.M) { harness.RunMain(m) }

// buildNextRelease builds poolstore with one more format version, at which the opcode of
// every catalog log entry is stored inverted. The current build cannot apply such an entry.
func buildNextRelease(t *testing.T) (executable string) {
	directory, replacements := t.TempDir(), map[string]string{}
	for name, edits := range map[string][][2]string{
		"clustermap/format.go": {{
			fmt.Sprint("NewestFormatVersion FormatVersion = ", currentFormat),
			fmt.Sprint("NewestFormatVersion FormatVersion = ", nextFormat),
		}},
		"catalog/statemachine/entry.go": {
			{"return entry\n", fmt.Sprintf("if entry[0] == %d { entry[1] = ^entry[1] }; return entry\n", nextFormat)},
			{"found := getOperation(op)",
				fmt.Sprintf("if version == %d { op = ^op }; found := getOperation(op)", nextFormat)},
		},
	} {
		path, err := filepath.Abs(filepath.Join("../../internal", name))
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		source := string(content)
		for _, edit := range edits {
			require.Equal(t, 1, strings.Count(source, edit[0]), "%s in %s", edit[0], name)
			source = strings.Replace(source, edit[0], edit[1], 1)
		}
		replacements[path] = filepath.Join(directory, filepath.Base(name))
		require.NoError(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "poolstore")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o",
		executable,
		"-ldflags", "-X github.com/poolstore/poolstore/internal/cli.version="+nextRelease,
		"../../cmd/poolstore").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

// mixedCluster starts its nodes through a symbolic link, which selects the binary.
type mixedCluster struct {
	*harness.Cluster
	t       *testing.T
	link    string
	session *bench.Session
}

func startMixedCluster(t *testing.T, executable string) *mixedCluster {
	c := &mixedCluster{t: t, link: filepath.Join(t.TempDir(), "poolstore")}
	c.selectBinary(executable)
	c.Cluster = harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), Executable: c.link}, 1,
		harness.SmallShape)
	return c
}

func (c *mixedCluster) selectBinary(executable string) {
	require.NoError(c.t, os.RemoveAll(c.link))
	require.NoError(c.t, os.Symlink(executable, c.link))
}

// stopNode stops a node as the runbook says, after clients have moved to another one.
func (c *mixedCluster) stopNode(node *devcluster.Node) {
	gateway := c.Nodes[len(c.Nodes)-1]
	if gateway == node {
		gateway = c.Nodes[len(c.Nodes)-2]
	}
	require.NoError(c.t, c.session.SetEndpoints([]string{gateway.Endpoint}))
	isStoppable := func() bool { return c.RunCLI("node", "check", node.Name).ExitCode == 0 }
	require.Eventually(c.t, isStoppable, time.Minute, 100*time.Millisecond)
	require.NoError(c.t, devcluster.StopNodes(node))
}

func (c *mixedCluster) restartNodes(executable string, nodes ...*devcluster.Node) {
	c.selectBinary(executable)
	for _, node := range nodes {
		c.stopNode(node)
		require.NoError(c.t, c.StartNodes(c.t.Context(), node))
	}
}

// waitForStatus returns the status once every node has answered the control leader.
func (c *mixedCluster) waitForStatus() (status control.ClusterStatus) {
	require.Eventually(c.t, func() bool {
		var err error
		status, err = c.ConnectAdmin().GetStatus(c.t.Context())
		for _, node := range status.Nodes {
			if node.State != control.HealthUp {
				return false
			}
		}
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	return status
}

func (c *mixedCluster) requireRefusal(message string, arguments ...string) {
	c.t.Helper()
	result := c.RunCLI(arguments...)
	require.Equal(c.t, 1, result.ExitCode, result.Stdout)
	require.Contains(c.t, result.Stderr, message)
}

func readMetrics(t *testing.T, c *mixedCluster, node *devcluster.Node) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.GetURL()+"/_poolstore/metrics", nil)
	require.NoError(t, err)
	request.SetBasicAuth(c.AccessKey, c.SecretKey)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestRollingUpgradeAndRollbackDuringAMove(t *testing.T) {
	nextBinary := buildNextRelease(t)
	currentBinary, err := os.Executable()
	require.NoError(t, err)
	c := startMixedCluster(t, currentBinary)
	c.session = c.LoadVersions(bench.Mixed(), 3000)
	_, err = c.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	c.MustRunCLI("migration", "throttle", "64KiB/s")
	c.MustRunCLI("decommission", "start", "pool-1")
	traffic := c.session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 200})

	// Every node, and so every leader, runs the next release. Without the upgrade, each can go back.
	c.restartNodes(nextBinary, c.Nodes...)
	require.Equal(t, currentFormat, c.waitForStatus().FormatVersion)
	require.Equal(t, len(c.Nodes), strings.Count(c.MustRunCLI("node", "list"), nextRelease))
	c.restartNodes(currentBinary, c.Nodes...)
	c.waitForStatus()
	require.Contains(t, c.MustRunCLI("cluster", "upgrade"), fmt.Sprint("format version ", currentFormat))

	first, others := c.Nodes[0], c.Nodes[1:]
	c.restartNodes(nextBinary, others...)
	c.waitForStatus()
	c.requireRefusal(fmt.Sprintf("support no newer format version than %d: %s;", currentFormat, first.Name), "cluster",
		"upgrade")
	c.stopNode(first)
	c.requireRefusal("do not answer: "+first.Name, "cluster", "upgrade")
	require.NoError(t, c.StartNodes(t.Context(), first))
	require.Equal(t, currentFormat, c.waitForStatus().FormatVersion)
	c.MustRunCLI("cluster", "upgrade")
	status := c.waitForStatus()
	require.Equal(t, nextFormat, status.FormatVersion)
	require.True(t, status.Run.State.IsActive() && status.Run.MovedVersions > 0, "the move is not in progress: %+v",
		status.Run)
	metrics := readMetrics(t, c, first)
	require.Contains(t, metrics, fmt.Sprint("poolstore_format_version ", nextFormat))
	require.Contains(t, metrics, fmt.Sprintf(`version=%q`, nextRelease))

	// The old binary is now refused. The new one replays a log with entries of both versions.
	refusal := fmt.Sprintf("the cluster has format version %d, but this binary supports only", nextFormat)
	c.stopNode(first)
	c.selectBinary(currentBinary)
	require.ErrorContains(t, c.StartNodes(t.Context(), first), refusal)
	c.selectBinary(nextBinary)
	require.NoError(t, c.StartNodes(t.Context(), first))

	c.MustRunCLI("migration", "throttle", "max")
	c.MustRunCLI("decommission", "status", "pool-1", "--wait")
	require.NoError(t, traffic.Stop().Err())
	require.NoError(t, devcluster.KillNodes(c.Nodes...))
	require.NoError(t, c.StartNodes(t.Context(), c.GetPoolNodes("pool-2")...))
	c.RequireCleanAudit(c.session)

	c.selectBinary(currentBinary)
	_, err = c.AddPool(t.Context(), harness.SmallShape)
	require.ErrorContains(t, err,
		fmt.Sprintf("the cluster has format version %d, but server node-7 supports only", nextFormat))
}
