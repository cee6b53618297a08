package s3_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/test/harness"
)

// readAuditLogs returns the text of all nodes' logs, and each entry as "KEY OPERATION BUCKET/OBJECT VERSION RESULT
// DETAIL".
func (f *fixture) readAuditLogs(t require.TestingT) (text string, summaries []string) {
	for _, server := range f.cluster.Nodes {
		content, err := os.ReadFile(server.GetAuditLogPath())
		require.NoError(t, err)
		text += string(content)
	}
	for line := range strings.Lines(text) {
		var entry audit.Entry
		require.NoError(t, json.Unmarshal([]byte(line), &entry))
		entryTime, err := time.Parse(time.RFC3339, entry.Time)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), entryTime, 10*time.Minute)
		require.Equal(t, !strings.HasPrefix(entry.Operation, "lifecycle:"),
			strings.HasPrefix(entry.Client, "127.0.0.1:"), line)
		fields := []string{entry.AccessKey, entry.Operation, strings.Trim(entry.Bucket+"/"+entry.Object, "/"),
			entry.VersionID, entry.Result, entry.Detail}
		summary := strings.Join(strings.Fields(strings.Join(fields, " ")), " ")
		summaries = append(summaries, strings.ReplaceAll(summary, f.cluster.AccessKey, "root"))
	}
	return text, summaries
}

func (f *fixture) waitForAuditEntries(expected ...string) (text string, summaries []string) {
	require.EventuallyWithT(f.t, func(attempt *assert.CollectT) {
		text, summaries = f.readAuditLogs(attempt)
		for _, summary := range expected {
			assert.Contains(attempt, summaries, summary)
		}
	}, time.Minute, 50*time.Millisecond)
	return text, summaries
}

func (f *fixture) fetchMetrics(accessKey, secretKey string) string {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet,
		f.cluster.Nodes[0].GetURL()+node.MetricsPath, nil)
	require.NoError(f.t, err)
	request.SetBasicAuth(accessKey, secretKey)
	return f.sendRequest(request)
}

func TestAuditLogNamesWhoChangedWhat(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	f.setVersioning(types.BucketVersioningStatusEnabled)
	secret := f.cluster.CreateKey("editor", "--bucket", *bucket, "--prefix", "cut/")
	asEditor := useKey("editor", secret)
	var versions []string
	for range 3 {
		output, err := f.putText("cut/a", "body", asEditor)
		require.NoError(t, err)
		versions = append(versions, *output.VersionId)
	}
	f.readObject(s3.GetObjectInput{Key: new("cut/a")})
	f.requireSuccess(f.DeleteObject(ctx,
		&s3.DeleteObjectInput{Bucket: bucket, Key: new("cut/a"), VersionId: &versions[0]}, asEditor))
	f.requireSuccess(f.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{
		Quiet:   new(true),
		Objects: []types.ObjectIdentifier{{Key: new("cut/a"), VersionId: &versions[1]}, {Key: new("master")}},
	}}, asEditor))
	marker, err := f.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: new("cut/a")}, asEditor)
	require.NoError(t, err)
	f.setVersioning(types.BucketVersioningStatusSuspended)
	presigned, err := s3.NewPresignClient(f.Client).PresignPutObject(ctx,
		&s3.PutObjectInput{Bucket: bucket, Key: new("b")})
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, presigned.URL, nil)
	require.NoError(t, err)
	require.Equal(t, "200 OK", f.sendRequest(request))

	for _, credential := range [][2]string{{"editor", "wrong-secret"}, {"nobody", secret}, {secret, "editor"},
		{"editor", secret}} {
		_, err := f.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("b")},
			useKey(credential[0], credential[1]))
		require.Error(t, err)
	}
	require.Contains(t, f.fetchMetrics("editor", secret), "403 ")
	login, err := http.NewRequestWithContext(ctx, http.MethodPost,
		f.cluster.Nodes[0].GetURL()+"/_poolstore/console/api/session",
		strings.NewReader(fmt.Sprintf(`{"access_key": "editor", "secret_key": %q}`, secret+"x")))
	require.NoError(t, err)
	require.Contains(t, f.sendRequest(login), "401 ")
	asEditorCLI := append(f.cluster.GetCLIEnvironment(), "POOLSTORE_ACCESS_KEY=editor", "POOLSTORE_SECRET_KEY="+secret)
	require.NotZero(t, harness.RunCLI(t, asEditorCLI, "key", "list").ExitCode)
	require.NotZero(t, f.cluster.RunCLI("key", "revoke", "nobody").ExitCode)
	f.cluster.MustRunCLI("status")
	f.cluster.MustRunCLI("key", "revoke", "editor")

	text, summaries := f.waitForAuditEntries(
		"root CreateBucket videos OK",
		`root admin:key create OK {"key":{"ID":"editor","Permission":"write","Buckets":["videos"],"Prefixes":["cut/"]}}`,
		"editor PutObject videos/cut/a "+versions[2]+" OK",
		"editor DeleteObject videos/cut/a "+versions[0]+" OK",
		"editor DeleteObjects videos/cut/a "+versions[1]+" OK",
		"editor DeleteObjects videos/master AccessDenied",
		"editor DeleteObject videos/cut/a "+*marker.VersionId+" OK",
		"root PutBucketVersioning videos OK status=Suspended",
		"root PutObject videos/b null OK",
		"editor GetObject videos/b SignatureDoesNotMatch",
		"nobody GetObject videos/b InvalidAccessKeyId",
		"(redacted) GetObject videos/b InvalidAccessKeyId",
		"editor GetObject videos/b AccessDenied",
		"editor monitoring:metrics AccessDenied",
		"editor console:SignIn AccessDenied",
		"editor admin:keys AccessDenied",
		`root admin:key revoke Refused {"name":"nobody"}`,
		`root admin:key revoke OK {"name":"editor"}`,
	)
	require.False(t, slices.ContainsFunc(summaries, func(summary string) bool {
		return strings.HasPrefix(summary, "root GetObject") || strings.HasPrefix(summary, "root admin:status") ||
			strings.HasPrefix(summary, "admin:")
	}), "reads and unsigned probes are not logged")
	for _, hidden := range []string{secret, f.cluster.SecretKey, request.URL.Query().Get("X-Amz-Signature")} {
		require.NotContains(t, text, hidden)
	}
}

func TestAuditLogHasLifecycleDeletionsAndOptionalReads(t *testing.T) {
	f := newClusterFixture(t,
		harness.StartCluster(t, 1, harness.SmallShape, "POOLSTORE_AUDIT_READS=true", "POOLSTORE_LIFECYCLE_DAY=1s"))
	f.setVersioning(types.BucketVersioningStatusEnabled)
	old, err := f.putText("key", "old")
	require.NoError(t, err)
	f.readObject(s3.GetObjectInput{Key: new("key")})
	f.requireSuccess(f.putText("key", "new"))
	upload, err := f.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("key")})
	require.NoError(t, err)
	f.requireSuccess(f.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{
			ID: new("cleanup"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{},
			NoncurrentVersionExpiration:    &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1))},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))},
		}}},
	}))
	f.waitForAuditEntries(
		"root GetObject videos/key "+*old.VersionId+" OK",
		"root PutBucketLifecycleConfiguration videos OK",
		"lifecycle:Expire videos/key "+*old.VersionId+" OK rule=cleanup",
		"lifecycle:AbortMultipartUpload videos/key OK upload="+*upload.UploadId+" rule=cleanup",
	)
}
