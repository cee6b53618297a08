package e2e_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestSingleNodeSurvivesACrashAndMovesToARedundantPool(t *testing.T) {
	config := devcluster.Config{Directory: t.TempDir()}
	result := harness.RunCLI(t, nil, "dev", "up", "--dir", config.Directory, "--base-port=0", "--pools=1", "--nodes=1")
	require.Zero(t, result.ExitCode, result.Stderr)
	loaded, err := devcluster.Load(config)
	require.NoError(t, err)
	cluster := harness.WrapCluster(t, loaded)
	require.Contains(t, result.Stderr, "no redundancy")

	session := cluster.LoadVersions(bench.Mixed(), 500)
	traffic, initialCount := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 300}), session.GetProgress()
	require.Eventually(t, func() bool { return session.GetProgress() >= initialCount+200 }, time.Minute, serverPollInterval)
	require.NoError(t, devcluster.KillNodes(cluster.Nodes...))
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	require.Zero(t, traffic.Stop().RefusalCount)
	cluster.RequireCleanAudit(session)

	waiting := startServer(t, "waiting", "--cluster-secret-file", cluster.GetSecretPath())
	require.Contains(t, cluster.RunCLI("pool", "add", waiting.Address, "--set-size=1").Stderr, "only for a new test cluster")
	require.Equal(t, 2, harness.RunCLI(t, nil, "dev", "add-pool", "--dir", config.Directory, "--nodes=1").ExitCode)

	_, err = cluster.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	traffic = session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 300})
	cluster.MustRunCLI("decommission", "start", "pool-1", "--wait")
	require.NoError(t, traffic.Stop().Err())
	cluster.MustRunCLI("node", "check", "node-1", "--wait")
	require.NoError(t, cluster.Nodes[0].Kill())
	cluster.RequireCleanAudit(session)
}
