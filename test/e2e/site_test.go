package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// restartInTurn restarts each node after configure, as the runbook's rolling restart does.
func restartInTurn(t *testing.T, cluster *harness.Cluster, configure func()) {
	for _, server := range cluster.Nodes {
		require.NoError(t, devcluster.StopNodes(server))
		configure()
		require.NoError(t, cluster.StartNodes(t.Context(), server))
		cluster.WaitUntilHealthy(repairTimeout)
	}
}

func TestClusterSecretIsRotatedOneNodeAtATimeAndCreatesAnAdminKey(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Small(), 100)
	previousPath := filepath.Join(t.TempDir(), "previous")
	require.NoError(t, os.Rename(cluster.GetSecretPath(), previousPath))
	require.NoError(t, os.WriteFile(cluster.GetSecretPath(), []byte("the new secret of this cluster\r\n"), 0o600))
	restartInTurn(t, cluster, func() { t.Setenv("POOLSTORE_PREVIOUS_SECRET_FILE", previousPath) })
	restartInTurn(t, cluster, func() { require.NoError(t, os.Unsetenv("POOLSTORE_PREVIOUS_SECRET_FILE")) })
	cluster.RequireCleanAudit(session)

	createKey := func(secretPath string) harness.Result {
		return harness.RunCLI(t, nil, "cluster", "create-key", "--json", "--endpoint", cluster.Nodes[0].GetURL(),
			"--cluster-secret-file", secretPath)
	}
	require.Contains(t, createKey(previousPath).Stdout, "AccessDenied")
	lostKey := cluster.AccessKey
	require.NoError(t, json.Unmarshal([]byte(createKey(cluster.GetSecretPath()).Stdout), cluster.Cluster))
	require.NotEqual(t, lostKey, cluster.AccessKey)
	cluster.MustRunCLI("key", "revoke", lostKey)
	require.Contains(t, cluster.MustRunCLI("migration", "history"), "(cluster secret)")
}

// labelRacks restarts the cluster with its nodes in racks, in turn.
func labelRacks(t *testing.T, cluster *harness.Cluster, racks ...string) {
	for index, server := range cluster.Nodes {
		server.Rack = racks[index%len(racks)]
	}
	killAndRestart(t, cluster, cluster.Nodes...)
}

func TestDecommissionSurvivesTheLossOfARack(t *testing.T) {
	cluster := harness.StartCluster(t, 3, harness.SmallShape)
	session := cluster.LoadVersions(bench.Mixed(), 1000)
	require.Contains(t, cluster.RunCLI("node", "check", "--rack", "a").Stderr, "no server was started with --rack")
	waitUntilRackMayStop := func(rack string) {
		isSafe := func() bool { return cluster.RunCLI("node", "check", "--rack", rack).ExitCode == 0 }
		require.Eventually(t, isSafe, serverWaitTimeout, serverPollInterval)
	}
	labelRacks(t, cluster, "A", " a", "b")
	waitUntilRackMayStop("B")
	require.Contains(t, cluster.RunCLI("node", "check", "--rack", "a").Stderr, "do not stop node-1, node-2, node-4")
	require.Contains(t, cluster.MustRunCLI("status"), "advice: losing rack a would take 2 drives of a set of pool-1")

	labelRacks(t, cluster, "a", "b", "c")
	cluster.MustRunCLI("migration", "throttle", "64KiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	waitUntilRackMayStop("a")
	require.True(t, getClusterStatus(cluster).Run.IsActive())
	require.NoError(t, devcluster.KillNodes(cluster.Nodes[0], cluster.Nodes[3], cluster.Nodes[6]))
	require.NoError(t, session.SetEndpoints(cluster.GetURLs()))
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 100})
	cluster.MustRunCLI("migration", "throttle", "max")
	cluster.MustRunCLI("decommission", "status", "pool-1", "--wait")
	require.NoError(t, traffic.Stop().Err())
	require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes("pool-1")...))
	cluster.RequireCleanAudit(session)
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
	require.ErrorContains(t, cluster.StartNodes(t.Context(), cluster.Nodes[0]), "poolstore node readdress")
	for _, server := range cluster.Nodes {
		cluster.MustRunCLI("node", "readdress", "--name", server.Name, "--peer-listen", server.Address, "--drives", strings.Join(server.Drives, ","))
	}
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	cluster.MustRunCLI("rebalance", "start", "--wait")
	cluster.RequireCleanAudit(session)
}
