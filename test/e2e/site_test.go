package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// restartInTurn restarts each node after configure, as the runbook's rolling restart does.
func restartInTurn(t *testing.T, cluster *harness.Cluster, configure func(index int)) {
	for index, server := range cluster.Nodes {
		require.NoError(t, devcluster.StopNodes(server))
		configure(index)
		require.NoError(t, cluster.StartNodes(t.Context(), server))
		waitUntilHealthy(t, cluster)
	}
}

func TestClusterSecretIsRotatedOneNodeAtATimeAndCreatesAnAdminKey(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Small(), 100)
	previousPath := filepath.Join(t.TempDir(), "previous")
	require.NoError(t, os.Rename(cluster.GetSecretPath(), previousPath))
	require.NoError(t, os.WriteFile(cluster.GetSecretPath(), []byte("the new secret of this cluster\r\n"), 0o600))
	restartInTurn(t, cluster, func(int) { t.Setenv("POOLSTORE_PREVIOUS_SECRET_FILE", previousPath) })
	restartInTurn(t, cluster, func(int) { require.NoError(t, os.Unsetenv("POOLSTORE_PREVIOUS_SECRET_FILE")) })
	cluster.RequireCleanAudit(session)

	createKey := func(secretPath string) harness.Result {
		return harness.RunCLI(t, nil, "cluster", "create-key", "--json", "--endpoint", cluster.Nodes[0].GetURL(), "--cluster-secret-file", secretPath)
	}
	require.Contains(t, createKey(previousPath).Stdout, "AccessDenied")
	lostKey := cluster.AccessKey
	require.NoError(t, json.Unmarshal([]byte(createKey(cluster.GetSecretPath()).Stdout), cluster.Cluster))
	require.NotEqual(t, lostKey, cluster.AccessKey)
	cluster.MustRunCLI("key", "revoke", lostKey)
	require.Contains(t, cluster.MustRunCLI("migration", "history"), "(cluster secret)")
}

func TestRacksAreLabelledAndChecked(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	require.Contains(t, cluster.RunCLI("node", "check", "--rack", "a").Stderr, "no server was started with --rack")
	restartInTurn(t, cluster, func(index int) { t.Setenv("POOLSTORE_RACK", []string{"A", " a", "b"}[index]) })
	require.Eventually(t, func() bool { return cluster.RunCLI("node", "check", "--rack", "B").ExitCode == 0 }, serverWaitTimeout, serverPollInterval)
	require.Contains(t, cluster.RunCLI("node", "check", "--rack", "a").Stderr, "do not stop node-1, node-2")
	require.Contains(t, cluster.MustRunCLI("status"), "advice: losing rack a would take 2 drives of a set of pool-1")
}

func TestClusterReturnsAfterEveryPeerAddressHasChanged(t *testing.T) {
	cluster := harness.StartCluster(t, 2, harness.SmallShape)
	session := cluster.LoadVersions(bench.Small(), 100)
	require.NoError(t, devcluster.KillNodes(cluster.Nodes...))
	first := cluster.Nodes[0].Address
	for index, server := range cluster.Nodes { // each takes the address of the next
		if server.Address = first; index+1 < len(cluster.Nodes) {
			server.Address = cluster.Nodes[index+1].Address
		}
	}
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	cluster.MustRunCLI("rebalance", "start", "--wait")
	cluster.RequireCleanAudit(session)
}
