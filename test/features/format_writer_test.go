package features_test

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
	"github.com/poolstore/poolstore/test/harness"
)

var formatFixtureName = flag.String("format-fixture", "", "write the format fixture with this `name`")

const (
	catalogPattern = ssdDirectory + "/node-*/catalog-*"
	tablePattern   = catalogPattern + "/db/*.sst"
	journalPattern = ssdDirectory + "/node-*/staging-*/*"
)

// fixtureWriter fills a cluster of real processes with every kind of record and file.
type fixtureWriter struct {
	*archive
	manifest formatManifest
	remote   *tiertest.Store
	// While isTierReadOnly is set, other requests than GET get no answer, so their tasks stay queued.
	isTierReadOnly      atomic.Bool
	blockedRequestCount atomic.Int64
}

func TestWriteFormatFixture(t *testing.T) {
	if *formatFixtureName == "" {
		t.Skip("run by `make format-fixture`")
	}
	w := &fixtureWriter{archive: startArchiveWithSSDs(t), remote: tiertest.NewStore()}
	w.storeVersions()
	w.MustRunCLI("staging", "drain")
	w.storeSettings()
	w.storeTieredVersions()
	w.beginImport(false)
	w.flushCatalogs()
	w.stopRebalanceHalfWay()
	w.queueTieringTasks()
	w.putVersion("tail", "a body that is only in the journals")
	w.putVersion("tail-coded", generateCompressibleBody(2, 1<<20+1))

	w.manifest.Reads = w.captureReads()
	for _, query := range []string{"?versioning", "?object-lock", "?lifecycle", "?tagging", "?cors"} {
		w.manifest.Reads = append(w.manifest.Reads, w.captureRead("GET", query))
	}
	w.captureCommands("key list --json", "tier list --json")
	require.NoError(t, devcluster.KillNodes(w.Nodes...))
	for _, pattern := range []string{
		"node-*/drive-*/control/*", "node-*/drive-*/extents/*/shards/*/*", catalogPattern + "/log/*", tablePattern, journalPattern,
	} {
		require.NotEmpty(t, w.listFiles(pattern), pattern)
	}
	w.writeArchive(filepath.Join(formatFixtureDirectory, *formatFixtureName+formatFixtureSuffix))
}

func (w *fixtureWriter) captureCommands(commands ...string) {
	w.manifest.Commands = map[string]string{}
	for _, command := range commands {
		w.manifest.Commands[command] = w.MustRunCLI(strings.Fields(command)...)
	}
}

// generateCompressibleBody repeats with a period that divides no frame, cell or part size.
func generateCompressibleBody(seed, size int) string {
	const period = 251
	return strings.Repeat(generateBody(seed, period), size/period+1)[:size]
}

func (w *fixtureWriter) storeVersions() {
	w.putVersion("clip/0", "null version from before versioning")
	w.setVersioning("Enabled")
	w.putVersion("suspended", "version below a null marker")
	w.setVersioning("Suspended")
	w.requireSuccess("DELETE", "suspended", "")
	w.setVersioning("Enabled")
	w.requireSuccess("PUT", "?object-lock", enabledObjectLock)
	for index := range 48 {
		size := []int{0, 1000, 30 << 10, 100 << 10}[index%4]
		w.putVersion(fmt.Sprint("clip/", index/2), generateCompressibleBody(index, size), "X-Amz-Tagging: take=1")
	}
	w.requireSuccess("DELETE", "clip/1", "")
	w.putVersion("locked", "body", listAttributeHeaders()...)
	const streamedBytes = 8<<20 + 1 // passes through the gateway's temporary file
	master := w.createUpload("master", append(listAttributeHeaders(), "X-Amz-Checksum-Algorithm: SHA256")...)
	w.completeUpload(w.appendParts(master, generateCompressibleBody(1, streamedBytes), "last part"))
	open := w.appendParts(w.createUpload("open"), openPartBody)
	w.manifest.OpenUpload, w.manifest.OpenPartETags = open.target, open.etags
}

func (w *fixtureWriter) storeSettings() {
	w.manifest.ReaderSecret = w.CreateKey(readerKey, "--permission", "read", "--bucket", bucketName)
	w.manifest.RevokedSecret = w.CreateKey(revokedKey, "--permission", "admin")
	w.MustRunCLI("key", "revoke", revokedKey)
	w.requireSuccess("PUT", "?tagging", formatTagging("bucket"))
	w.requireSuccess("PUT", "?cors", "<CORSConfiguration><CORSRule><AllowedMethod>GET</AllowedMethod><AllowedOrigin>*</AllowedOrigin></CORSRule></CORSConfiguration>")
	w.MustRunCLI("scrub", "start")
}

func (w *fixtureWriter) storeTieredVersions() {
	proxy := &httputil.ReverseProxy{Rewrite: func(*httputil.ProxyRequest) {}, Transport: w.remote}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet && w.isTierReadOnly.Load() {
			w.blockedRequestCount.Add(1)
			<-w.t.Context().Done()
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	w.t.Cleanup(server.Close)
	config := tiertest.NewConfig(tierName)
	result := harness.RunCLI(w.t, append(w.GetCLIEnvironment(), "POOLSTORE_TIER_SECRET_KEY="+config.SecretKey),
		"tier", "add", tierName, "--url", server.URL, "--bucket", config.Bucket, "--access-key", config.AccessKey)
	require.Zero(w.t, result.ExitCode, result.Stderr)
	for _, key := range []string{"cold/tiered", "cold/restored", deletedTieredKey} {
		w.putVersion(key, key)
	}
	w.setLifecycleRule("cold/", transitionAll)
	w.waitForTransitions("cold/")
	w.restoreVersion(w.listTargets("cold/restored", 1)[0], 36500)
}

// flushCatalogs writes more than a log segment, which an idle replica then flushes to a table.
func (w *fixtureWriter) flushCatalogs() {
	const headerBytes, segmentBytes = 7 << 10, 8 << 20
	for range 2 * segmentBytes / headerBytes {
		w.requireSuccess("DELETE", w.putVersion("filler", "", "Cache-Control: "+strings.Repeat("x", headerBytes)), "")
	}
	waitUntil(w.t, "each replica has a table", func() bool { return len(w.listFiles(tablePattern)) >= len(w.Nodes) })
}

// stopRebalanceHalfWay leaves slots with sources, and revisions and tombstones at their owner.
func (w *fixtureWriter) stopRebalanceHalfWay() {
	w.addPool()
	w.setRate(64 << 10)
	w.run = w.requireOperation(w.ConnectAdmin().StartRebalance(w.t.Context()))
	waitUntil(w.t, "the walk has moved a version", func() bool { return w.getRunStatus().MovedVersions > 0 })
	w.requireOperation(w.ConnectAdmin().StopRebalance(w.t.Context()))
	status := w.getRunStatus()
	require.Less(w.t, status.MovedVersions, status.TotalVersions)
	w.changeClips()
}

// changeClips deletes or retags versions, most of which are still on a source.
func (w *fixtureWriter) changeClips() {
	for index, version := range w.listVersions("clip/", 1000) {
		switch {
		case version.XMLName.Local == "DeleteMarker" || version.ID == "null":
		case index%2 == 0:
			w.requireSuccess("DELETE", version.getTarget(), "")
		default:
			w.requireSuccess("PUT", version.getTarget()+"&tagging", formatTagging("2"))
		}
	}
}

// queueTieringTasks leaves a transition intent and a pending remote delete.
func (w *fixtureWriter) queueTieringTasks() {
	w.isTierReadOnly.Store(true)
	w.putVersion("intent", "body")
	w.setLifecycleRule("intent", transitionAll)
	waitUntil(w.t, "the transition has begun", func() bool { return w.blockedRequestCount.Load() > 0 })
	w.setLifecycleRule("cold/", transitionAll+"<Expiration><Days>36500</Days></Expiration>")
	w.requireSuccess("DELETE", w.listTargets(deletedTieredKey, 1)[0], "")
	w.manifest.RemoteObjects = w.remote.GetObjects()
}

func (w *fixtureWriter) getDirectory() string { return filepath.Dir(w.GetSecretPath()) }

func (w *fixtureWriter) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(w.getDirectory(), pattern))
	require.NoError(w.t, err)
	return paths
}

func (w *fixtureWriter) writeArchive(path string) {
	for _, logPath := range append(w.listFiles("*.log"), w.listFiles("*/*.log")...) {
		require.NoError(w.t, os.Truncate(logPath, 0))
	}
	w.manifest.FormatVersion = clustermap.NewestFormatVersion
	manifest, err := json.MarshalIndent(w.manifest, "", "  ")
	require.NoError(w.t, errors.Join(err, os.WriteFile(filepath.Join(w.getDirectory(), manifestName), manifest, 0o600)))
	file, err := os.Create(path)
	require.NoError(w.t, err)
	// The window spans several drives, so that replicas take the space of one.
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20))
	require.NoError(w.t, err)
	files := tar.NewWriter(compressor)
	require.NoError(w.t, errors.Join(files.AddFS(os.DirFS(w.getDirectory())), files.Close(), compressor.Close(), file.Close()))
}
