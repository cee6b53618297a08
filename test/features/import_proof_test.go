package features_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/importer/sourcetest"
)

// editResponses passes each request and the store's response body through the given functions.
func (e *emulatedImport) editResponses(editQuery func(url.Values), editBody func(string) string) {
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.Header.Get("X-Inner") != "" || strings.Contains(request.URL.Path[1:], "/") {
			return false
		}
		query, recorder := request.URL.Query(), httptest.NewRecorder()
		editQuery(query)
		request.URL.RawQuery = query.Encode()
		request.Header.Set("X-Inner", "1")
		e.ServeHTTP(recorder, request)
		writer.WriteHeader(recorder.Code)
		_, _ = fmt.Fprint(writer, editBody(recorder.Body.String()))
		return true
	})
}

func (e *emulatedImport) replaceInResponses(pattern, replacement string) {
	compiled := regexp.MustCompile(pattern)
	e.editResponses(func(url.Values) {}, func(body string) string { return compiled.ReplaceAllString(body, replacement) })
}

// requireRefusedFinish runs passes until one changes nothing, and requires that the comparison then prints pattern.
func (e *emulatedImport) requireRefusedFinish(pattern string, flags ...string) {
	e.t.Helper()
	e.runPass()
	e.runPass()
	require.Regexp(e.t, pattern, e.runCommand(1, "finish", flags...))
}

// The store resumes each listing at the next key. With a small page limit, a pass and a comparison skip the same versions.
func testIgnoredVersionIDMarker(e *emulatedImport) {
	for index := range 1010 {
		e.putBody("key", fmt.Sprint(index))
	}
	e.editResponses(func(query url.Values) { query.Del("version-id-marker") }, func(body string) string { return body })
	e.requireRefusedFinish("key .*unverified", "--accept-unchecked")
}

func testVersionThatTheListingOmits(e *emulatedImport) {
	omittedID := e.putBody("key", "older")
	e.putBody("key", "latest")
	e.runPass()
	e.replaceInResponses("<Version><Key>key</Key><VersionId>"+omittedID+"<.*?</Version>", "")
	e.requireRefusedFinish("key +"+omittedID+" +unverified", "--accept-unchecked")
	e.finishImport("--keys-file", writeTemporaryFile(e.t, "key,"+omittedID))
}

// The version listing lacks the newest versions, and calls the ones before them the latest. ListObjectsV2 is current.
func testStaleVersionListing(e *emulatedImport) {
	e.putBody("overwritten", "same")
	e.PutVersion(sourcetest.Version{Key: "revived", IsMarker: true})
	newestIDs := e.putBody("overwritten", "same") + "|" + e.putBody("revived", "new")
	newest := regexp.MustCompile(`<Version><Key>\w+</Key><VersionId>(` + newestIDs + ")<.*?</Version>")
	e.editResponses(func(url.Values) {}, func(body string) string {
		return strings.ReplaceAll(newest.ReplaceAllString(body, ""), "<IsLatest>false", "<IsLatest>true")
	})
	e.requireRefusedFinish("(?s)overwritten +- +missing.*revived +- +missing")
}

// The store ignores list-type=2, so a truncated page has no NextContinuationToken.
func testObjectListingWithoutToken(e *emulatedImport) {
	e.PutRandomVersions(5, 100)
	e.replaceInResponses("NextContinuationToken", "NextMarker")
	e.requireRefusedFinish("no NextContinuationToken")
}

func testOtherSettingsDocuments(e *emulatedImport) {
	e.putBody("key", "body")
	for subresource, status := range map[string]int{"versioning": http.StatusOK, "object-lock": http.StatusNotFound} {
		e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
			if request.URL.Query().Has(subresource) {
				http.Error(writer, "<html><body>maintenance</body></html>", status)
			}
			return request.URL.Query().Has(subresource)
		})
		require.Contains(e.t, e.runCommand(1, "start"), "the source is not usable", subresource)
	}
}

func testSettingsChangedAfterLastPass(e *emulatedImport) {
	e.putBody("key", "body")
	e.runPass()
	e.runPass()
	e.replaceInResponses("<Status>Enabled", "<Status>Suspended")
	require.Contains(e.t, e.runCommand(1, "finish"), "versioning or Object Lock settings differ")
	e.finishImport()
}

// No current marker or null version is listed behind another version, so a pass keeps the listing's wrong order.
func testOrderThatNoListingReveals(e *emulatedImport) {
	tieTime := time.Unix(10, 0)
	for key, modTime := range map[string]time.Time{"timed": {}, "tied": tieTime} {
		e.PutVersion(sourcetest.Version{Key: key + "-marker", ModTime: modTime})
		e.PutVersion(sourcetest.Version{Key: key + "-marker", IsMarker: true, ModTime: modTime})
		e.putBody(key+"-marker", "latest")
		e.PutVersion(sourcetest.Version{Key: key + "-null", ModTime: modTime})
		e.PutVersion(sourcetest.Version{Key: key + "-null", ID: "null", ModTime: modTime})
		e.putBody(key+"-null", "latest")
	}
	e.PutVersion(sourcetest.Version{Key: "oldest-null", ID: "null"})
	e.putBody("oldest-null", "older")
	e.putBody("oldest-null", "latest")
	e.requireRefusedFinish(`(?s)Unordered:? +4\n.*tied-marker.*tied-null.*timed-marker.*timed-null.*--accept-unchecked`)
	e.runCommand(0, "finish", "--accept-unchecked")
}

// finishUnorderedImport is finishImport for a store whose listing and times disagree about key.
func (e *emulatedImport) finishUnorderedImport(key string) {
	e.t.Helper()
	e.requireRefusedFinish(key + " .*unordered")
	e.requireSameVersions()
	e.runCommand(0, "finish", "--accept-unchecked")
}

// The metadata changes in place, or a proxy has removed it from the first pass's answers.
func testChangedMetadata(e *emulatedImport) {
	version := sourcetest.Version{Key: "key", ID: "older", Body: "body", ModTime: time.Unix(10, 0)}
	e.PutVersion(version)
	e.runPass()
	e.runPass()
	version.Metadata = "graded"
	e.PutVersion(version)
	require.Regexp(e.t, "key +older +different", e.runCommand(1, "finish"))
	e.putBody("key", "latest")
	e.finishImport()
	require.Equal(e.t, "graded", e.requireSuccess("HEAD", "key?versionId=older", "").header.Get("X-Amz-Meta-Note"))
}

func testRowOfAnotherVersion(e *emulatedImport) {
	omittedID := e.putBody("key", "older")
	latestID := e.putBody("key", "latest")
	e.runPass()
	e.replaceInResponses("<Version><Key>key</Key><VersionId>"+omittedID+"<.*?</Version>", "")
	for _, row := range []string{"key", "key," + latestID} {
		e.runPass("--keys-file", writeTemporaryFile(e.t, row))
		e.requireRefusedFinish("key +" + omittedID + " +unverified")
	}
}

// A proxy has replaced the Server header of SeaweedFS. ListObjectsV2 does not show a key whose latest version is a marker.
func testSkippedMarkerOfUnknownStore(e *emulatedImport) {
	e.putBody("film-2019/skipped", "master")
	e.PutVersion(sourcetest.Version{Key: "film-2019/skipped", IsMarker: true})
	for index := range 60 {
		e.putBody(fmt.Sprint("film/", index), "body")
	}
	e.finishImport()
}

// SeaweedFS 4.18 lists an empty null version with an empty ETag.
func testEmptyVersionListedWithoutETag(e *emulatedImport) {
	e.PutVersion(sourcetest.Version{Key: "empty", ID: "null"})
	e.replaceInResponses("d41d8cd98f00b204e9800998ecf8427e", "")
	e.finishImport()
}

// A firewall in front of a store that lists in order refuses the prefixes with which pages are completed.
func testRefusedPrefix(e *emulatedImport) {
	for index := range 60 {
		e.putBody(fmt.Sprint("film1/", index), "body")
		e.putBody(fmt.Sprintf("film1%d/key", index), "body")
	}
	var refusalCount atomic.Int64
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		isRefused := strings.Contains(request.URL.Query().Get("prefix"), "\x01")
		if isRefused {
			refusalCount.Add(1)
		}
		return isRefused && writeS3Error(writer, http.StatusForbidden, "AccessDenied")
	})
	e.runCommand(0, "start", "--dry-run")
	e.finishImport()
	require.Positive(e.t, refusalCount.Load())
}

// putTiedHistory alternates versions and markers that all have one time, and ends with a marker if count is even.
func (e *emulatedImport) putTiedHistory(key string, count int) {
	for index := range count {
		e.PutVersion(sourcetest.Version{Key: key, IsMarker: index%2 == 1, ModTime: time.Unix(10, 0)})
	}
}

// Neither a page nor the times show the order of the tied keys, and the longest spans several pages.
func testGroupedMarkers(e *emulatedImport) {
	e.PutRandomVersions(6, 200)
	for _, count := range []int{2, 3, 4, 45} {
		e.putTiedHistory(fmt.Sprint("tied-", count), count)
	}
	e.finishImport()
}

// The store refuses the pages of one entry that would show the order.
func testGroupedMarkersOfUnprovenOrder(e *emulatedImport) {
	e.putTiedHistory("tied", 7)
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		query := request.URL.Query()
		return query.Get("max-keys") == "1" && query.Has("metadata") && query.Has("prefix") &&
			writeS3Error(writer, http.StatusBadRequest, "InvalidArgument")
	})
	e.requireRefusedFinish(`Unordered:? +3\n`)
}
