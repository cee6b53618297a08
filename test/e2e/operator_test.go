package e2e_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestSettingsAndReportsOutliveThePoolsThatHeldThem(t *testing.T) {
	cluster := harness.StartCluster(t, 3, harness.SmallShape)
	session := cluster.LoadVersions(bench.Mixed(), 1000)
	client, bucket := cluster.ConnectS3(cluster.Nodes[8]), aws.String("configured")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket, ObjectLockEnabledForBucket: aws.Bool(true)})
	require.NoError(t, err)
	rule := types.LifecycleRule{ID: aws.String("expire"), Status: types.ExpirationStatusEnabled,
		Filter: &types.LifecycleRuleFilter{Prefix: aws.String("logs/")}, Expiration: &types.LifecycleExpiration{Days: aws.Int32(30)}}
	_, err = client.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}}})
	require.NoError(t, err)
	var key map[string]any
	cluster.DecodeCLI(&key, "key", "create", "scoped", "--permission", "Admin", "--bucket", *bucket)
	useScopedKey := func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider("scoped", key["secret_key"].(string), "")
	}

	cluster.MustRunCLI("migration", "throttle", slowThrottle)
	cluster.MustRunCLI("decommission", "start", "pool-1")
	cluster.MustRunCLI("decommission", "stop", "pool-1")
	cluster.MustRunCLI("migration", "throttle", "auto")
	cluster.MustRunCLI("decommission", "start", "pool-1", "--wait")
	cluster.MustRunCLI("decommission", "start", "pool-2", "--wait")
	require.NoError(t, devcluster.KillNodes(cluster.Nodes...)) // the instant that completion is reported
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.GetPoolNodes("pool-3")...))
	cluster.MustRunCLI("pool", "remove", "pool-1")
	addPool(t, cluster, harness.SmallShape)
	killAndRestart(t, cluster, cluster.GetPoolNodes("pool-3", "pool-4")...)

	var states []string
	for _, pool := range getClusterStatus(cluster).Pools {
		states = append(states, pool.Name+" "+string(pool.State))
	}
	require.Equal(t, []string{"pool-2 retired", "pool-3 active", "pool-4 active"}, states)
	require.Contains(t, cluster.MustRunCLI("migration", "report", "pool-1"), "safe to power off")
	require.NotContains(t, cluster.MustRunCLI("migration", "report", "2"), "safe to power off")
	require.Regexp(t, cluster.AccessKey+` +decommission stop +pool-1 +2 +applied`, cluster.MustRunCLI("migration", "history"))
	lifecycle, err := client.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: bucket}, useScopedKey)
	require.NoError(t, err)
	require.Equal(t, []types.LifecycleRule{rule}, lifecycle.Rules)
	cluster.MustRunCLI("key", "revoke", "scoped")
	_, err = client.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: bucket}, useScopedKey)
	require.ErrorContains(t, err, "403")
	cluster.RequireCleanAudit(session)
}

func TestOperatorCommands(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	cluster.LoadVersions(bench.Small(), 2000)
	addPool(t, cluster, harness.SmallShape)

	t.Run("exit status and one JSON value", func(t *testing.T) {
		for expectedStatus, commands := range [][]string{
			{"status", "pool list", "node list", "drive list", "key list", "tier list", "scrub status", "lifecycle scan", "migration history", "migration failures"},
			{"rebalance stop", "rebalance status", "decommission start pool-9", "decommission status pool-9", "decommission stop pool-1", "pool remove pool-1",
				"migration report", "node evict node-99 --yes", "node evict node-1,node-2 --force --yes",
				"node evict node-1 --yes", "node evict node-1 --force", "node check node-1 node-2", "drive replace 1 --yes", "tier remove cold",
				"key revoke " + cluster.AccessKey, "object inspect absent/key", "operation status absent", "pool add node-1"},
			{"migration throttle fast", "object inspect bucket", "key create --permission all", "tier add cold", "pool add --parity 0", "cluster recover everything"},
		} {
			for _, command := range commands {
				result := cluster.RunCLI(strings.Fields(command)...)
				require.Equal(t, expectedStatus, result.ExitCode, "%s: %s", command, result.Stderr)
				t.Logf("$ poolstore %s\n%s%s", command, result.Stdout, result.Stderr)
				result = cluster.RunCLI(strings.Fields(command + " --json")...)
				require.True(t, json.Valid([]byte(result.Stdout)), "%s: %s", command, result.Stdout)
			}
		}
		require.Equal(t, 2, cluster.RunCLI("decommission", "start").ExitCode)
	})

	t.Run("a dry run predicts the run and changes nothing", func(t *testing.T) {
		var plan control.RunPlan
		var run control.RunStatus
		cluster.DecodeCLI(&plan, "rebalance", "start", "--dry-run")
		require.Nil(t, getClusterStatus(cluster).Run)
		cluster.DecodeCLI(&run, "rebalance", "start", "--wait")
		require.Equal(t, []control.PlannedFlow{{From: "pool-1", To: "pool-2", Counts: run.Account.Moved}}, plan.Flows)
		require.Equal(t, plan.Pools[1].UsedBytesAfter, getClusterStatus(cluster).Pools[1].UsedBytes)
	})

	t.Run("a scrub completes", func(t *testing.T) {
		cluster.MustRunCLI("scrub", "start")
		require.Eventually(t, func() bool {
			var statuses []admin.ScrubStatus
			cluster.DecodeCLI(&statuses, "scrub", "status")
			return statuses[0].State == "completed" && statuses[1].State == "completed" && statuses[1].CheckedBytes > 0
		}, time.Minute, 100*time.Millisecond)
	})

	t.Run("a key stays text", func(t *testing.T) {
		client, bucket, key := cluster.ConnectS3(cluster.Nodes[0]), "keys", "a/\x1b[2J\nb "
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &bucket})
		require.NoError(t, err)
		_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: &bucket, Key: &key, Body: strings.NewReader("body")})
		require.NoError(t, err)
		output := cluster.MustRunCLI("object", "inspect", bucket+"/"+key)
		require.NotContains(t, output, "\x1b")
		require.Contains(t, output, "3 of 3 ok")
	})
}

func TestReportCoversEveryRunOfADrain(t *testing.T) {
	cluster := harness.StartCluster(t, 2, harness.SmallShape)
	cluster.LoadVersions(bench.Small(), 1200)
	initialCount := getClusterStatus(cluster).Pools[0].VersionCount
	cluster.MustRunCLI("migration", "throttle", slowThrottle)
	cluster.MustRunCLI("decommission", "start", "pool-1")
	require.Eventually(t, func() bool { return getClusterStatus(cluster).Run.MovedVersions > 0 }, time.Minute, 50*time.Millisecond)
	cluster.MustRunCLI("decommission", "stop", "pool-1")

	stoppedCount := getClusterStatus(cluster).Pools[0].VersionCount
	client, bucket := cluster.ConnectS3(cluster.Nodes[0]), aws.String("between-runs")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	for index := range 50 {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: aws.String(fmt.Sprint(index))})
		require.NoError(t, err)
	}
	addedCount := getClusterStatus(cluster).Pools[0].VersionCount - stoppedCount
	require.Positive(t, addedCount)
	cluster.MustRunCLI("migration", "throttle", "max")
	cluster.MustRunCLI("decommission", "start", "pool-1", "--wait")

	report := cluster.MustRunCLI("migration", "report", "pool-1")
	t.Log(report)
	require.Regexp(t, fmt.Sprintf(`Moved and verified +%d `, initialCount+addedCount), report)
	require.Regexp(t, fmt.Sprintf(`At the first seal +%d `, initialCount), report)
	require.Regexp(t, fmt.Sprintf(`Net change between runs +%d `, addedCount), report)
	require.Contains(t, report, "The account balances")
	require.Contains(t, report, "safe to power off")
}

func TestStatusAndNodeCheckWithAsManyNodesDownAsTheParity(t *testing.T) {
	config := devcluster.Config{Directory: t.TempDir(), CatalogDirectory: t.TempDir()}
	cluster := harness.StartConfiguredCluster(t, config, 1, devcluster.DefaultShape)
	cluster.LoadVersions(bench.Mixed(), 500)
	status := getClusterStatus(cluster)
	leaderIndex := slices.IndexFunc(cluster.Nodes, func(node *devcluster.Node) bool { return node.Name == status.Sets[0].Leader })
	dead := []*devcluster.Node{cluster.Nodes[leaderIndex], cluster.Nodes[(leaderIndex+1)%6]}
	require.NoError(t, devcluster.KillNodes(dead...))
	client, bucket := cluster.ConnectS3(cluster.Nodes[(leaderIndex+2)%6]), aws.String("degraded")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	for index := range 40 {
		body := strings.NewReader(strings.Repeat("x", 1000*index*index))
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: aws.String(fmt.Sprint(index)), Body: body})
		require.NoError(t, err)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status := getClusterStatus(cluster)
		require.Equal(t, 4, status.Sets[0].DrivesUp, status.Problems)
		require.Equal(t, control.Degraded, status.Sets[0].State)
	}, time.Minute, 200*time.Millisecond)
	cluster.MustRunCLI("node", "check", dead[0].Name, dead[1].Name)
	refusal := cluster.RunCLI("node", "check", cluster.Nodes[(leaderIndex+2)%6].Name)
	require.Equal(t, 1, refusal.ExitCode)
}
