package features_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/test/harness"
)

// A fixture with an unfinished import includes the cluster that is its source.
const (
	importedBucketName    = "imported"
	importSourceDirectory = "source"
)

func (a *archive) connectImportedBucket() bucketClient {
	client := a.bucketClient
	client.url = strings.TrimSuffix(client.url, bucketName) + importedBucketName
	return client
}

func (a *archive) listFixtureImportArguments(sourceURL string, source *archive) []string {
	return []string{"import", "start", importedBucketName, "--source-bucket", bucketName, "--url", sourceURL,
		"--access-key", source.AccessKey, "--secret-key-file", writeTemporaryFile(a.t, source.SecretKey)}
}

// beginImport completes one pass. With isMidPass, it then starts a second one that waits for its last body.
func (w *fixtureWriter) beginImport(isMidPass bool) {
	config := devcluster.Config{Directory: filepath.Join(w.getDirectory(), importSourceDirectory)}
	source := newSourceProxy(newArchive(w.t, harness.StartConfiguredCluster(w.t, config, 1, harness.SmallShape)))
	source.putVersion("clip/0", "null version below others")
	source.setVersioning("Enabled")
	source.requireSuccess("PUT", "?object-lock", enabledObjectLock)
	for index, size := range []int{0, 1000, 30 << 10, 100 << 10} {
		source.putVersion(fmt.Sprint("clip/", index/2), generateCompressibleBody(index, size), "X-Amz-Tagging: take=1")
	}
	source.requireSuccess("DELETE", "clip/1", "")
	source.putVersion("locked", "body", listAttributeHeaders()...)
	source.completeUpload(source.appendParts(source.createUpload("master"), "only part"))
	arguments := w.listFixtureImportArguments(source.proxyURL, source.archive)
	w.MustRunCLI(append(arguments, "--wait")...)
	w.manifest.ImportSourceURL = source.proxyURL
	for _, read := range w.connectImportedBucket().captureReads() {
		if isListing := read.Target == "" || read.Target[0] == '?'; !isListing || !isMidPass {
			w.manifest.ImportedReads = append(w.manifest.ImportedReads, read)
		}
	}
	source.putVersion("new/copied", "stored after the first pass")
	source.putVersion("new/withheld", "stored after the first pass")
	if isMidPass {
		var isBodyRequested atomic.Bool
		source.setInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
			isWithheld := strings.HasSuffix(request.URL.Path, "/withheld")
			if isWithheld {
				isBodyRequested.Store(true)
				<-request.Context().Done()
			}
			return isWithheld
		})
		w.MustRunCLI(arguments...)
		waitUntil(w.t, "the second pass waits for its last body", func() bool {
			return isBodyRequested.Load() && w.connectImportedBucket().sendRequest("HEAD", "new/copied", "").status == 200
		})
	}
	require.NoError(w.t, devcluster.KillNodes(source.Nodes...))
}

// finishImport continues the fixture's import, if it has one, and compares the result with the source.
func (f *openedFixture) finishImport() {
	if f.source == nil {
		return
	}
	client := f.connectImportedBucket()
	client.requireCapturedReads(f.manifest.ImportedReads)
	client.requireStatus(409, "PUT", "key", "body")
	f.setRate(0)
	var status importer.Status
	f.DecodeCLI(&status, "import", "status", importedBucketName, "--wait")
	for range 2 { // one pass copies what is new, and the next finds no change
		f.DecodeCLI(&status, append(f.listFixtureImportArguments(f.manifest.ImportSourceURL, f.source.archive), "--wait")...)
	}
	if f.manifest.FormatVersion < clustermap.FormatVersion5 {
		f.requireNoImportOptionsOfFormat5()
	}
	f.MustRunCLI("import", "finish", importedBucketName)
	versions := f.source.listVersions("", 1000)
	require.Equal(f.t, versions, client.listVersions("", 1000))
	for _, version := range versions {
		require.Equal(f.t, f.source.captureRead("GET", version.getTarget()), client.captureRead("GET", version.getTarget()))
	}
	client.putVersion("key", "body")
}

// requireNoImportOptionsOfFormat5 checks that the operator can still go back to the release of format version 4.
func (f *openedFixture) requireNoImportOptionsOfFormat5() {
	for _, flag := range []string{"--accept-plaintext", "--keys-file=" + writeTemporaryFile(f.t, "key"), "--keys-file=" + writeTemporaryFile(f.t, "")} {
		require.Contains(f.t, f.RunCLI("import", "start", importedBucketName, flag).Stderr, "needs cluster format version 5")
	}
	stored := f.servers[0].GetAgent().GetSettings()
	require.Nil(f.t, stored.GetBucket(clustermap.KeyListBucket))
	require.Equal(f.t, clustermap.OperationSupportUnknown, stored.GetBucket(importedBucketName).Import.ObjectAttributes)
}
