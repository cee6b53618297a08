package browser_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// mastersBucket is a versioned bucket, and a client of it with the admin key.
type mastersBucket struct {
	*s3.Client
	t    *testing.T
	name *string
}

func createMastersBucket(t *testing.T, cluster *harness.Cluster) mastersBucket {
	bucket := mastersBucket{cluster.ConnectS3(cluster.Nodes[0]), t, aws.String("masters")}
	_, err := bucket.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket.name})
	require.NoError(t, err)
	_, err = bucket.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: bucket.name,
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}})
	require.NoError(t, err)
	return bucket
}

func (m mastersBucket) putVersion(key, body string) {
	_, err := m.PutObject(m.t.Context(), &s3.PutObjectInput{Bucket: m.name, Key: &key, Body: strings.NewReader(body), ContentType: aws.String("text/html")})
	require.NoError(m.t, err)
}

func (m mastersBucket) putMarker(key string) {
	_, err := m.DeleteObject(m.t.Context(), &s3.DeleteObjectInput{Bucket: m.name, Key: &key})
	require.NoError(m.t, err)
}

// clickInRow waits for a row of the object browser that contains text, and clicks its element that matches selector.
func (b *browser) clickInRow(text, selector string) {
	b.t.Helper()
	const script = `const row = [...document.querySelectorAll('#listing[aria-busy="false"] tbody tr')].find((row) => row.innerText.includes(arguments[0]));
		row?.querySelector(arguments[1]).click();
		return Boolean(row)`
	b.waitUntil("a row contains "+text, func() bool { return b.runScript(script, text, selector).(bool) })
}

// requireDownload clicks the download in the row that contains text, and compares the saved file.
func (b *browser) requireDownload(text, expectedName, expectedBody string) {
	b.t.Helper()
	directory := b.t.TempDir()
	b.sendDevToolsCommand("Browser.setDownloadBehavior", object{"behavior": "allow", "downloadPath": directory})
	b.clickInRow(text, `[data-action="download"]`)
	require.EventuallyWithT(b.t, func(collect *assert.CollectT) {
		body, err := os.ReadFile(filepath.Join(directory, expectedName))
		assert.NoError(collect, err)
		assert.Equal(collect, expectedBody, string(body))
	}, waitTimeout, pollInterval)
}

func TestStudioUndeletesAnObjectDuringAMoveWithANodeDown(t *testing.T) {
	b := startBrowser(t)
	cluster := harness.StartCluster(t, 2, harness.SmallShape)
	bucket := createMastersBucket(t, cluster)
	const page = `<script>document.title = sessionStorage.getItem("poolstore-session") ?? "no token"</script>`
	bucket.putVersion("studio-a/feature.mov", "first cut")
	bucket.putVersion("studio-a/feature.mov", "the final cut")
	bucket.putMarker("studio-a/feature.mov")
	bucket.putMarker("studio-a/feature.mov")
	bucket.putVersion("studio-a/feature.mov.txt", "")
	bucket.putVersion("studio-a/page.html", page)
	bucket.putVersion("studio-a/<img id=injected src=x> #?%+\n\u202e.txt", "markup")
	bucket.putVersion("studio-a/../dots.txt", "dots")
	bucket.putVersion("studio-b/secret.mov", "secret")
	for index := range 210 {
		bucket.putVersion(fmt.Sprintf("studio-a/frames/%03d.dpx", index), strings.Repeat("x", 4096))
	}
	cluster.MustRunCLI("migration", "throttle", "1KiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	secret := cluster.CreateKey("studio-a", "--permission", "write", "--bucket", "masters", "--prefix", "studio-a/")
	require.NoError(t, cluster.GetPoolNodes("pool-1")[2].Kill())

	b.openURL(cluster.Nodes[0].GetURL())
	b.submitLogin("studio-a", secret)
	b.clickInRow("masters", "a")
	require.Equal(t, "Objects", b.readText("#views"))
	b.clickInRow("studio-a/", "a")
	b.waitForText("#listing", regexp.QuoteMeta(`<img id=injected src=x> #?%+\u000a\u202e.txt`))
	require.Zero(t, b.countElements("#injected"))
	require.NotRegexp(t, `feature\.mov\s`, b.readText("#listing"))
	b.requireDownload("page.html", "page.html", page)
	b.requireDownload("feature.mov.txt", "feature.mov.txt", "")
	b.clickInRow("../", "a")
	b.requireDownload("dots.txt", "dots.txt", "dots")
	b.sendCommand(http.MethodPost, "/back", object{}, nil)
	b.clickInRow("injected", "a")
	b.waitForText("#listing", `current\s+6 B`)

	b.typeText("#path", "s3://masters/studio-a/frames/\n")
	b.waitForText("#listing", `199\.dpx.*\s+Show more`)
	b.clickElement(`[data-action="more"]`)
	b.waitForText("#listing", `209\.dpx`)
	require.Equal(t, 210, b.countElements("#listing tbody tr"))
	b.typeText("#path", "masters/studio-b/\n")
	b.waitForText("#outcome", "AccessDenied.*limited to the prefixes")

	b.typeText("#path", "masters/studio-a/\n")
	b.waitForText("#listing", `page\.html`)
	b.clickElement("#show-deleted")
	b.waitForText("#listing", `feature\.mov\s.*deleted\s+Undelete`)
	b.saveScreenshot("objects")
	b.clickInRow("deleted", "a")
	b.waitForText("#listing", `(?s)This object is deleted.*delete marker.*delete marker.*noncurrent\s+13 B.*noncurrent\s+9 B`)
	require.Equal(t, 4, b.countElements("#listing tbody tr"))
	b.requireDownload("9 B", "feature.mov", "first cut")
	b.saveScreenshot("versions")
	b.clickElement(`[data-action="undelete"]`)
	b.waitForText("#outcome", "readable again. Removed 2 delete markers")
	b.waitForText("#listing", `\scurrent\s+13 B`)
	head, err := bucket.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket.name, Key: aws.String("studio-a/feature.mov")})
	require.NoError(t, err)
	require.EqualValues(t, 13, *head.ContentLength)
	b.emulatePhone()
	require.EqualValues(t, 390, b.runScript("return document.documentElement.scrollWidth"))
	b.saveScreenshot("versions-phone")

	// Any key can upload a page and send its presigned URL to a user of the console.
	presigned, err := s3.NewPresignClient(bucket.Client).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket.name, Key: aws.String("studio-a/page.html")})
	require.NoError(t, err)
	b.openURL(presigned.URL)
	require.Equal(t, []any{"null", ""}, b.runScript("return [origin, document.title]"))

	b.openURL(cluster.Nodes[0].GetURL())
	b.waitForText("#listing", "masters")
	cluster.MustRunCLI("key", "revoke", "studio-a")
	b.typeText("#path", "masters/studio-a/\n")
	b.waitForText("#error", "The session has ended")
	require.NotContains(t, b.readText("body"), "masters")
}

func TestViewerSeesRecoveryPointsAndBacklogs(t *testing.T) {
	b := startBrowser(t)
	cluster := harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), CatalogDirectory: t.TempDir()}, 1, harness.SmallShape)
	bucket := createMastersBucket(t, cluster)
	webhook := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(webhook.Close)
	cluster.MustRunCLI("target", "add", "transcoder", "--webhook", webhook.URL)
	_, err := bucket.PutBucketNotificationConfiguration(t.Context(), &s3.PutBucketNotificationConfigurationInput{
		Bucket: bucket.name, SkipDestinationValidation: aws.Bool(true),
		NotificationConfiguration: &types.NotificationConfiguration{QueueConfigurations: []types.QueueConfiguration{
			{QueueArn: aws.String("arn:aws:sqs:us-east-1:000000000000:transcoder"), Events: []types.Event{"s3:ObjectCreated:*"}},
		}},
	})
	require.NoError(t, err)
	bucket.putVersion("feature.mov", "first cut")
	bucket.putVersion("feature.mov", "the final cut")

	b.openURL(cluster.Nodes[0].GetURL())
	b.submitLogin("viewer", cluster.CreateKey("viewer", "--permission", "metrics"))
	b.waitForText("#backlogs", `(?s)masters\s+target transcoder\s+2 events.*accepted.*503`)
	b.waitForText("#sets", `(?s)Recovery point.*\ds ago`)
	require.Equal(t, "Cluster", b.readText("#views"))
	b.saveScreenshot("viewer")
}
