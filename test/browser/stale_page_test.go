package browser_test

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/test/harness"
)

func (m mastersBucket) countMarkers(prefix string) int {
	listing, err := m.ListObjectVersions(m.t.Context(), &s3.ListObjectVersionsInput{Bucket: m.name, Prefix: &prefix})
	require.NoError(m.t, err)
	return len(listing.DeleteMarkers)
}

// waitForOutcome waits for the end of an action, and returns its notice.
func (b *browser) waitForOutcome() string {
	b.waitUntil("an action has ended", func() bool {
		return b.countElements(`#listing[aria-busy="false"]`) == 1 && b.readText("#outcome") != ""
	})
	return b.readText("#outcome")
}

func TestObjectBrowserActsOnlyOnWhatItShows(t *testing.T) {
	b := startBrowser(t)
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	bucket := createMastersBucket(t, cluster)
	b.openURL(cluster.Nodes[0].GetURL())
	b.submitLogin(cluster.AccessKey, cluster.SecretKey)
	b.waitForText("#views", "Objects")
	runAt := func(name, route string, test func(*testing.T, *browser)) {
		t.Run(name, func(t *testing.T) {
			b := &browser{t, b.url}
			b.runScript("location.hash = arguments[0]", "view=objects&bucket=masters&"+route)
			b.sendCommand(http.MethodPost, "/refresh", object{}, nil)
			b.waitForText("#listing", "Modified")
			test(t, b)
		})
	}
	for _, key := range []string{"double/a", "double/b", "double/c", "overwritten/a", "deleted-again/a", "stacked/a", "purged/a"} {
		bucket.putVersion(key, "first cut")
		bucket.putMarker(key)
	}

	runAt("double click", "deleted=true&prefix=double/", func(t *testing.T, b *browser) {
		const locate = `const box = document.querySelectorAll("#listing tbody tr")[1].querySelector("button").getBoundingClientRect();
			return [box.right - 10, box.y + box.height / 2]`
		point := b.runScript(locate).([]any)
		sendClick := func(clickCount int) {
			for _, event := range []string{"mousePressed", "mouseReleased"} {
				b.sendDevToolsCommand("Input.dispatchMouseEvent", object{"type": event, "x": point[0], "y": point[1], "button": "left", "clickCount": clickCount})
			}
		}
		sendClick(1)
		require.Contains(t, b.waitForOutcome(), "double/b is readable again")
		require.InDelta(t, point[1], b.runScript(locate).([]any)[1], 1, "the notice must not move the rows")
		sendClick(2)
		require.Contains(t, b.readText("#outcome"), "double/b is readable again", "the second click must start no action")
		require.Equal(t, 2, bucket.countMarkers("double/"))
	})

	runAt("overwritten", "deleted=true&prefix=overwritten/", func(t *testing.T, b *browser) {
		bucket.putVersion("overwritten/a", "another client's")
		b.clickInRow("deleted", "button")
		require.Contains(t, b.waitForOutcome(), "has changed")
		require.Contains(t, b.readText("#listing"), "16 B")
	})

	runAt("deleted again", "deleted=true&prefix=deleted-again/", func(t *testing.T, b *browser) {
		bucket.putVersion("deleted-again/a", "another client's")
		bucket.putMarker("deleted-again/a")
		b.clickInRow("deleted", "button")
		require.Contains(t, b.waitForOutcome(), "has changed")
		require.Equal(t, 2, bucket.countMarkers("deleted-again/"))
	})

	bucket.putMarker("stacked/a")
	runAt("marker below the row's", "deleted=true&prefix=stacked/", func(t *testing.T, b *browser) {
		b.clickInRow("deleted", "button")
		b.waitForText("#listing", `(?s)This object is deleted.*delete marker.*delete marker.*9 B`)
		require.Equal(t, 2, bucket.countMarkers("stacked/"))
	})

	bucket.putVersion("purged/a", "the final cut")
	bucket.putMarker("purged/a")
	runAt("shown version is purged", "key=purged/a", func(t *testing.T, b *browser) {
		versionID := b.readText("#listing tbody tr:nth-child(2) code")
		_, err := bucket.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket.name, Key: aws.String("purged/a"), VersionId: &versionID})
		require.NoError(t, err)
		b.clickElement(`[data-action="undelete"]`)
		require.Contains(t, b.waitForOutcome(), "has changed")
		require.Equal(t, 2, bucket.countMarkers("purged/"))
	})

	bucket.putVersion("download/a.mov", "first cut")
	runAt("download after an overwrite", "prefix=download/", func(t *testing.T, b *browser) {
		bucket.putVersion("download/a.mov", "the final cut")
		b.sendDevToolsCommand("Browser.setDownloadBehavior", object{"behavior": "allow", "downloadPath": t.TempDir()})
		b.clickInRow("9 B", "button")
		b.waitForText("#outcome", "has changed")
		b.requireDownload("13 B", "a.mov", "the final cut")
	})

	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(strings.Repeat("subtitles", 100)))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	_, err = bucket.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket.name, Key: aws.String("encoded/a.vtt"),
		Body: bytes.NewReader(compressed.Bytes()), ContentEncoding: aws.String("gzip")})
	require.NoError(t, err)
	runAt("download with a content encoding", "prefix=encoded/", func(_ *testing.T, b *browser) {
		b.requireDownload("a.vtt", "a.vtt", compressed.String())
	})

	t.Run("prefix in a missing bucket", func(t *testing.T) {
		b := &browser{t, b.url}
		b.clickElement("#sign-out")
		b.submitLogin("studio-a", cluster.CreateKey("studio-a", "--permission", "read", "--prefix", "studio-a/"))
		b.clickInRow("masters", "a")
		b.waitForText("#listing", "studio-a/")
		b.typeText("#path", "missing\n")
		b.waitForText("#outcome", "NoSuchBucket")
		require.NotContains(t, b.readText("#listing"), "studio-a/")
	})
}

func TestURLOfARunShowsThatRunOrSaysThatItIsUnknown(t *testing.T) {
	b := openLargeConsole(t, new(atomic.Bool))
	for _, test := range []struct{ run, expected string }{{"2", `\(run 2\)`}, {"999", `no run "999"`}, {"last", `no run "last"`}} {
		b.runScript("location.hash = arguments[0]", "run="+test.run)
		b.waitForText("#report", test.expected)
		require.NotContains(t, b.readText("#report"), "run 500")
	}
}

func TestViewerSeesNoObjectNameInABacklogsError(t *testing.T) {
	b := openLargeConsole(t, new(atomic.Bool))
	require.Contains(t, b.readText("#backlogs"), `"injected"`)
	b.runScript("sessionStorage.clear()")
	b.sendCommand(http.MethodPost, "/refresh", object{}, nil)
	b.submitLogin("viewer", "secret")
	b.waitForText("#backlogs", "1,200 changes")
	require.NotContains(t, b.readText("body"), "injected")
}
