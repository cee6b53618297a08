package e2e_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/test/harness"
)

// slowThrottle keeps a run of a few thousand small versions active for minutes.
const slowThrottle = "10KiB/s"

func getClusterStatus(cluster *harness.Cluster) (status control.ClusterStatus) {
	cluster.DecodeCLI(&status, "status")
	return status
}

func runCLIThrough(t *testing.T, cluster *harness.Cluster, node *devcluster.Node, arguments ...string) harness.Result {
	return harness.RunCLI(t, []string{"POOLSTORE_ENDPOINT=" + node.GetURL(), "POOLSTORE_ACCESS_KEY=" + cluster.AccessKey,
		"POOLSTORE_SECRET_KEY=" + cluster.SecretKey}, arguments...)
}

func addPool(t *testing.T, cluster *harness.Cluster, shape devcluster.PoolShape) {
	_, err := cluster.AddPool(t.Context(), shape)
	require.NoError(t, err)
}

func killAndRestart(t *testing.T, cluster *harness.Cluster, nodes ...*devcluster.Node) {
	require.NoError(t, devcluster.KillNodes(nodes...))
	require.NoError(t, cluster.StartNodes(t.Context(), nodes...))
}

// describeOwnership returns everything that a start or a stop changes.
func describeOwnership(status control.ClusterStatus) (facts []string) {
	for _, pool := range status.Pools {
		facts = append(facts, fmt.Sprintln(pool.Name, pool.State, pool.SlotCount, pool.VersionsToMove > 0))
	}
	if status.Run != nil {
		facts = append(facts, fmt.Sprintln(status.Run.RunID, status.Run.State.IsActive()))
	}
	return facts
}

func requireRefusedBecauseOf(t *testing.T, cluster *harness.Cluster, absent *devcluster.Node, arguments ...string) {
	t.Helper()
	before := describeOwnership(getClusterStatus(cluster))
	result := cluster.RunCLI(arguments...)
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, "did not acknowledge the new state within 5s: "+absent.Name+";")
	require.Equal(t, before, describeOwnership(getClusterStatus(cluster)))
}

func TestStartAndStopAreRefusedWhileANodeIsPaused(t *testing.T) {
	for _, run := range [][]string{{"rebalance"}, {"decommission", "pool-1"}} {
		t.Run(run[0], func(t *testing.T) {
			t.Parallel()
			buildCommand := func(verb string) []string { return slices.Insert(slices.Clone(run), 1, verb) }
			cluster := harness.StartCluster(t, 1, harness.SmallShape)
			session := cluster.LoadVersions(bench.Small(), 3000)
			addPool(t, cluster, harness.SmallShape)
			leader, err := cluster.GetNode(getClusterStatus(cluster).ControlLeader)
			require.NoError(t, err)
			// The last node is the CLI's first endpoint.
			for index, paused := range []*devcluster.Node{cluster.Nodes[5], leader} {
				command := buildCommand([]string{"start", "stop"}[index])
				require.NoError(t, paused.Pause())
				cluster.MustRunCLI("migration", "throttle", slowThrottle)
				requireRefusedBecauseOf(t, cluster, paused, command...)
				require.NoError(t, paused.Resume())
				cluster.MustRunCLI(command...)
			}
			cluster.MustRunCLI("migration", "throttle", "max")
			cluster.MustRunCLI(append(buildCommand("start"), "--wait")...)
			cluster.RequireCleanAudit(session)
		})
	}
}

func TestOneOfTwoRacingStartsRunsAlsoAfterAFullRestart(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Small(), 3000)
	addPool(t, cluster, harness.SmallShape)
	cluster.MustRunCLI("migration", "throttle", slowThrottle)
	var rebalance, decommission harness.Result
	var group sync.WaitGroup
	group.Go(func() { rebalance = runCLIThrough(t, cluster, cluster.Nodes[0], "rebalance", "start") })
	group.Go(func() { decommission = runCLIThrough(t, cluster, cluster.Nodes[5], "decommission", "start", "pool-1") })
	group.Wait()
	require.ElementsMatch(t, []int{0, 1}, []int{rebalance.ExitCode, decommission.ExitCode})
	winner, loser := []string{"rebalance", "status"}, []string{"decommission", "status", "pool-1"}
	if rebalance.ExitCode != 0 {
		winner, loser = loser, winner
	}

	var before, after control.RunStatus
	var followed harness.Result
	group.Go(func() { followed = cluster.RunCLI(append(slices.Clone(winner), "--wait", "--json")...) })
	cluster.DecodeCLI(&before, winner...)
	killAndRestart(t, cluster, cluster.Nodes...)
	cluster.DecodeCLI(&after, winner...)
	require.True(t, after.State.IsActive())
	require.Equal(t, before.RunID, after.RunID)
	require.Equal(t, before.TotalVersions, after.TotalVersions)
	require.GreaterOrEqual(t, after.MovedVersions, before.MovedVersions)
	require.Contains(t, cluster.RunCLI(loser...).Stderr, "has been started")

	cluster.MustRunCLI("migration", "throttle", "max")
	group.Wait()
	require.Zero(t, followed.ExitCode, "--wait follows the run through the restart: %s", followed.Stderr)
	require.NoError(t, json.Unmarshal([]byte(followed.Stdout), &after))
	require.Equal(t, before.TotalVersions, after.MovedVersions)
	cluster.RequireCleanAudit(session)
}

func TestOneNodeInEightyMissesAStateChange(t *testing.T) {
	cluster := harness.StartCluster(t, 5, devcluster.PoolShape{NodeCount: 16, DriveCount: 1, SetSize: 16, Parity: 4})
	session := cluster.LoadVersions(bench.Small(), 2000)
	absent, bucket := cluster.Nodes[45], aws.String("through-the-absent-node")
	client := cluster.ConnectS3(absent)
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	restart := func() error { return cluster.StartNodes(t.Context(), absent) }
	var retired []string
	for _, outage := range []struct {
		pool       string
		begin, end func() error
	}{{"pool-1", absent.Pause, absent.Resume}, {"pool-2", absent.Kill, restart}} {
		cluster.MustRunCLI("migration", "throttle", "1KiB/s")
		require.NoError(t, outage.begin())
		requireRefusedBecauseOf(t, cluster, absent, "decommission", "start", outage.pool)
		require.NoError(t, outage.end())
		startTime := time.Now()
		cluster.MustRunCLI("decommission", "start", outage.pool)
		t.Logf("the start took %s", time.Since(startTime))

		// The retirement waits for no node, so this one misses it, and the pool's nodes go away.
		require.NoError(t, outage.begin())
		require.True(t, getClusterStatus(cluster).Run.State.IsActive())
		cluster.MustRunCLI("migration", "throttle", "max")
		cluster.MustRunCLI("decommission", "status", outage.pool, "--wait")
		require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes(outage.pool)...))
		retired = append(retired, outage.pool)
		require.NoError(t, outage.end())
		for index := range 20 {
			key := fmt.Sprint(outage.pool, "/", index)
			_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(key)})
			require.NoError(t, err)
			var inspection objects.Inspection
			cluster.DecodeCLI(&inspection, "object", "inspect", *bucket+"/"+key)
			require.NotContains(t, retired, inspection.Versions[0].Pool)
		}
	}
	cluster.RequireCleanAudit(session)
}

func TestStopHaltsMovementAndPoolsCanBeAddedAtAnyTime(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Small(), 20000)
	addPool(t, cluster, devcluster.DefaultShape)
	cluster.MustRunCLI("migration", "throttle", "200KiB/s")
	cluster.MustRunCLI("rebalance", "start")
	addPool(t, cluster, harness.SmallShape)
	require.Eventually(t, func() bool { return getClusterStatus(cluster).Run.MovedVersions > 0 }, time.Minute, 50*time.Millisecond)
	require.Zero(t, runCLIThrough(t, cluster, cluster.Nodes[4], "rebalance", "stop").ExitCode)
	stopped := getClusterStatus(cluster)
	require.Equal(t, control.RunStopped, stopped.Run.State)
	cluster.MustRunCLI("migration", "throttle", "max")
	time.Sleep(time.Second)
	later := getClusterStatus(cluster)
	require.Equal(t, stopped.Run, later.Run)
	for index, pool := range later.Pools {
		require.Equal(t, stopped.Pools[index].VersionCount, pool.VersionCount)
		require.Equal(t, clustermap.PoolActive, pool.State)
	}
	require.Equal(t, 1, cluster.RunCLI("rebalance", "status", "--wait").ExitCode)

	addPool(t, cluster, devcluster.PoolShape{NodeCount: 4, DriveCount: 1, SetSize: 4, Parity: 1})
	cluster.MustRunCLI("rebalance", "start", "--wait")
	var usedBytes float64
	pools := getClusterStatus(cluster).Pools
	for _, pool := range pools {
		usedBytes += float64(pool.UsedBytes)
	}
	for _, pool := range pools { // all drives are equal, and the codes are 2+1, 4+2, 2+1 and 3+1
		require.InDelta(t, float64(pool.DataShards)/11, float64(pool.UsedBytes)/usedBytes, 0.01, pool.Name)
	}
	cluster.RequireCleanAudit(session)
}

func TestRunSurvivesItsLeadersAndBucketChanges(t *testing.T) {
	cluster := harness.StartCluster(t, 2, devcluster.DefaultShape)
	session := cluster.LoadVersions(bench.Small(), 10000)
	client, bucket, key := cluster.ConnectS3(cluster.Nodes[11]), aws.String("recreated"), aws.String("")
	forEachKey := func(action func() error) {
		for index := range 20 {
			*key = fmt.Sprint(index)
			require.NoError(t, action())
		}
	}
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	forEachKey(func() error {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("old")})
		return err
	})
	cluster.MustRunCLI("migration", "throttle", "50KiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")

	forEachKey(func() error {
		_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: key})
		return err
	})
	_, err = client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: bucket})
	require.NoError(t, err)
	_, err = client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)

	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 200})
	for round := range 4 {
		before := getClusterStatus(cluster)
		leader, err := cluster.GetNode([]string{before.ControlLeader, before.Sets[0].Leader}[round%2])
		require.NoError(t, err)
		killAndRestart(t, cluster, leader)
		require.GreaterOrEqual(t, getClusterStatus(cluster).Run.MovedVersions, before.Run.MovedVersions)
		require.Eventually(t, func() bool {
			status := getClusterStatus(cluster)
			return status.Health == control.Healthy && status.Run.MovedVersions > before.Run.MovedVersions
		}, time.Minute, 100*time.Millisecond)
	}
	cluster.MustRunCLI("migration", "throttle", "max")
	cluster.MustRunCLI("decommission", "status", "pool-1", "--wait")
	require.Zero(t, traffic.Stop().RefusalCount)
	require.NoError(t, devcluster.KillNodes(cluster.GetPoolNodes("pool-1")...))
	listing, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Empty(t, listing.Versions)
	cluster.RequireCleanAudit(session)
}

func TestPauseWorksWithANodeDownAndSurvivesARestart(t *testing.T) {
	cluster := harness.StartCluster(t, 2, harness.SmallShape)
	session := cluster.LoadVersions(bench.Small(), 3000)
	cluster.MustRunCLI("migration", "throttle", slowThrottle)
	cluster.MustRunCLI("decommission", "start", "pool-1")
	require.NoError(t, devcluster.KillNodes(cluster.Nodes[2]))
	cluster.MustRunCLI("migration", "pause")
	cluster.MustRunCLI("migration", "throttle", "max")
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes[2]))
	killAndRestart(t, cluster, cluster.Nodes...)

	require.Contains(t, cluster.MustRunCLI("status"), "Migration is paused.")
	cluster.RequireCleanAudit(session) // an unthrottled run would end meanwhile
	status := getClusterStatus(cluster)
	require.Equal(t, control.RunPaused, status.Run.State)
	require.Less(t, status.Run.MovedVersions, status.Run.TotalVersions)
	require.Equal(t, clustermap.PoolDraining, status.Pools[0].State)

	require.Equal(t, 2, cluster.RunCLI("migration", "window", "22-6").ExitCode)
	now := time.Now().UTC()
	window := now.Add(2*time.Hour).Format("15:04-") + now.Add(3*time.Hour).Format("15:04")
	require.Contains(t, cluster.MustRunCLI("migration", "window", window), window+" UTC")
	require.Contains(t, cluster.RunCLI("migration", "resume").Stderr, "outside its window")
	require.Contains(t, cluster.MustRunCLI("decommission", "status", "pool-1"), "paused outside its window")
	cluster.MustRunCLI("migration", "window", "always")
	cluster.MustRunCLI("decommission", "status", "pool-1", "--wait")
	cluster.RequireCleanAudit(session)
}
