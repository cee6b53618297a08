package s3_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestPausedGatewayRefusesRevokedKey(t *testing.T) {
	f := newFixture(t)
	withKey := useKey("temporary", f.cluster.CreateKey("temporary", "--permission", "admin"))
	f.requireSuccess(f.putText("key", "before", withKey))
	require.NoError(t, f.cluster.Nodes[0].Pause())
	f.cluster.MustRunCLI("key", "revoke", "temporary")

	// The requests wait in the paused node's sockets, so they race with its next settings update.
	codes := make(chan string)
	go func() { codes <- getErrorCode(f.putText("key", "after", withKey)) }()
	go func() {
		codes <- getErrorCode(f.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: new("key")}, withKey))
	}()
	go func() {
		codes <- getErrorCode(f.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: bucket}, withKey))
	}()
	go func() {
		codes <- getErrorCode(f.DeleteBucketCors(t.Context(), &s3.DeleteBucketCorsInput{Bucket: bucket}, withKey))
	}()
	time.Sleep(200 * time.Millisecond)
	require.NoError(t, f.cluster.Nodes[0].Resume())
	for range 4 {
		require.Equal(t, "InvalidAccessKeyId", <-codes)
	}
}

func TestOnlyAdminBypassesGovernance(t *testing.T) {
	f, locked := newFixture(t), new("locked")
	f.requireSuccess(f.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: locked, ObjectLockEnabledForBucket: new(true)}))
	asWriter := useKey("writer", f.cluster.CreateKey("writer", "--permission", "write"))
	for mode, expectedForAdmin := range map[types.ObjectLockMode]string{types.ObjectLockModeGovernance: "", types.ObjectLockModeCompliance: "AccessDenied"} {
		version, err := f.PutObject(t.Context(),
			&s3.PutObjectInput{Bucket: locked, Key: new("key"), ObjectLockMode: mode, ObjectLockRetainUntilDate: new(time.Now().Add(time.Hour))}, asWriter)
		require.NoError(t, err)
		input := &s3.DeleteObjectInput{Bucket: locked, Key: new("key"), VersionId: version.VersionId, BypassGovernanceRetention: new(true)}
		require.Equal(t, "AccessDenied", getErrorCode(f.DeleteObject(t.Context(), input, asWriter)))
		require.Equal(t, expectedForAdmin, getErrorCode(f.DeleteObject(t.Context(), input)))
	}
}

func TestRequestsSucceedWhileOtherBucketsChange(t *testing.T) {
	f := newFixture(t)
	var group errgroup.Group
	for _, node := range f.cluster.Nodes {
		group.Go(func() error {
			for index := range 20 {
				name := new(fmt.Sprintf("%s-%d", node.Name, index%2))
				if _, err := f.cluster.ConnectS3(node).CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: name}); err != nil {
					return err
				}
				for range 10 {
					if _, err := f.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: name}); err != nil {
						return err
					}
				}
				if _, err := f.cluster.ConnectS3(node).DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: name}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}
