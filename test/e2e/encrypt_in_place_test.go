package e2e

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// The steps are those of "Encrypt an older object" in the manual. "Enabled later" has a null version in a versioned bucket.
func TestManualsStepsEncryptAnObjectInEveryKindOfBucket(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../docs/procedures/encryption.md")
	require.NoError(t, err)
	require.Contains(t, string(manual), "If the copy has a version ID other than `null`, delete the plain version by its ID.")
	cluster := harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), HasRootKey: true}, 1, harness.SmallShape)
	client, ctx, key := cluster.ConnectS3(cluster.Nodes[0]), t.Context(), new("master")
	for bucket, states := range map[string][2]types.BucketVersioningStatus{
		"unversioned": {}, "enabled": {"Enabled"}, "suspended": {"Suspended"}, "enabled-later": {"", "Enabled"}, "suspended-later": {"Enabled", "Suspended"},
	} {
		setVersioning := func(status types.BucketVersioningStatus) {
			if status != "" {
				_, err := client.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{Bucket: &bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
				require.NoError(t, err)
			}
		}
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket})
		require.NoError(t, err)
		setVersioning(states[0])
		_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: &bucket, Key: key, Body: strings.NewReader("only copy")})
		require.NoError(t, err)
		setVersioning(states[1])

		older, err := client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &bucket})
		require.NoError(t, err)
		copied, err := client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: &bucket, Key: key, CopySource: new(bucket + "/master"), ServerSideEncryption: "AES256"})
		require.NoError(t, err)
		if id := aws.ToString(copied.VersionId); id != "" && id != "null" {
			_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &bucket, Key: key, VersionId: older.Versions[0].VersionId})
			require.NoError(t, err)
		}

		object, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: &bucket, Key: key})
		require.NoError(t, err, bucket)
		body, err := io.ReadAll(object.Body)
		require.NoError(t, err)
		require.Equal(t, "only copy", string(body))
	}
}
