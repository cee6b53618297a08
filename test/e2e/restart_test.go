package e2e_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestKillingEveryNodeLosesNoAcknowledgedWrite(t *testing.T) {
	cluster := harness.StartCluster(t, 1, devcluster.DefaultShape)
	session := cluster.LoadVersions(bench.Mixed(), 2000)
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 500})
	initialCount := session.GetProgress()
	require.Eventually(t, func() bool { return session.GetProgress() >= initialCount+500 }, time.Minute, 10*time.Millisecond)
	require.NoError(t, devcluster.KillNodes(cluster.Nodes...))
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	require.Zero(t, traffic.Stop().RefusalCount)
	cluster.RequireCleanAudit(session)
}

func TestRollingRestartCausesNoClientError(t *testing.T) {
	cluster := harness.StartCluster(t, 1, devcluster.PoolShape{NodeCount: 6, DriveCount: 2, SetSize: 6, Parity: 2})
	session := cluster.LoadVersions(bench.Mixed(), 1000)
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 300})
	for index, node := range cluster.Nodes {
		require.NoError(t, session.SetEndpoints([]string{cluster.Nodes[(index+1)%len(cluster.Nodes)].Endpoint}))
		require.Eventually(t, func() bool { return cluster.RunCLI("node", "check", node.Name).ExitCode == 0 }, time.Minute, 100*time.Millisecond)
		require.NoError(t, devcluster.StopNodes(node))
		require.Contains(t, node.ReadLogTail(1), "msg=stopped")
		stoppedCount := session.GetProgress() // Requests run while the node is down.
		require.Eventually(t, func() bool { return session.GetProgress() >= stoppedCount+100 }, time.Minute, 10*time.Millisecond)
		require.NoError(t, cluster.StartNodes(t.Context(), node))
	}
	require.NoError(t, traffic.Stop().Err())
	cluster.RequireCleanAudit(session)
}
