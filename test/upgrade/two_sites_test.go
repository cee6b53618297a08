//go:build released

package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/replication"
)

func TestSitesAreUpgradedOneAfterTheOther(t *testing.T) {
	t.Parallel()
	newBinary, err := os.Executable()
	require.NoError(t, err)
	east, west := startMixedCluster(t, buildRelease(t, clustermap.FormatVersion5)), startMixedCluster(t, newBinary)
	east.addSite(west)
	west.addSite(east)
	requireWorkingSites(east, west, "released")

	require.NoError(t, devcluster.StopNodes(east.Nodes...))
	east.selectBinary(newBinary)
	require.NoError(t, east.StartNodes(t.Context(), east.Nodes...))
	east.waitForStatus()
	requireWorkingSites(east, west, "restarted")
	east.MustRunCLI("cluster", "upgrade")
	west.MustRunCLI("replication", "promote", "released-0")
	east.MustRunCLI("replication", "promote", "released-0")
}

func (c *mixedCluster) addSite(other *mixedCluster) {
	secretFile := filepath.Join(c.t.TempDir(), "secret")
	require.NoError(c.t, os.WriteFile(secretFile, []byte(other.SecretKey), 0o600))
	c.MustRunCLI("site", "add", "other", "--url", strings.Join(devcluster.ListURLs(other.Nodes), ","), "--access-key", other.AccessKey, "--secret-key-file", secretFile)
}

// requireWorkingSites sends each kind of request between the sites in both directions.
func requireWorkingSites(east, west *mixedCluster, stage string) {
	t, ctx := east.t, east.t.Context()
	for index, sites := range [][2]*mixedCluster{{east, west}, {west, east}} {
		primary, replica, bucket := sites[0], sites[1], fmt.Sprint(stage, "-", index)
		putVersion := func(c *mixedCluster) *string {
			reply, err := c.ConnectS3(c.Nodes[0]).PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: new("key"), Body: strings.NewReader("body")})
			require.NoError(t, err)
			return reply.VersionId
		}
		waitForReplica := func(c *mixedCluster) (status replication.Status) {
			c.DecodeCLI(&status, "replication", "status", bucket, "--wait")
			return status
		}
		for _, c := range sites {
			_, err := c.ConnectS3(c.Nodes[0]).CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket, ObjectLockEnabledForBucket: new(true)})
			require.NoError(t, err)
		}
		client := primary.ConnectS3(primary.Nodes[0])
		replicate := func() {
			_, err := client.PutBucketReplication(ctx, &s3.PutBucketReplicationInput{Bucket: &bucket, ReplicationConfiguration: &types.ReplicationConfiguration{
				Role:  new("arn:aws:iam::000000000000:role/other"),
				Rules: []types.ReplicationRule{{Status: types.ReplicationRuleStatusEnabled, Destination: &types.Destination{Bucket: new("arn:aws:s3:::" + bucket)}}},
			}})
			require.NoError(t, err)
		}
		missedDelete := putVersion(primary)
		replicate()
		putVersion(primary)
		waitForReplica(primary)
		_, err := client.DeleteBucketReplication(ctx, &s3.DeleteBucketReplicationInput{Bucket: &bucket})
		require.NoError(t, err)
		_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: new("key"), VersionId: missedDelete})
		require.NoError(t, err)
		replicate()
		require.Len(t, waitForReplica(primary).SiteQuarantines, 1)

		primary.CreateKey(bucket, "--permission", "read")
		require.Contains(t, primary.MustRunCLI("site", "sync", "other"), "key "+bucket)
		primary.MustRunCLI("key", "revoke", bucket)
		require.Regexp(t, "removed +key "+bucket, primary.MustRunCLI("site", "sync", "other", "--prune"))
		replica.MustRunCLI("replication", "promote", bucket)
		putVersion(replica)
		waitForReplica(replica)
		primary.MustRunCLI("replication", "promote", bucket, "--force")
		putVersion(primary)
		waitForReplica(primary)
		require.Contains(t, replica.MustRunCLI("replication", "compare", bucket), "3 versions are equal")
	}
}
