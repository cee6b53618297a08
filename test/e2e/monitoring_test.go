package e2e_test

import (
	"encoding/json"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/test/harness"
)

func TestTargetsAreTheNodesThatMustRun(t *testing.T) {
	cluster := harness.StartCluster(t, 2, harness.SmallShape)
	url := cluster.Nodes[5].GetURL() + node.TargetsPath
	listTargets := func() (targets []string) {
		var groups []struct{ Targets []string }
		_, body := fetchURL(t, url, cluster.AccessKey, cluster.SecretKey)
		require.NoError(t, json.Unmarshal([]byte(body), &groups), body)
		for _, group := range groups {
			targets = append(targets, "http://"+group.Targets[0])
		}
		return targets
	}
	status, _ := fetchURL(t, url, "", "")
	require.Equal(t, http.StatusUnauthorized, status)
	require.NoError(t, cluster.Nodes[0].Kill())
	urls := devcluster.ListURLs(cluster.Nodes)
	require.Equal(t, urls, listTargets(), "a node that is down must alert")
	cluster.MustRunCLI("node", "evict", "node-1", "--yes")
	require.Equal(t, urls[1:], listTargets())
	cluster.MustRunCLI("decommission", "start", "pool-1", "--wait")
	require.Eventually(t, func() bool { return slices.Equal(urls[3:], listTargets()) }, serverWaitTimeout, serverPollInterval)
}

func TestAlertsAndDashboardUseOnlyExportedMetrics(t *testing.T) {
	cluster := harness.StartConfiguredCluster(t,
		devcluster.Config{Directory: t.TempDir(), CatalogDirectory: t.TempDir(), HasAuditLogs: true}, 2, harness.SmallShape)
	cluster.LoadVersions(bench.Small(), 100)
	fetchURL(t, cluster.Nodes[0].GetURL(), "", "") // an S3 error
	// A target's counters appear with its first event.
	cluster.MustRunCLI("target", "add", "refusing", "--webhook", cluster.Nodes[0].GetURL())
	client, bucket := cluster.ConnectS3(cluster.Nodes[0]), aws.String("poolbench")
	_, err := client.PutBucketNotificationConfiguration(t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: bucket, SkipDestinationValidation: aws.Bool(true),
		NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: []types.QueueConfiguration{
			{QueueArn: aws.String("arn:aws:sqs:us-east-1:000000000000:refusing"), Events: []types.Event{types.EventS3ObjectCreated}},
		}},
	})
	require.NoError(t, err)
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: aws.String("key")})
	require.NoError(t, err)
	namePattern := regexp.MustCompile(`\bpoolstore_\w+`)
	var used []string
	for _, name := range []string{"alerts.yml", "grafana-dashboard.json"} {
		content, err := os.ReadFile("../../deploy/monitoring/" + name)
		require.NoError(t, err)
		used = append(used, namePattern.FindAllString(string(content), -1)...)
	}
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		exported := map[string]bool{}
		for _, server := range cluster.Nodes {
			_, body := fetchURL(t, server.GetURL()+node.MetricsPath, cluster.AccessKey, cluster.SecretKey)
			for _, name := range namePattern.FindAllString(body, -1) {
				exported[name] = true
			}
		}
		for _, name := range used {
			assert.True(attempt, exported[name], name)
		}
	}, serverWaitTimeout, serverPollInterval)
}
