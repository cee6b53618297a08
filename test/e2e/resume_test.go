package e2e_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestResumeStartsAPoolWhileTheControlVotersStayOff(t *testing.T) {
	cluster := harness.StartCluster(t, 2, devcluster.PoolShape{NodeCount: 3, DriveCount: 1, SetSize: 3, Parity: 1})
	session := cluster.LoadVersions(bench.Mixed(), 300)
	require.NoError(t, devcluster.KillNodes(cluster.Nodes...))
	second := cluster.GetPoolNodes("pool-2")
	require.NoError(t, cluster.LaunchNodes(t.Context(), second))
	harness.WaitUntil(t, time.Minute, "status names the command", func() error {
		if output := cluster.RunCLI("status").Stderr; !strings.Contains(output, "poolstore cluster resume") {
			return fmt.Errorf("status says: %s", output)
		}
		return nil
	})

	withoutSecret := append(cluster.GetCLIEnvironment(), "POOLSTORE_CLUSTER_SECRET=not-the-secret-of-this-cluster")
	require.NotZero(t, harness.RunCLI(t, withoutSecret, "cluster", "resume", "2", "--yes").ExitCode)
	require.Contains(t, cluster.RunCLI("cluster", "resume", "control", "--yes").Stderr, "use all or a set number")
	require.Contains(t, cluster.RunCLI("cluster", "resume", "1", "--yes").Stderr, "0 of its voters run")
	require.Equal(t, "Set 2 has a leader again.", strings.TrimSpace(cluster.MustRunCLI("cluster", "resume", "all", "--yes")))
	require.Contains(t, cluster.RunCLI("cluster", "resume", "2", "--yes").Stderr, "it has a leader")

	require.NoError(t, cluster.StartNodes(t.Context(), cluster.GetPoolNodes("pool-1")...))
	cluster.RequireCleanAudit(session)
}
