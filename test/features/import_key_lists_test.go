package features_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/keylist"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
)

// writeManifest returns a file with the store's versions on driveCount of the 4 drives of a set. The keys of extra sort after them.
func (e *emulatedImport) writeManifest(driveCount int, extra ...keylist.Entry) string {
	header := keylist.ManifestHeader{Bucket: e.bucket, StartTime: time.Now()}
	for set, index := []string{"a", "b", "c", "d"}, 0; index < driveCount; index++ {
		header.Drives = append(header.Drives, keylist.Drive{ID: set[index], SetDriveIDs: set, PoolSetIDs: set[:1]})
	}
	var entries []keylist.Entry
	for _, version := range e.ListVersions() {
		if len(entries) == 0 || entries[len(entries)-1].Key != version.Key {
			entries = append(entries, keylist.Entry{Key: version.Key})
		}
		last := &entries[len(entries)-1]
		last.Versions = append(last.Versions,
			keylist.Version{ID: version.ID, ModTime: version.ModTime, IsMarker: version.IsMarker, CopyCount: driveCount, Quorum: 3})
	}
	var file bytes.Buffer
	require.NoError(e.t, keylist.WriteManifest(&file, header, func(yield func(keylist.Entry, error) bool) {
		for _, entry := range slices.Concat(entries, extra) {
			yield(entry, nil)
		}
	}))
	return writeTemporaryFile(e.t, file.String())
}

func testKeyThatNoListingShows(e *emulatedImport) {
	e.putBody("parent", "body")
	e.putTiedHistory("parent/child", 5)
	e.requireRefusedFinish("had no manifest.*--accept-unlisted-keys")
	e.runPass("--manifest", e.writeManifest(2))
	e.requireRefusedFinish("covers 2 of the 4 drives")
	e.finishImport("--manifest", e.writeManifest(3))
	require.Equal(e.t, time.Unix(10, 0).UTC().Format(http.TimeFormat), e.requireSuccess("HEAD", "parent/child", "").header.Get("Last-Modified"))
}

func testAcceptedUnlistedKeys(e *emulatedImport) {
	e.putBody("key", "body")
	e.requireRefusedFinish("had no manifest")
	// A client of the admin API may send no comparison.
	_, err := e.target.ConnectAdmin().EndImport(e.t.Context(), control.KindImportFinish, e.bucket, importer.FinishOptions{})
	require.ErrorContains(e.t, err, "had no manifest")
	e.runCommand(0, "finish", "--accept-unlisted-keys")
}

func testOutdatedManifest(e *emulatedImport) {
	e.putBody("p", "parent")
	deletedID := e.putBody("p/deleted", "body")
	for _, change := range []struct {
		apply    func()
		expected string
	}{
		{func() { e.putBody("added", "body") }, "added .*unscanned +the source has it, and the manifest does not"},
		{func() { e.DeleteVersion("p/deleted", deletedID) }, "p/deleted .*unscanned +the manifest has it, and the source does not"},
	} {
		manifest := e.writeManifest(4)
		change.apply()
		e.runPass("--manifest", manifest)
		e.requireRefusedFinish("(?s)"+change.expected+".*older than the last write", "--accept-unchecked")
	}
	e.finishImport("--manifest", e.writeManifest(4))
}

// The scan of one host has seen a write that the scan of another was too early for.
func testWriteDuringScan(e *emulatedImport) {
	e.putBody("p", "parent")
	early := e.writeManifest(1)
	e.PutVersion(sourcetest.Version{Key: "p/late", ModTime: time.Now().Add(time.Millisecond)})
	content, err := os.ReadFile(e.writeManifest(4))
	require.NoError(e.t, err)
	late := writeTemporaryFile(e.t, regexp.MustCompile(`\{"path":"","deployment_id":"","id":"a".*?\},`).ReplaceAllString(string(content), ""))
	e.runPass("--manifest", early+","+late)
	e.requireRefusedFinish("p/late .*written after the scan had begun")
}

func testDanglingVersions(e *emulatedImport) {
	e.putBody("key", "body")
	free := []keylist.Version{{ID: "free", IsMarker: true, IsFree: true, CopyCount: 4, Quorum: 3}}
	minority := []keylist.Version{{ID: "failed-write", ModTime: time.Unix(10, 0), CopyCount: 1, Quorum: 3}}
	e.SetInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		return strings.Contains(request.URL.Path, "/z-") && writeS3Error(writer, http.StatusServiceUnavailable, "SlowDownRead")
	})
	e.runPass("--manifest", e.writeManifest(4, keylist.Entry{Key: "x-freed", Versions: free}, keylist.Entry{Key: "y-absent", Versions: minority},
		keylist.Entry{Key: "z-damaged", Versions: []keylist.Version{{}}}, keylist.Entry{Key: "z-unreadable", Versions: minority}))
	e.requireRefusedFinish("(?s)1 dangling.*y-absent +failed-write +dangling.*z-damaged +- +unchecked.*z-unreadable +failed-write +unchecked.*SlowDownRead")
	e.runCommand(0, "finish", "--accept-unchecked")
	e.requireSameVersions()
}

// The source's answers have another time, or another kind, than the scanned drives.
func testDrivesThatDisagreeWithTheSource(e *emulatedImport) {
	e.putBody("p", "parent")
	e.PutVersion(sourcetest.Version{Key: "p/other-time", ID: "master", ModTime: time.Unix(10, 0)})
	e.PutVersion(sourcetest.Version{Key: "p/other-kind", ID: "purged"})
	manifest := e.writeManifest(4)
	e.PutVersion(sourcetest.Version{Key: "p/other-time", ID: "master", ModTime: time.Unix(20, 0)})
	e.PutVersion(sourcetest.Version{Key: "p/other-kind", ID: "purged", IsMarker: true})
	e.runPass("--manifest", manifest)
	e.requireRefusedFinish("p/other-kind +purged +unchecked")
	header := e.requireSuccess("HEAD", "p/other-time?versionId=master", "").header
	require.Equal(e.t, time.Unix(20, 0).UTC().Format(http.TimeFormat), header.Get("Last-Modified"))
}

func testRowsOldestFirst(e *emulatedImport) {
	e.putBody("p", "parent")
	var timed, tied []string
	for index := range 4 {
		timed = append(timed, "p/timed,"+e.putBody("p/timed", fmt.Sprint(index)))
		tied = append(tied, "p/tied,"+e.PutVersion(sourcetest.Version{Key: "p/tied", ModTime: time.Unix(10, 0)}))
	}
	rows := slices.Concat(timed[:3], tied) // only the times show the first key's order, and only its current version the second's
	e.runCommand(1, "start", "--wait", "--keys-file", writeTemporaryFile(e.t, strings.Join(rows, "\n")))
	require.Regexp(e.t, "p/tied .*newest first\np/timed .*newest first", e.runCommand(0, "report"))
	e.runCommand(1, "finish", "--accept-unchecked")
	slices.Reverse(rows)
	e.finishImport("--keys-file", writeTemporaryFile(e.t, strings.Join(rows, "\n")))
}

// The file has several chunks, more keys than one step takes, and a key whose rows span two chunks.
func testLargeKeysFile(e *emulatedImport) {
	e.putBody("p", "parent")
	e.putBody("q", "listed")
	var rows []string
	for index := range 2100 {
		key := fmt.Sprintf("p/%s/%d", strings.Repeat("x", 300), index)
		rows = append(rows, key+","+e.putBody(key, "body"))
	}
	for index := range 300 {
		rows = append(rows, "p/history,"+e.PutVersion(sourcetest.Version{Key: "p/history", ID: fmt.Sprintf("%0500d", index)}))
	}
	slices.Reverse(rows)
	require.Contains(e.t, e.runCommand(2, "start", "--keys-file", writeTemporaryFile(e.t, "p/a;null")), `line 1 has the separator ";"`)
	e.requireStatus(http.StatusNotFound, "HEAD", "", "")
	e.finishImport("--keys-file", writeTemporaryFile(e.t, strings.Join(rows, "\r\n")))

	service := bucketClient{e.t, strings.TrimSuffix(e.url, "/"+e.bucket), e.credentials}
	require.NotContains(e.t, service.requireSuccess("GET", "", "").body, clustermap.KeyListBucket)
	service.requireStatus(http.StatusNotFound, "GET", clustermap.KeyListBucket, "")
}
