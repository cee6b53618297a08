package features_test

import (
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/importer/sourcetest"
)

// While its replication target is down, MinIO omits a deleted version from its listings, and answers for it as for a marker.
func testPendingDeletes(e *emulatedImport) {
	e.putBody("undeleted", "master")
	e.putBody("reverted", "first cut")
	pendingIDs := map[string]string{
		"undeleted": e.PutVersion(sourcetest.Version{Key: "undeleted", IsMarker: true}), "reverted": e.putBody("reverted", "second cut"),
	}
	for range 10 { // A pass deletes only a small share of a bucket.
		e.putBody("other", "body")
	}
	e.runPass()
	e.PutVersion(sourcetest.Version{Key: "skewed", ModTime: time.Unix(20, 0)}) // These times make a pass ask for the current version.
	e.PutVersion(sourcetest.Version{Key: "skewed", ModTime: time.Unix(10, 0)})
	pendingIDs["skewed"] = e.putBody("skewed", "never imported")
	e.deletePending(pendingIDs)
	e.finishImport()
}

// The pending delete hides the current version, which no listing shows either.
func testPendingDeleteOfHiddenKey(e *emulatedImport) {
	e.putBody("parent/child", "imported")
	e.runPass()
	e.putBody("parent", "hides its children")
	e.putBody("parent/child", "unknown")
	e.deletePending(map[string]string{"parent/child": e.putBody("parent/child", "deleted")})
	require.Regexp(e.t, "parent/child .*waits for the source's own replication", e.runCommand(1, "compare"))
}

// deletePending takes the ID of the latest version of each key.
func (e *emulatedImport) deletePending(pendingIDs map[string]string) {
	for key, id := range pendingIDs {
		e.DeleteVersion(key, id)
	}
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		_, key, _ := strings.Cut(request.URL.Path[1:], "/")
		id := request.URL.Query().Get("versionId")
		if pendingIDs[key] == "" || id != "" && id != pendingIDs[key] {
			return false
		}
		if key == "reverted" && id != "" && request.Method == http.MethodGet {
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			return true
		}
		writer.Header().Set("X-Minio-Replication-Delete-Status", "FAILED")
		writer.Header().Set("X-Amz-Delete-Marker", "true")
		writer.Header().Set("X-Amz-Version-Id", pendingIDs[key])
		if id == "" {
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		} else {
			http.Error(writer, "<Error><Code>MethodNotAllowed</Code></Error>", http.StatusMethodNotAllowed)
		}
		return true
	})
}

// putSkewedMarker writes a marker between two versions. Its time agrees with a page that lists it last.
func (e *emulatedImport) putSkewedMarker() {
	e.putBody("key", "older")
	e.PutVersion(sourcetest.Version{Key: "key", IsMarker: true, ModTime: time.Unix(10, 0)})
	e.putBody("key", "latest")
}

func testSkewedMarkerOfGroupedPage(e *emulatedImport) {
	e.putSkewedMarker()
	e.finishUnorderedImport("key")
}

func testSkewedMarkerThatIsAlwaysListedLast(e *emulatedImport) {
	e.putSkewedMarker()
	e.requireRefusedFinish("key .*unordered")
}

func testGroupedPageWithoutSingleEntries(e *emulatedImport) {
	e.putSkewedMarker()
	e.editResponses(func(query url.Values) {
		if query.Get("max-keys") == "1" && query.Get("prefix") == "key" {
			query.Set("max-keys", "1000")
		}
	}, func(body string) string { return body })
	e.requireRefusedFinish("key .*unordered")
}

// addVersionHeaders makes a proxy add the headers that getHeaders returns to each response for a key.
func (e *emulatedImport) addVersionHeaders(getHeaders func(*http.Request) map[string]string) {
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		for name, value := range getHeaders(request) {
			writer.Header().Set(name, value)
		}
		return false
	})
}

// MinIO leaves the checksum of a multipart object on its single-part copy.
func testCompositeChecksumWithoutParts(e *emulatedImport) {
	e.putBody("copy", "body")
	e.addVersionHeaders(func(*http.Request) map[string]string { return map[string]string{"X-Amz-Checksum-Crc32": "AAAAAA==-2"} })
	e.requireRefusedFinish("copy .*unchecked .*composite checksum")
	e.runCommand(0, "finish", "--accept-unchecked")
}

func testHeadersOfProxy(e *emulatedImport) {
	for _, key := range []string{"fixed", "relative", "own"} {
		e.putBody(key, "body")
	}
	addOwnHeader := func(request *http.Request) map[string]string {
		if strings.HasSuffix(request.URL.Path, "/own") && !request.URL.Query().Has("tagging") {
			return map[string]string{"Cache-Control": "private"}
		}
		return nil
	}
	e.addVersionHeaders(func(request *http.Request) map[string]string {
		switch now := time.Now().UTC(); {
		case strings.HasSuffix(request.URL.Path, "/fixed"):
			return map[string]string{"Cache-Control": "public"}
		case strings.HasSuffix(request.URL.Path, "/relative") && !request.URL.Query().Has("tagging"):
			return map[string]string{"Cache-Control": "max-age=3600", "Date": now.Format(http.TimeFormat), "Expires": now.Add(time.Hour).Format(http.TimeFormat)}
		}
		return addOwnHeader(request)
	})
	e.requireRefusedFinish(`(?s)Unchecked:? +2\n.*fixed .*proxy.*cache-control.*relative .*proxy.*expires`)
	e.addVersionHeaders(addOwnHeader)
	e.finishImport()
	require.Empty(e.t, e.requireSuccess("HEAD", "relative", "").header.Get("Expires"))
}

func testNonASCIIMetadata(e *emulatedImport) {
	e.PutVersion(sourcetest.Version{Key: "key", Body: "body", Metadata: "Été"})
	e.finishImport()
	require.Equal(e.t, "=?UTF-8?B?w4l0w6k=?=", e.requireSuccess("HEAD", "key", "").header.Get("X-Amz-Meta-Note"))
}
