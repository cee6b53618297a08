//go:build clients

package clients

import (
	"errors"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/webhook"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
	"github.com/poolstore/poolstore/test/harness"
)

func TestClientsConfigureNotifications(t *testing.T) {
	t.Parallel()
	const arn = "arn:aws:sqs:us-east-1:000000000000:hook"
	cluster, receiver := harness.StartCluster(t, 1, harness.SmallShape), &webhooktest.Receiver{}
	server := httptest.NewServer(receiver)
	defer server.Close()
	cluster.MustRunCLI("target", "add", "hook", "--webhook", server.URL+"/hook")
	target, client, bucket := newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint), cluster.ConnectS3(cluster.Nodes[0]), new("masters")
	requireEvent := func(key string) {
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key})
		require.NoError(t, err)
		harness.WaitUntil(t, time.Minute, "the event of "+key+" arrives", func() error {
			if !slices.ContainsFunc(receiver.ListMessages("/hook"), func(message webhook.Message) bool { return message.S3.Object.Key == key }) {
				return errors.New("no event has that key")
			}
			return nil
		})
	}
	requireNoRule := func() {
		configuration, err := client.GetBucketNotificationConfiguration(t.Context(), &s3.GetBucketNotificationConfigurationInput{Bucket: bucket})
		require.NoError(t, err)
		require.Empty(t, configuration.QueueConfigurations)
	}

	aws := newCommandRunner(t, target, "aws", "s3api")
	aws.runCommand("create-bucket", "--bucket", "masters")
	configuration := `{"QueueConfigurations": [{"Id": "new", "QueueArn": "` + arn + `", "Events": ["s3:ObjectCreated:Put"],
		"Filter": {"Key": {"FilterRules": [{"Name": "prefix", "Value": "aws/"}]}}}]}`
	aws.runCommand("put-bucket-notification-configuration", "--bucket", "masters", "--notification-configuration", configuration)
	require.JSONEq(t, configuration, aws.runCommand("get-bucket-notification-configuration", "--bucket", "masters"))
	requireEvent("aws/a")
	aws.runCommand("put-bucket-notification-configuration", "--bucket", "masters", "--notification-configuration", "{}", "--skip-destination-validation")
	requireNoRule()

	mc := newMinioClient(t, target, "masters").(minioClient)
	mc.runCommand("event", "add", "store/masters", arn, "--prefix", "default/")
	mc.runCommand("event", "add", "store/masters", arn, "--event", "put", "--prefix", "mc/", "--suffix", ".mov")
	require.Contains(t, mc.runCommand("event", "ls", "store/masters"), `prefix="mc/"suffix=".mov"`)
	requireEvent("default/a")
	requireEvent("mc/a.mov")
	mc.runCommand("event", "rm", "store/masters", arn, "--event", "put", "--prefix", "mc/", "--suffix", ".mov")
	mc.runCommand("event", "rm", "store/masters", "--force")
	requireNoRule()

	terraform := newTerraformWithFile(t, target, "testdata/notifications.tf")
	for _, suffix := range []string{".mov", ".mxf"} {
		terraform.runCommand("apply", "-auto-approve", "-var=suffix="+suffix)
		terraform.runCommand("plan", "-detailed-exitcode", "-var=suffix="+suffix)
		requireEvent("terraform/a" + suffix)
	}
	terraform.runCommand("destroy", "-auto-approve", "-var=suffix=.mxf")
	requireNoRule()
}
