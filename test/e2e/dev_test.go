package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestDevCommandsManageALocalCluster(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "local cluster")
	runDev := func(arguments ...string) string {
		result := harness.RunCLI(t, nil, append([]string{"dev", "--dir", directory}, arguments...)...)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stdout
	}
	loadNodes := func() []*devcluster.Node {
		cluster, err := devcluster.Load(devcluster.Config{Directory: directory})
		require.NoError(t, err)
		return cluster.Nodes
	}
	t.Cleanup(func() { require.NoError(t, devcluster.KillNodes(loadNodes()...)) })

	runDev("up", "--base-port=0", "--pools=1", "--nodes=3", "--set-size=3", "--parity=1")
	runDev("add-pool", "--nodes=3", "--drives=2", "--set-size=3", "--parity=1")
	info, err := os.Stat(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())

	killed := loadNodes()[4]
	require.NoError(t, killed.Kill())
	runDev("start-node", killed.Name)
	require.NotEqual(t, killed.PID, loadNodes()[4].PID)

	runDev("down")
	for _, node := range loadNodes() {
		require.False(t, node.IsRunning(), node.Name)
	}
	runDev("up")
	environment := strings.Fields(strings.ReplaceAll(runDev("env"), "export ", ""))
	require.Regexp(t, `pool-2 +active +3/3 +2 +2\+1`, harness.RunCLI(t, environment, "pool", "list").Stdout)

	for _, arguments := range [][]string{{"decommission", "start", "pool-1", "--wait"}, {"pool", "remove", "pool-1"}} {
		result := harness.RunCLI(t, environment, arguments...)
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	runDev("down")
	output := runDev("up") + runDev("env")
	require.Contains(t, output, "3 nodes are serving")
	for _, removed := range loadNodes()[:3] {
		require.NotContains(t, output, removed.Endpoint)
	}
}

func TestRepeatedDevUpCompletesTheCreation(t *testing.T) {
	directory := t.TempDir()
	result := harness.RunCLI(t, nil, "dev", "up", "--dir", directory, "--base-port=0", "--pools=2", "--nodes=3", "--set-size=3",
		"--parity=1", "--drive-dirs", strings.Join([]string{t.TempDir(), t.TempDir(), t.TempDir()}, ","))
	require.Contains(t, result.Stderr, "0 unused directories", "the creation must end after the first pool")
	loadCluster := func() *devcluster.Cluster {
		cluster, err := devcluster.Load(devcluster.Config{Directory: directory})
		require.NoError(t, err)
		return cluster
	}
	t.Cleanup(func() { require.NoError(t, devcluster.KillNodes(loadCluster().Nodes...)) })
	for range 2 {
		result = harness.RunCLI(t, nil, "dev", "up", "--dir", directory)
		require.Contains(t, result.Stdout, "6 nodes are serving", result.Stderr)
		client, err := loadCluster().NewAdminClient()
		require.NoError(t, err)
		run, err := client.FollowRun(t.Context(), control.RunQuery{}, nil)
		require.NoError(t, err)
		require.EqualValues(t, 1, run.RunID, "expected exactly one rebalance")
	}
}
