package s3_test

import (
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/test/harness"
)

func TestPausedGatewayRefusesRevokedKey(t *testing.T) {
	f := newFixture(t)
	withKey := useKey("temporary", f.cluster.CreateKey("temporary", "--permission", "admin"))
	f.requireSuccess(f.putText("key", "before", withKey))
	require.NoError(t, f.cluster.Nodes[0].Pause())
	f.cluster.MustRunCLI("key", "revoke", "temporary")

	// The requests wait in the paused node's sockets, so they race with its next settings update.
	codes, written := make(chan string), make(chan struct{}, 4)
	trace, setKey := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) {
		select {
		case written <- struct{}{}:
		default: // a retry
		}
	}}, withKey
	withKey = func(options *s3.Options) {
		setKey(options)
		client := options.HTTPClient
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			return client.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
		})
	}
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
	for range 4 {
		<-written
	}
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

func TestKeyCreateRefusesAScopeThatMatchesNothing(t *testing.T) {
	f := newFixture(t)
	for arguments, expected := range map[string]string{
		"--bucket masters/studioA/*":           "--prefix limits a key",
		"--bucket Videos":                      "no bucket can be named",
		"--prefix studioA/*":                   "without wildcards",
		"--prefix=":                            "is invalid",
		"--permission metrics --bucket videos": "neither --bucket nor --prefix",
		"--expires 90":                         "such as 90d",
		"--expires 2001-01-01":                 "future date",
	} {
		result := f.cluster.RunCLI(append([]string{"key", "create"}, strings.Fields(arguments)...)...)
		require.Equal(t, 2, result.ExitCode, arguments)
		require.Contains(t, result.Stderr, expected)
	}
	f.cluster.CreateKey("studio", "--permission", "Append", "--prefix", "a,b/", "--prefix", "c/", "--expires",
		"90 Days")
	var keys []admin.KeyInfo
	f.cluster.DecodeCLI(&keys, "key", "list")
	require.Len(t, keys, 2)
	require.Equal(t, []string{"a,b/", "c/"}, keys[1].Prefixes)
	require.WithinDuration(t, time.Now().Add(90*24*time.Hour), *keys[1].ExpiryTime, time.Minute)
	require.Regexp(t, `studio +append +\(all\) +"a,b/" "c/"`, f.cluster.MustRunCLI("key", "list"))
}

func TestMetricsKeyOnlyScrapes(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.putText("key", "body"))
	secret := f.cluster.CreateKey("prometheus", "--permission", "metrics")
	asScraper := useKey("prometheus", secret)
	require.Equal(t, "AccessDenied",
		getErrorCode(f.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: new("key")}, asScraper)))
	require.Equal(t, "AccessDenied", getErrorCode(f.ListBuckets(t.Context(), nil, asScraper)))
	require.Contains(t, f.fetchMetrics("prometheus", secret), "poolstore_s3_requests_total")
	environment := append(f.cluster.GetCLIEnvironment(), "POOLSTORE_ACCESS_KEY=prometheus",
		"POOLSTORE_SECRET_KEY="+secret)
	require.Contains(t, harness.RunCLI(t, environment, "status").Stderr, "lacks the admin permission")
}

func TestExpiredKeyIsRefusedEverywhere(t *testing.T) {
	f := newFixture(t)
	secret := f.cluster.CreateKey("temporary", "--permission", "admin", "--expires", "3s")
	require.Eventually(t, func() bool {
		return strings.Contains(fmt.Sprint(f.putText("key", "", useKey("temporary", secret))), "access key expired")
	}, time.Minute, 100*time.Millisecond)
	require.Contains(t, f.fetchMetrics("temporary", secret), "401 ")
	environment := append(f.cluster.GetCLIEnvironment(), "POOLSTORE_ACCESS_KEY=temporary",
		"POOLSTORE_SECRET_KEY="+secret)
	require.Contains(t, harness.RunCLI(t, environment, "status").Stderr, "access key expired")
	require.Contains(t, f.cluster.MustRunCLI("key", "list"), "(expired)")
}
