package features_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/importer/sourcetest"
)

// emulatedImport is the import of one emulated store into its own bucket of a shared cluster.
type emulatedImport struct {
	*sourcetest.Store
	bucketClient
	target      *importTarget
	bucket      string
	sourceURL   string
	finishFlags []string
}

func serveStore(t *testing.T, store *sourcetest.Store) string {
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	return server.URL
}

// runCommand returns the output of `import COMMAND BUCKET`.
func (e *emulatedImport) runCommand(expectedExitCode int, command string, flags ...string) string {
	e.t.Helper()
	arguments := []string{"import", command, e.bucket}
	if command == "start" || command == "compare" {
		arguments = append(append(arguments, e.target.sourceFlags...), "--url", e.sourceURL)
	}
	result := e.target.RunCLI(append(arguments, flags...)...)
	require.Equal(e.t, expectedExitCode, result.ExitCode, result.Stdout+result.Stderr)
	return result.Stdout + result.Stderr
}

func (e *emulatedImport) runPass(flags ...string) {
	e.t.Helper()
	e.runCommand(0, "start", append(flags, "--wait")...)
}

func (e *emulatedImport) requireSameVersions() {
	e.t.Helper()
	var expected []string
	for _, version := range e.ListVersions() {
		expected = append(expected, version.Key+"?versionId="+version.ID)
	}
	require.Equal(e.t, expected, e.listTargets("", 1000))
}

// finishImport requires that one pass makes the bucket equal to the store.
func (e *emulatedImport) finishImport(flags ...string) {
	e.t.Helper()
	e.runPass(flags...)
	e.requireSameVersions()
	e.runPass()
	e.runCommand(0, "finish", e.finishFlags...)
}

func (e *emulatedImport) putBody(key, body string) string {
	return e.PutVersion(sourcetest.Version{Key: key, Body: body})
}

func TestImportFromStoresThatDifferFromAWS(t *testing.T) {
	t.Parallel()
	target := startImportTarget(t, "", aws.Credentials{AccessKeyID: "access", SecretAccessKey: "secret"})
	minIO := sourcetest.Behavior{HidesChildren: true, Server: "MinIO"}
	for bucket, test := range map[string]struct {
		behavior sourcetest.Behavior
		run      func(*emulatedImport)
	}{
		"opaque-markers":    {sourcetest.Behavior{HasOpaqueMarkers: true, MaxPageVersions: 20}, testRandomKeys},
		"listing-caches":    {sourcetest.Behavior{HasOpaqueMarkers: true, HasListingCaches: true, MaxPageVersions: 20}, testRandomKeys},
		"unencoded-markers": {sourcetest.Behavior{HasUnencodedMarkers: true, MaxPageVersions: 20}, testRandomKeys},
		"invalid-metadata":  {sourcetest.Behavior{HasInvalidMetadata: true}, testRandomKeys},
		"null-last":         {sourcetest.Behavior{ListsNullVersionsLast: true}, testLatestNullVersion},
		"markers-last":      {sourcetest.Behavior{ListsMarkersLast: true, MaxPageVersions: 2}, testLatestMarker},
		"hidden-changes":    {sourcetest.Behavior{HidesChildren: true}, testChangesOfHiddenKeys},
		"named-versions":    {sourcetest.Behavior{HidesChildren: true}, testNamedVersions},
		"other-source":      {run: testOtherSource},
		"emptied-source":    {run: testEmptiedSource},
		"decompression":     {run: testDecompressedBody},
		"tags":              {run: testTagsWithoutHeader},
		"denied-parts":      {run: testDeniedParts},
		"pending-deletes":   {run: testPendingDeletes},
		"pending-hidden":    {sourcetest.Behavior{HidesChildren: true}, testPendingDeleteOfHiddenKey},
		"grouped-skew":      {sourcetest.Behavior{GroupsMarkers: "last"}, testSkewedMarkerOfGroupedPage},
		"trailing-skew":     {sourcetest.Behavior{ListsMarkersLast: true}, testSkewedMarkerThatIsAlwaysListedLast},
		"grouped-refusal":   {sourcetest.Behavior{GroupsMarkers: "last"}, testGroupedPageWithoutSingleEntries},
		"partless-checksum": {run: testCompositeChecksumWithoutParts},
		"proxy-headers":     {run: testHeadersOfProxy},
		"non-ascii":         {run: testNonASCIIMetadata},
		"missing-metadata":  {run: testMissingMetadata},
		"directory-order": {
			sourcetest.Behavior{FillsPagesByDirectory: true, Server: "SeaweedFS", MaxPageVersions: 200}, testRandomKeys,
		},
		"skipped-keys":  {sourcetest.Behavior{FillsPagesByDirectory: true, MaxPageVersions: 20}, testSkippedKeys},
		"compare":       {run: testCompareAfterFinish},
		"checkpoint":    {sourcetest.Behavior{MaxPageVersions: 20}, testResumedComparison},
		"emptied-later": {run: testSourceEmptiedDuringPass},
		"session-token": {run: testSessionToken},
		"late-write":    {run: testWriteAfterLastPass},
		"denied-tags":   {sourcetest.Behavior{ListsMetadataWithoutTags: true}, testDeniedTags},
		"unlisted-tags": {sourcetest.Behavior{ListsMetadataWithoutTags: true}, testTagsWithoutHeader},
		"own-bucket":    {run: testSourceAddressLeadsToOwnBucket},
		"denied-list":   {sourcetest.Behavior{FillsPagesByDirectory: true, MaxPageVersions: 20}, testDeniedObjectListing},
		"older-marker":  {sourcetest.Behavior{ListsMarkersLast: true}, testNoncurrentMarker},
		"older-null":    {sourcetest.Behavior{ListsNullVersionsLast: true, Server: "SeaweedFS"}, testNoncurrentNullVersion},
		"skewed-clocks": {run: testSkewedClocks},
		"skewed-marker": {sourcetest.Behavior{ListsNullVersionsLast: true, Server: "SeaweedFS"}, testSkewedClocks},
		"proxied-null":  {sourcetest.Behavior{ListsNullVersionsLast: true}, testNoncurrentNullVersionOfUnknownStore},
		"late-branches": {sourcetest.Behavior{HasOpaqueMarkers: true, HasListingCaches: true, MaxPageVersions: 5}, testEmptiedBranches},
		"many-steps":    {sourcetest.Behavior{MaxPageVersions: 5}, testDeletionLimitOfConcurrentSteps},

		"grouped-last":      {sourcetest.Behavior{GroupsMarkers: "last", MaxPageVersions: 20}, testGroupedMarkers},
		"grouped-first":     {sourcetest.Behavior{GroupsMarkers: "first", MaxPageVersions: 20}, testGroupedMarkers},
		"grouped-unproven":  {sourcetest.Behavior{GroupsMarkers: "first", MaxPageVersions: 4}, testGroupedMarkersOfUnprovenOrder},
		"encrypted-version": {run: testEncryptedVersion},
		"uncopied-settings": {run: testUncopiedSettings},
		"long-retention":    {run: testLongDefaultRetention},
		"changed-metadata":  {run: testChangedMetadata},
		"other-row":         {run: testRowOfAnotherVersion},
		"proxied-markers":   {sourcetest.Behavior{FillsPagesByDirectory: true, MaxPageVersions: 20}, testSkippedMarkerOfUnknownStore},
		"skipped-prefixes":  {sourcetest.Behavior{FillsPagesByDirectory: true, MaxPageVersions: 20}, testSkippedKeysWithPrefixListings},
		"always-hidden":     {minIO, testKeyThatNoListingShows},
		"accepted-unlisted": {sourcetest.Behavior{ListsMetadataWithoutTags: true}, testAcceptedUnlistedKeys},
		"outdated-manifest": {minIO, testOutdatedManifest},
		"write-during-scan": {minIO, testWriteDuringScan},
		"dangling-versions": {minIO, testDanglingVersions},
		"stale-drives":      {minIO, testDrivesThatDisagreeWithTheSource},
		"rows-oldest-first": {sourcetest.Behavior{HidesChildren: true}, testRowsOldestFirst},
		"large-keys-file":   {sourcetest.Behavior{HidesChildren: true}, testLargeKeysFile},
		"empty-etag":        {run: testEmptyVersionListedWithoutETag},
		"refused-prefix":    {sourcetest.Behavior{MaxPageVersions: 20}, testRefusedPrefix},
		"ignored-id-marker": {run: testIgnoredVersionIDMarker},
		"small-pages":       {sourcetest.Behavior{MaxPageVersions: 20}, testIgnoredVersionIDMarker},
		"omitted-version":   {run: testVersionThatTheListingOmits},
		"stale-versions":    {run: testStaleVersionListing},
		"tokenless-objects": {sourcetest.Behavior{MaxPageVersions: 20}, testObjectListingWithoutToken},
		"other-documents":   {run: testOtherSettingsDocuments},
		"changed-settings":  {run: testSettingsChangedAfterLastPass},
		"unrevealed-order":  {sourcetest.Behavior{ListsMarkersLast: true, ListsNullVersionsLast: true}, testOrderThatNoListingReveals},
	} {
		t.Run(bucket, func(t *testing.T) {
			store := sourcetest.NewStore(test.behavior)
			client := bucketClient{t, strings.TrimSuffix(target.url, bucketName) + bucket, target.credentials}
			e := &emulatedImport{Store: store, bucketClient: client, target: target, bucket: bucket, sourceURL: serveStore(t, store)}
			if test.behavior.HasListingCaches || test.behavior.ListsMetadataWithoutTags { // either reveals MinIO behind a proxy
				e.finishFlags = []string{"--accept-unlisted-keys"}
			}
			test.run(e)
		})
	}
}

func testRandomKeys(e *emulatedImport) {
	e.PutRandomVersions(1, 600)
	survey := e.runCommand(0, "start", "--dry-run")
	require.Contains(e.t, survey, "600 versions")
	require.Contains(e.t, survey, "a HEAD of each version")
	e.finishImport()
}

func testLatestNullVersion(e *emulatedImport) {
	e.putBody("key", "older")
	e.PutVersion(sourcetest.Version{Key: "key", ID: "null", Body: "newer"})
	e.finishImport()
	e.requireBody("key", "newer")
}

func testLatestMarker(e *emulatedImport) {
	for range 2 {
		e.putBody("key", "body")
		e.PutVersion(sourcetest.Version{Key: "key", IsMarker: true})
	}
	e.finishUnorderedImport("key")
	e.requireStatus(404, "GET", "key", "")
}

func testChangesOfHiddenKeys(e *emulatedImport) {
	e.putBody("p/overwritten", "older")
	e.putBody("p/deleted", "body")
	replacedID := e.putBody("p/replaced", "older")
	e.runPass()
	e.putBody("p", "parent")
	e.runPass()
	e.runPass()
	e.putBody("p/overwritten", "newer")
	require.Contains(e.t, e.runCommand(1, "finish"), "p/overwritten")
	e.PutVersion(sourcetest.Version{Key: "p/deleted", IsMarker: true})
	e.DeleteVersion("p/replaced", replacedID)
	e.putBody("p/replaced", "newer")
	e.finishImport()
}

func testNamedVersions(e *emulatedImport) {
	oldestID, olderID := e.putBody("p/a", "oldest"), e.putBody("p/a", "older")
	e.putBody("p/a", "latest")
	e.putBody("p", "parent")
	e.runCommand(1, "start", "--wait", "--keys-file", writeTemporaryFile(e.t, "p/a\np/absent\np/a,absent-id\n"))
	report := e.runCommand(0, "report")
	require.Contains(e.t, report, "p/absent")
	require.Contains(e.t, report, "absent-id")
	e.runPass("--keys-file", writeTemporaryFile(e.t, "p/a,"+oldestID))
	e.requireBody("p/a", "latest")
	e.finishImport("--keys-file", writeTemporaryFile(e.t, "p/a,"+olderID))
}

func testOtherSource(e *emulatedImport) {
	e.putBody("key", "body")
	e.runPass()
	otherURL := serveStore(e.t, sourcetest.NewStore(sourcetest.Behavior{}))
	require.Contains(e.t, e.runCommand(1, "start", "--url", otherURL), "--force")
	require.Contains(e.t, e.runCommand(0, "start", "--url", otherURL, "--dry-run", "--json"), `"extra_versions": 1`)
	require.Contains(e.t, e.runCommand(1, "start", "--url", strings.TrimSuffix(e.url, e.bucket), "--access-key",
		e.target.AccessKey, "--secret-key-file", writeTemporaryFile(e.t, e.target.SecretKey)), "--force")
	e.sourceURL = serveStore(e.t, e.Store)
	e.finishImport("--force", "--yes")
}

func testEmptiedSource(e *emulatedImport) {
	e.PutRandomVersions(2, 50)
	e.runPass()
	for _, version := range e.ListVersions()[10:] {
		e.DeleteVersion(version.Key, version.ID)
	}
	require.Contains(e.t, e.runCommand(1, "start"), "--force")
	require.Contains(e.t, e.runCommand(0, "start", "--dry-run"), "40 to delete")
	require.Contains(e.t, e.runCommand(1, "start", "--force"), "--yes is required")
	require.Len(e.t, e.listTargets("", 1000), 50)
	e.finishImport("--force", "--yes")
}

func testDecompressedBody(e *emulatedImport) {
	e.PutVersion(sourcetest.Version{Key: "compressed", Body: "stored bytes", ETag: "opaque"})
	decompressUnless := func(acceptedEncoding string) {
		e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
			header := request.Header
			if header.Get("X-Amz-Checksum-Mode") == "" || header.Get("Accept-Encoding") == acceptedEncoding {
				return false
			}
			writer.Header().Set("ETag", `"opaque"`)
			_, _ = fmt.Fprint(writer, strings.Repeat("decompressed", 500)) // too long for a Content-Length
			return true
		})
	}
	decompressUnless("no such encoding")
	e.runCommand(1, "start", "--wait")
	require.Empty(e.t, e.listTargets("", 1000))
	decompressUnless("gzip")
	e.runPass()
	e.requireBody("compressed", "stored bytes")
	e.runPass()
	require.Regexp(e.t, "(?s)compressed.*--accept-unchecked", e.runCommand(1, "finish"))
	e.runCommand(0, "finish", "--accept-unchecked")
}

func testTagsWithoutHeader(e *emulatedImport) {
	e.PutVersion(sourcetest.Version{Key: "key", Tag: "kept"})
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Method == http.MethodGet {
			writer.Header().Set("X-Amz-Tagging-Count", "1")
		}
		return false
	})
	e.finishImport()
	require.Contains(e.t, e.requireSuccess("GET", "key?tagging", "").body, "kept")
}

func testDeniedParts(e *emulatedImport) {
	first, second := md5.Sum([]byte("aaaa")), md5.Sum([]byte("bbbb"))
	etag := fmt.Sprintf("%x-2", md5.Sum(append(first[:], second[:]...)))
	e.PutVersion(sourcetest.Version{Key: "key", Body: "aaaabbbb", ETag: etag})
	answerPartsWith := func(status int) {
		e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
			number, err := strconv.Atoi(request.URL.Query().Get("partNumber"))
			if err == nil {
				writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/8", 4*number-4, 4*number-1))
				writer.WriteHeader(status)
			}
			return err == nil
		})
	}
	answerPartsWith(http.StatusForbidden)
	e.runCommand(1, "start", "--wait")
	answerPartsWith(http.StatusNotImplemented)
	e.runPass()
	answerPartsWith(http.StatusPartialContent)
	e.finishImport()
	require.Equal(e.t, "bbbb", e.requireSuccess("GET", "key?partNumber=2", "").body)
}

func testMissingMetadata(e *emulatedImport) {
	e.putBody("key", "body")
	e.SetInterceptor(func(writer http.ResponseWriter, _ *http.Request) bool {
		writer.Header().Set("X-Amz-Missing-Meta", "1")
		return false
	})
	e.runPass()
	e.runPass()
	require.Contains(e.t, e.runCommand(1, "finish"), "x-amz-missing-meta")
}

func testWriteAfterLastPass(e *emulatedImport) {
	deletedID := e.putBody("deleted-key", "body")
	e.runPass()
	e.runPass()
	e.putBody("added-key", "body")
	e.DeleteVersion("deleted-key", deletedID)
	require.Regexp(e.t, "(?s)added-key.*deleted-key", e.runCommand(1, "finish", "--accept-unchecked"))
	e.requireStatus(409, "PUT", "key", "body")
	e.finishImport()
}

// The store skips keys at its own markers, and does not say which product it is.
func testSkippedKeys(e *emulatedImport) {
	// Without listings by prefix, only ListObjectsV2 can reveal the key.
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Query().Has("prefix") && request.URL.Query().Has("delimiter") &&
			writeS3Error(writer, http.StatusNotImplemented, "NotImplemented")
	})
	e.putSkippedKey()
	e.runPass()
	e.runPass()
	require.Contains(e.t, e.runCommand(1, "finish"), "film-2019/skipped")
}

func testSkippedKeysWithPrefixListings(e *emulatedImport) {
	e.putSkippedKey()
	e.finishImport()
	e.requireBody("film-2019/skipped", "body")
}

// putSkippedKey stores a key, and enough others that the pages of a listing omit it.
func (e *emulatedImport) putSkippedKey() {
	e.putBody("film-2019/skipped", "body")
	for index := range 60 {
		e.putBody(fmt.Sprint("film/", index), "body")
	}
}

func testCompareAfterFinish(e *emulatedImport) {
	e.putBody("key", "body")
	e.putBody("retagged", "body")
	e.finishImport()
	e.putVersion("key", "written after the import")
	require.Contains(e.t, e.runCommand(0, "compare"), "1 written since")
	addedID := e.putBody("added", "body")
	e.requireSuccess("PUT", "retagged?tagging", formatTagging("2"))
	require.Regexp(e.t, "(?s)1 missing, 0 extra, 1 different.*added +"+addedID+".*retagged.*2 differences",
		e.runCommand(1, "compare"))
	require.Len(e.t, e.listTargets("", 1000), 3)
	require.Contains(e.t, e.target.RunCLI("import", "compare", e.bucket).Stderr, "give --url")
}

func testResumedComparison(e *emulatedImport) {
	e.PutRandomVersions(3, 300)
	e.runPass()
	e.runPass()
	path := filepath.Join(e.t.TempDir(), "checkpoint")
	var firstPageCount atomic.Int64
	var isRepaired atomic.Bool
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		query := request.URL.Query()
		if query.Has("encoding-type") && !query.Has("prefix") && !query.Has("key-marker") && !query.Has("continuation-token") &&
			query.Get("max-keys") != "1" { // which only asks whether the store is MinIO
			firstPageCount.Add(1)
			time.Sleep(2100 * time.Millisecond) // so that the first request ends after this page
		}
		_, err := os.Stat(path)
		isFailing := err == nil && !isRepaired.Load() && query.Has("continuation-token")
		if isFailing {
			_, _ = fmt.Fprintf(writer, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%s"+
				"</NextContinuationToken></ListBucketResult>", query.Get("continuation-token"))
		}
		return isFailing
	})
	require.Contains(e.t, e.runCommand(1, "finish", "--checkpoint-file", path), "does not advance")
	isRepaired.Store(true)
	firstPageCount.Store(0)
	require.Contains(e.t, e.runCommand(0, "finish", "--checkpoint-file", path), "300 imported versions")
	require.Zero(e.t, firstPageCount.Load())
	require.NoFileExists(e.t, path)
}

func testSourceEmptiedDuringPass(e *emulatedImport) {
	e.PutRandomVersions(4, 60)
	e.runPass()
	var isCompared atomic.Bool
	e.SetInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
		// The comparison at the start has smaller pages than the pass that follows it.
		if pageSize := request.URL.Query().Get("max-keys"); pageSize == "997" {
			isCompared.Store(true)
		} else if pageSize == "1000" && isCompared.Load() {
			for _, version := range e.ListVersions() {
				e.DeleteVersion(version.Key, version.ID)
			}
		}
		return false
	})
	e.runCommand(1, "start", "--wait")
	require.Contains(e.t, e.runCommand(0, "report"), "--force")
	require.Contains(e.t, e.runCommand(1, "start"), "stopped deleting after 20 versions")
	require.Len(e.t, e.listTargets("", 1000), 40)
}

func testSessionToken(e *emulatedImport) {
	e.putBody("key", "body")
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		isSigned := strings.Contains(request.Header.Get("Authorization"), "x-amz-security-token")
		return (!isSigned || request.Header.Get("X-Amz-Security-Token") != "token") &&
			writeS3Error(writer, 403, "InvalidAccessKeyId")
	})
	e.runCommand(1, "start")
	for range 2 {
		e.runPass("--session-token-file", writeTemporaryFile(e.t, "token\r\n"))
	}
	e.runCommand(0, "finish")
	e.requireSameVersions()
}

// MinIO's listing omits the tags of each key for which a policy denies GetObjectTagging.
func testDeniedTags(e *emulatedImport) {
	e.putBody("allowed", "body")
	e.PutVersion(sourcetest.Version{Key: "restricted", Tag: "kept"})
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Query().Has("tagging") && strings.HasSuffix(request.URL.Path, "/restricted") &&
			writeS3Error(writer, 403, "AccessDenied")
	})
	e.runPass()
	e.runPass()
	require.Regexp(e.t, "restricted.*AccessDenied", e.runCommand(1, "finish", e.finishFlags...))
}

// At a cutover, the source's host name or load balancer is switched to this cluster.
func testSourceAddressLeadsToOwnBucket(e *emulatedImport) {
	flags := []string{"--access-key", e.target.AccessKey, "--secret-key-file", writeTemporaryFile(e.t, e.target.SecretKey)}
	e.putBody("key", "body")
	e.runPass(flags...)
	e.runPass(flags...)
	e.putBody("newest", "body")
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: e.target.Nodes[0].Endpoint})
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		proxy.ServeHTTP(writer, request)
		return true
	})
	require.Contains(e.t, e.runCommand(1, "finish"), "itself")
	require.Contains(e.t, e.runCommand(1, "compare", flags...), "itself")
	require.Contains(e.t, e.runCommand(1, "start", append(flags, "--force", "--yes")...), "itself")
	e.SetInterceptor(nil)
	e.finishImport()
}

func testDeniedObjectListing(e *emulatedImport) {
	testSkippedKeys(e)
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Query().Has("list-type") && writeS3Error(writer, 403, "AccessDenied")
	})
	require.Regexp(e.t, "ListObjectsV2.*AccessDenied", e.runCommand(1, "finish"))
}

// The oldest version is a marker, from a node whose clock was ahead.
func testSkewedClocks(e *emulatedImport) {
	for key, markerTime := range map[string]int64{"before-latest": 25, "after-latest": 35} {
		e.PutVersion(sourcetest.Version{Key: key, IsMarker: true, ModTime: time.Unix(markerTime, 0)})
		e.PutVersion(sourcetest.Version{Key: key, Body: "older", ModTime: time.Unix(20, 0)})
		e.PutVersion(sourcetest.Version{Key: key, Body: "latest", ModTime: time.Unix(30, 0)})
	}
	e.putBody("deleted", "body")
	e.PutVersion(sourcetest.Version{Key: "deleted", IsMarker: true})
	e.finishUnorderedImport("before-latest")
}

func testNoncurrentNullVersionOfUnknownStore(e *emulatedImport) {
	e.putBody("other", "older")
	e.PutVersion(sourcetest.Version{Key: "other", ID: "null"}) // current and listed last, which reveals the store's order
	testNoncurrentNullVersion(e)
}

func testNoncurrentMarker(e *emulatedImport) {
	e.putBody("other", "deleted")
	e.PutVersion(sourcetest.Version{Key: "other", IsMarker: true}) // current and listed last, which reveals the store's order
	e.putBody("key", "deleted")
	e.PutVersion(sourcetest.Version{Key: "key", IsMarker: true})
	e.putBody("key", "latest")
	e.finishUnorderedImport("key")
}

func testNoncurrentNullVersion(e *emulatedImport) {
	e.putBody("key", "oldest")
	e.PutVersion(sourcetest.Version{Key: "key", ID: "null", Body: "older"})
	e.putBody("key", "latest")
	e.finishUnorderedImport("key")
}

func testDeletionLimitOfConcurrentSteps(e *emulatedImport) {
	for index := range 600 {
		e.putBody(fmt.Sprintf("%c/%d", 'a'+index%10, index), "body")
	}
	e.runPass()
	deleteVersions := sync.OnceFunc(func() {
		for _, version := range e.ListVersions() {
			e.DeleteVersion(version.Key, version.ID)
		}
	})
	e.SetInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
		if query := request.URL.Query(); query.Has("tagging") && query.Has("versionId") && !strings.Contains(request.URL.Path, "/a/") {
			deleteVersions() // the pass has divided the bucket
		} else if query.Has("versionId") && len(query) == 1 {
			time.Sleep(200 * time.Millisecond) // so that the deleting steps overlap
		}
		return false
	})
	result := e.target.RunCLI("import", "start", e.bucket, "--wait")
	require.Len(e.t, e.listTargets("", 1000), 400, "a third is deleted")
	require.Equal(e.t, 1, result.ExitCode)
	require.Contains(e.t, e.runCommand(1, "start"), "stopped deleting")
}

// The comparison at the start of the pass times out before it reaches the deleted keys.
func testEmptiedBranches(e *emulatedImport) {
	for index := range 300 {
		e.putBody(fmt.Sprintf("%c/%d", 'a'+index%3, index), "body")
	}
	e.runPass()
	for _, version := range e.ListVersions()[100:] {
		e.DeleteVersion(version.Key, version.ID)
	}
	delayFirstPage := sync.OnceFunc(func() { time.Sleep(5 * time.Second) })
	e.SetInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Query().Get("max-keys") == "997" {
			delayFirstPage()
		}
		return false
	})
	require.Contains(e.t, e.runCommand(1, "start"), "--force")
	require.Len(e.t, e.listTargets("", 1000), 300)
}
