package e2e_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func listPoolURLs(cluster *harness.Cluster, pool string) (urls []string) {
	for _, node := range cluster.GetPoolNodes(pool) {
		urls = append(urls, node.GetURL())
	}
	return urls
}

func TestTwoPoolsAreReplacedByOneRunUnderTraffic(t *testing.T) {
	cluster := harness.StartCluster(t, 3, harness.SmallShape)
	workload := bench.Mixed()
	workload.StoredSizes.Sigma, workload.MultipartShare, workload.VersionsPerKey = 0, 0, 1 // The advice below needs evenly filled pools.
	session := cluster.LoadVersions(workload, 1000)
	addPool(t, cluster, harness.SmallShape)
	require.Contains(t, cluster.MustRunCLI("rebalance", "start", "--dry-run"), "poolstore decommission start pool-1 --to pool-4")
	require.Equal(t, 2, cluster.RunCLI("decommission", "start", "pool-1", "--to", "").ExitCode)
	var plan control.RunPlan
	cluster.DecodeCLI(&plan, "decommission", "start", "pool-1,POOL-2", "--to", "pool-4", "--dry-run")
	require.Len(t, plan.Flows, 2)

	require.NoError(t, session.SetEndpoints(listPoolURLs(cluster, "pool-3")))
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 100})
	cluster.MustRunCLI("migration", "throttle", "64KiB/s")
	start := []string{"decommission", "start", "pool-1", "pool-2", "--to", "pool-4"}
	cluster.MustRunCLI(start...)
	require.Contains(t, cluster.MustRunCLI("decommission", "stop", "pool-2"), "new writes go to pool-1, pool-2 again")
	require.Contains(t, cluster.MustRunCLI(start...), "`poolstore decommission status pool-1 --wait`")
	require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes("pool-2")[0]))
	cluster.MustRunCLI("migration", "throttle", "max")
	require.Contains(t, cluster.MustRunCLI("decommission", "status", "pool-2", "--wait"), "pool-1, pool-2 are empty, retired and safe to power off")
	require.NoError(t, traffic.Stop().Err())
	require.Contains(t, cluster.MustRunCLI("migration", "report", "pool-1"), "The account balances")
	require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes("pool-1", "pool-2")...))
	cluster.RequireCleanAudit(session)
}

// The new pool takes most control votes, so its loss also ends the control group's quorum.
func TestNewPoolIsAbandonedAfterTheStartOfADecommission(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Mixed(), 500)
	addPool(t, cluster, harness.SmallShape)
	cluster.MustRunCLI("migration", "pause")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	require.Contains(t, cluster.RunCLI("pool", "abandon", "pool-2", "--yes").Stderr, "only a set that is lost can be abandoned")
	lost := cluster.GetPoolNodes("pool-2")
	require.NoError(t, devcluster.KillNodes(lost...))

	require.Contains(t, cluster.RunCLI("pool", "abandon", "pool-2").Stderr, "--yes is required")
	output := cluster.MustRunCLI("pool", "abandon", "pool-2", "--yes")
	require.Contains(t, output, "100.0% of the keys are affected")
	require.Contains(t, output, "`poolstore set release-hold 2`")
	require.Contains(t, cluster.MustRunCLI("pool", "list"), "abandoned with its data")
	require.Contains(t, cluster.RunCLI("status").Stdout, "set release-hold 2")
	cluster.MustRunCLI("set", "release-hold", "2", "--yes")
	cluster.MustRunCLI("pool", "remove", "pool-2")

	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 100})
	addPool(t, cluster, harness.SmallShape)
	cluster.MustRunCLI("migration", "resume")
	cluster.MustRunCLI("decommission", "start", "pool-1", "--wait")
	require.NoError(t, traffic.Stop().Err())
	require.Contains(t, cluster.MustRunCLI("migration", "report"), "The account balances")
	require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes("pool-1")...))
	require.NoError(t, session.SetEndpoints(cluster.GetURLs()))
	cluster.RequireCleanAudit(session)
}
