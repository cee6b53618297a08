package features_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestLastNodeRecoversWithTheClusterSecretAlone(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, 1, harness.SmallShape)
	c.MustRunCLI("key", "create", "reader", "--permission", "read")
	c.LoadVersions(bench.Mixed(), 50)
	usage := readStoredUsage(t, c)
	require.NoError(t, devcluster.StopNodes(c.Nodes[1:]...))
	endpoint := "POOLSTORE_ENDPOINT=" + c.Nodes[0].GetURL()
	runRecovery := func(arguments ...string) harness.Result {
		return harness.RunCLI(t, []string{endpoint}, append([]string{"cluster", "recover", "--fence", "node-2, node-3",
			"--cluster-secret-file", c.GetSecretPath()}, arguments...)...)
	}
	requireFailure := func(result harness.Result, exitCode int, message string) {
		t.Helper()
		require.Equal(t, exitCode, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, message)
	}
	requireFailure(harness.RunCLI(t, append(c.GetCLIEnvironment(), "POOLSTORE_CLUSTER_SECRET="), "cluster", "recover", "1", "--yes"),
		2, "--cluster-secret-file")
	requireFailure(runRecovery("control", "--yes"), 1, "only 1 of the cluster's 3 nodes answer")
	requireFailure(runRecovery("control", "--powered-off"), 1, "Every admin key will be revoked")
	require.Contains(t, runRecovery("control", "--powered-off", "--dry-run").Stdout, "would be revoked: "+c.AccessKey)

	for _, group := range []string{"Control", "1"} {
		result := runRecovery(group, "--powered-off", "--yes")
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	requireFailure(c.RunCLI("key", "list"), 1, "POOLSTORE_ACCESS_KEY")
	require.NoError(t, json.Unmarshal([]byte(c.MustRunCLI("cluster", "create-key", "--json")), c.Cluster))
	require.NoError(t, c.StartNodes(t.Context(), c.Nodes[1:]...))
	waitUntil(t, "the override's hold is released", func() bool { return c.RunCLI("set", "release-hold", "1", "--yes").ExitCode == 0 })
	c.WaitUntilHealthy(2 * time.Minute)
	require.Contains(t, c.MustRunCLI("key", "list"), "reader")
	require.Equal(t, usage, readStoredUsage(t, c))
}
