//go:build clients

package clients

import (
	"bytes"
	"io"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

type goSDK struct {
	t      *testing.T
	client *s3.Client
	bucket *string
}

func newGoSDK(t *testing.T, target endpoint, bucket string) client {
	return goSDK{t, s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &target.url, HTTPClient: target.httpClient,
		Credentials: credentials.NewStaticCredentialsProvider(target.accessKey, target.secretKey, ""),
		// These are the values that config.LoadDefaultConfig sets.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}), &bucket}
}

func (c goSDK) createVersionedBucket() {
	_, err := c.client.CreateBucket(c.t.Context(), &s3.CreateBucketInput{Bucket: c.bucket})
	require.NoError(c.t, err)
	_, err = c.client.PutBucketVersioning(c.t.Context(), &s3.PutBucketVersioningInput{
		Bucket: c.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(c.t, err)
}

func (c goSDK) listSizes(prefix string) map[string]int {
	sizes := map[string]int{}
	for pages := s3.NewListObjectsV2Paginator(c.client, &s3.ListObjectsV2Input{Bucket: c.bucket, Prefix: &prefix}); pages.HasMorePages(); {
		page, err := pages.NextPage(c.t.Context())
		require.NoError(c.t, err)
		for _, object := range page.Contents {
			sizes[strings.TrimPrefix(*object.Key, prefix)] = int(*object.Size)
		}
	}
	return sizes
}

func (c goSDK) uploadTree(directory, prefix string) {
	remoteSizes := c.listSizes(prefix)
	for name, content := range readTree(c.t, directory) {
		if size, exists := remoteSizes[name]; !exists || size != len(content) {
			_, err := c.client.PutObject(c.t.Context(), &s3.PutObjectInput{Bucket: c.bucket, Key: new(prefix + name), Body: bytes.NewReader(content)})
			require.NoError(c.t, err)
		}
		delete(remoteSizes, name)
	}
	for name := range remoteSizes {
		_, err := c.client.DeleteObject(c.t.Context(), &s3.DeleteObjectInput{Bucket: c.bucket, Key: new(prefix + name)})
		require.NoError(c.t, err)
	}
}

func (c goSDK) readObject(key string, versionID *string) []byte {
	object, err := c.client.GetObject(c.t.Context(), &s3.GetObjectInput{Bucket: c.bucket, Key: &key, VersionId: versionID})
	require.NoError(c.t, err)
	content, err := io.ReadAll(object.Body)
	require.NoError(c.t, err)
	require.NoError(c.t, object.Body.Close())
	return content
}

func (c goSDK) downloadTree(prefix, directory string) {
	for name := range c.listSizes(prefix) {
		writeFile(c.t, directory, name, c.readObject(prefix+name, nil))
	}
}

func (c goSDK) copyObject(sourceKey, targetKey string) {
	_, err := c.client.CopyObject(c.t.Context(), &s3.CopyObjectInput{
		Bucket: c.bucket, Key: &targetKey, CopySource: new(url.QueryEscape(*c.bucket + "/" + sourceKey)),
	})
	require.NoError(c.t, err)
}

func (c goSDK) readVersions(key string) (bodies []string) {
	listing, err := c.client.ListObjectVersions(c.t.Context(), &s3.ListObjectVersionsInput{Bucket: c.bucket, Prefix: &key})
	require.NoError(c.t, err)
	for _, version := range listing.Versions {
		bodies = append(bodies, string(c.readObject(key, version.VersionId)))
	}
	return bodies
}

func (c goSDK) presignDownload(key string) string {
	request, err := s3.NewPresignClient(c.client).PresignGetObject(c.t.Context(), &s3.GetObjectInput{Bucket: c.bucket, Key: &key})
	require.NoError(c.t, err)
	return request.URL
}
