package e2e_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestFailedDriveLeavesItsNodeServingAndIsReplacedByASpare(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, devcluster.PoolShape{NodeCount: 3, DriveCount: 2, SetSize: 3, Parity: 1})
	session, affected := cluster.LoadVersions(bench.Mixed(), 500), cluster.Nodes[0]
	require.NoError(t, os.Rename(affected.Drives[0], affected.Drives[0]+".removed"))
	require.NoError(t, os.WriteFile(affected.Drives[0], nil, 0o600)) // keeps the path unusable after a restart too
	var failed control.DriveStatus
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		status, err := cluster.ConnectAdmin().GetStatus(t.Context())
		require.NoError(collect, err)
		others := slices.DeleteFunc(status.Drives, func(drive control.DriveStatus) bool { return drive.State == control.HealthUp })
		require.Len(collect, others, 1)
		failed = others[0]
		require.Equal(collect, control.HealthFailed, failed.State)
	}, repairTimeout, 4*serverPollInterval)
	require.Equal(t, affected.Drives[0], failed.Path)
	require.NoError(t, session.SetEndpoints([]string{affected.GetURL()}))
	result, err := session.Load(t.Context(), 200)
	require.NoError(t, err)
	require.NoError(t, result.Err())

	affected.Drives = append(affected.Drives, t.TempDir())
	require.NoError(t, devcluster.StopNodes(affected))
	require.NoError(t, cluster.StartNodes(t.Context(), affected))
	t.Cleanup(func() { require.NoError(t, affected.Kill()) }) // before its spare is removed
	require.Eventually(t, func() bool { return strings.Contains(cluster.RunCLI("drive", "list").Stdout, " spare ") }, repairTimeout, 4*serverPollInterval)
	cluster.MustRunCLI("drive", "replace", fmt.Sprint(failed.ID), affected.Name+":"+affected.Drives[2], "--yes")
	cluster.WaitUntilHealthy(repairTimeout)
	require.NoError(t, cluster.Nodes[1].Kill())
	cluster.RequireCleanAudit(session)
}

func TestDeadNodeIsReplacedByAnotherServer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Mixed(), 500)
	require.NoError(t, cluster.Nodes[0].Kill())
	startServer(t, "spare", "--join", cluster.Nodes[1].Address, "--cluster-secret-file", cluster.GetSecretPath())
	require.Eventually(t, func() bool {
		status, err := cluster.ConnectAdmin().GetStatus(t.Context())
		return err == nil && len(status.WaitingServers) == 1 && status.Sets[0].DrivesUp == 2
	}, repairTimeout, 4*serverPollInterval)
	cluster.MustRunCLI("node", "replace", cluster.Nodes[0].Name, "spare", "--yes")
	cluster.WaitUntilHealthy(repairTimeout)
	require.NoError(t, cluster.Nodes[1].Kill())
	cluster.RequireCleanAudit(session)
}

func TestPoolWithParityManyDeadNodesRetiresAfterTheirEviction(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 2, devcluster.DefaultShape)
	session := cluster.LoadVersions(bench.Mixed(), 1000)
	require.NoError(t, devcluster.KillNodes(cluster.Nodes[:2]...))
	require.Equal(t, 1, cluster.RunCLI("decommission", "start", "pool-1").ExitCode)
	cluster.MustRunCLI("node", "evict", cluster.Nodes[0].Name, cluster.Nodes[1].Name, "--yes")
	cluster.MustRunCLI("decommission", "start", "pool-1", "--wait")
	require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes("pool-1")...))
	require.EqualValues(t, 1000, cluster.RequireCleanAudit(session).VersionCount)
}
