// Package s3_test tests the S3 protocol on real processes, with the AWS SDK as the client.
package s3_test

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/test/harness"
)

func TestMain(m *testing.M) { harness.RunMain(m) }

var bucket = new("videos")

// fixture is a cluster with one empty bucket, and a client of its first node.
type fixture struct {
	*s3.Client
	t       *testing.T
	cluster *harness.Cluster
}

func newFixture(t *testing.T) *fixture {
	return newClusterFixture(t, harness.StartCluster(t, 1, harness.SmallShape))
}

func newClusterFixture(t *testing.T, cluster *harness.Cluster) *fixture {
	f := &fixture{cluster.ConnectS3(cluster.Nodes[0]), t, cluster}
	f.requireSuccess(f.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket}))
	return f
}

func (f *fixture) requireSuccess(_ any, err error) {
	f.t.Helper()
	require.NoError(f.t, err)
}

func getErrorCode(_ any, err error) string {
	if apiError, found := errors.AsType[smithy.APIError](err); found {
		return apiError.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return ""
}

func useKey(accessKey, secretKey string) func(*s3.Options) {
	return func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(accessKey, secretKey, "")
	}
}

func (f *fixture) setVersioning(status types.BucketVersioningStatus) {
	f.requireSuccess(f.PutBucketVersioning(f.t.Context(),
		&s3.PutBucketVersioningInput{Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}}))
}

func (f *fixture) putText(key, text string, options ...func(*s3.Options)) (*s3.PutObjectOutput, error) {
	return f.PutObject(f.t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(text)}, options...)
}

func (f *fixture) readObject(input s3.GetObjectInput) (string, *s3.GetObjectOutput) {
	f.t.Helper()
	input.Bucket, input.ChecksumMode = bucket, types.ChecksumModeEnabled
	output, err := f.GetObject(f.t.Context(), &input)
	require.NoError(f.t, err)
	content, err := io.ReadAll(output.Body)
	require.NoError(f.t, errors.Join(err, output.Body.Close()))
	return string(content), output
}

// listKeys uses small pages, so that every key is also a continuation point.
func (f *fixture) listKeys() (keys []string) {
	for pages := s3.NewListObjectsV2Paginator(f, &s3.ListObjectsV2Input{Bucket: bucket, MaxKeys: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.t.Context())
		require.NoError(f.t, err)
		for _, object := range page.Contents {
			keys = append(keys, *object.Key)
		}
	}
	return keys
}
