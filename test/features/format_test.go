package features_test

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
	"github.com/poolstore/poolstore/test/harness"
)

// A format fixture is the directory of a local cluster whose nodes were killed, and a manifest.
const (
	formatFixtureDirectory = "testdata"
	formatFixtureSuffix    = ".tar.zst"
	manifestName           = "manifest.json"

	readerKey        = "reader"
	revokedKey       = "revoked"
	openPartBody     = "part of an open upload"
	deletedTieredKey = "cold/deleted" // also its body
)

// formatManifest is what the build that wrote a fixture answered.
type formatManifest struct {
	FormatVersion               clustermap.FormatVersion // zero before version 5
	Reads                       []capturedRead
	Commands                    map[string]string // the output of each command line
	ReaderSecret, RevokedSecret string
	OpenUpload                  string
	OpenPartETags               []string
	RemoteObjects               map[string][]byte
	LiveWrites                  []liveWrite
	ImportSourceURL             string // empty if the fixture has no import
	ImportedReads               []capturedRead
}

// openedFixture runs its nodes in this process. Their drives are real directories, but their
// network and tier are in memory and their import is redirected, because the ports in the stored cluster map may be taken.
type openedFixture struct {
	*archive
	manifest  formatManifest
	network   *rpctest.Network
	remote    *tiertest.Store
	servers   []*node.Node
	source    *openedFixture // of the unfinished import, or nil
	receiver  *webhooktest.Receiver
	otherSite siteTransport
}

// siteTransport is the link to the other site of a fixture. It is opened once both sites have their endpoints.
type siteTransport struct {
	target *openedFixture
	isOpen atomic.Bool
}

// RoundTrip implements http.RoundTripper.
func (s *siteTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !s.isOpen.Load() {
		return nil, errors.New("the link to the other site is closed")
	}
	return s.target.RoundTrip(request)
}

func TestFormatFixtures(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(formatFixtureDirectory, "*"+formatFixtureSuffix))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFormatFixture(t, openFormatFixture(t, path)) })
	}
}

func checkFormatFixture(t *testing.T, f *openedFixture) {
	f.requireEveryKindOfRecord()
	f.remote.IsDown.Store(false)
	f.requireManifestReads()
	f.requireManifestCommands()
	client := f.bucketClient
	client.credentials.AccessKeyID, client.credentials.SecretAccessKey = readerKey, f.manifest.ReaderSecret
	client.requireBody("locked", "body")
	client.requireStatus(403, "PUT", "key", "")
	client.credentials.AccessKeyID, client.credentials.SecretAccessKey = revokedKey, f.manifest.RevokedSecret
	client.requireStatus(403, "GET", "locked", "")
	require.Equal(t, control.RunStopped, f.getRunStatus().State)

	f.run = f.requireOperation(f.ConnectAdmin().StartRebalance(t.Context()))
	require.Positive(t, f.finishRun().MovedVersions)
	f.requireUsageOfListing()
	f.finishImport()
	f.requireManifestReads()
	f.beginDrain(0)
	require.True(t, f.finishRun().SafeToPowerOff)
	for _, retired := range f.GetPoolNodes(oldPool) {
		f.network.Crash(retired.Address)
	}
	f.requireManifestReads()

	f.requireStatus(403, "DELETE", f.listTargets("locked", 1)[0], "")
	f.completeUpload(&upload{f.manifest.OpenUpload, f.manifest.OpenPartETags})
	f.requireBody("open", openPartBody)
	waitUntil(t, "the pending remote delete is done", func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(f.remote.GetObjects())), func(body []byte) bool { return string(body) == deletedTieredKey })
	})
}

func extractFixture(t *testing.T, path string) (directory string, manifest formatManifest) {
	directory = t.TempDir()
	extractArchive(t, path, directory)
	encoded, err := os.ReadFile(filepath.Join(directory, manifestName))
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &manifest)))
	return directory, manifest
}

func openFormatFixture(t *testing.T, path string) *openedFixture {
	directory, manifest := extractFixture(t, path)
	f := loadStoredCluster(t, directory, manifest)
	if manifest.ImportSourceURL != "" {
		f.source = loadStoredCluster(t, filepath.Join(directory, importSourceDirectory), formatManifest{FormatVersion: manifest.FormatVersion})
		f.source.startStoredNodes()
		f.source.waitUntilReady()
	}
	f.startStoredNodes()
	f.waitUntilReady()
	return f
}

// RoundTrip sends a request to the fixture's first node, whatever its URL says.
func (f *openedFixture) RoundTrip(request *http.Request) (*http.Response, error) {
	redirected := request.Clone(request.Context())
	redirected.Host, redirected.URL.Host = request.URL.Host, f.Nodes[0].Endpoint
	return http.DefaultClient.Transport.RoundTrip(redirected)
}

func loadStoredCluster(t *testing.T, directory string, manifest formatManifest) *openedFixture {
	cluster, err := devcluster.Load(devcluster.Config{Directory: directory})
	require.NoError(t, err)
	f := &openedFixture{
		archive:  &archive{Cluster: harness.WrapCluster(t, cluster), t: t},
		manifest: manifest, network: rpctest.NewNetwork(1), remote: tiertest.NewStore(), receiver: &webhooktest.Receiver{},
	}
	f.remote.SetObjects(f.manifest.RemoteObjects)
	f.remote.IsDown.Store(true)
	for _, stored := range cluster.Nodes {
		if stored.CatalogDirectory != "" {
			stored.CatalogDirectory = filepath.Join(directory, ssdDirectory, stored.Name)
		}
	}
	return f
}

func (f *openedFixture) startStoredNodes() {
	for _, stored := range f.Nodes {
		f.startNode(stored)
	}
	f.bucketClient = f.connectNode(len(f.Nodes) - 1)
}

// waitUntilReady also checks that opening has raised the format version no further than this build requires.
func (f *openedFixture) waitUntilReady() {
	for _, server := range f.servers {
		waitUntil(f.t, "the node is ready", func() bool { return server.CheckReadiness(f.t.Context()) == nil })
	}
	require.Equal(f.t, max(f.manifest.FormatVersion, clustermap.OldestActiveFormatVersion), f.servers[0].GetAgent().GetMap().FormatVersion)
}

// startNode replaces stored.Endpoint with a free port.
func (f *openedFixture) startNode(stored *devcluster.Node) {
	log, err := os.Create(stored.LogPath)
	require.NoError(f.t, err)
	filesystem, err := drive.NewOSFS(stored.Drives[0])
	require.NoError(f.t, err)
	config := node.Config{
		Name: stored.Name, Network: f.network.NewHost(stored.Address), Drives: []node.DriveConfig{{Path: stored.Drives[0], FS: filesystem}},
		Region: "us-east-1", TierTransport: f.remote, Logger: slog.New(slog.NewTextHandler(log, nil)),
		WebhookTransport: f.receiver, SiteTransport: &f.otherSite,
	}
	secret, err := os.ReadFile(f.GetSecretPath())
	require.NoError(f.t, err)
	config.Secret = strings.TrimSpace(string(secret))
	if text, err := os.ReadFile(f.GetRootKeyPath()); !errors.Is(err, os.ErrNotExist) {
		key, parseErr := encryption.ParseRootKey(strings.TrimSpace(string(text)))
		require.NoError(f.t, errors.Join(err, parseErr))
		config.RootKeys = &encryption.RootKeys{Current: key}
	}
	if stored.CatalogDirectory != "" {
		config.CatalogFS, err = drive.NewOSFS(stored.CatalogDirectory)
		require.NoError(f.t, err)
	}
	if f.source != nil {
		config.ImportTransport = f.source
	}
	server, err := node.Start(config)
	require.NoError(f.t, err)
	endpoint := httptest.NewServer(server)
	f.t.Cleanup(func() {
		endpoint.Close()
		assert.NoError(f.t, errors.Join(server.Close(), log.Close()))
	})
	stored.Endpoint, f.servers = endpoint.Listener.Addr().String(), append(f.servers, server)
}

func (f *openedFixture) requireManifestReads() {
	f.t.Helper()
	f.requireCapturedReads(f.manifest.Reads)
}

func (f *openedFixture) requireManifestCommands() {
	for command, expected := range f.manifest.Commands {
		require.JSONEq(f.t, expected, f.MustRunCLI(strings.Fields(command)...))
	}
}

// requireCapturedReads allows additional response headers.
func (c bucketClient) requireCapturedReads(reads []capturedRead) {
	c.t.Helper()
	for _, expected := range reads {
		actual := c.captureRead(expected.Method, expected.Target, expected.Headers...)
		maps.DeleteFunc(actual.ReplyHeader, func(name string, _ []string) bool { return expected.ReplyHeader[name] == nil })
		require.Equal(c.t, expected, actual)
	}
}

// requireEveryKindOfRecord keeps a fixture from silently losing its coverage. The tier must be down.
func (f *openedFixture) requireEveryKindOfRecord() {
	kinds := map[record.Kind]bool{}
	var hasTombstone, hasRevisionWithoutBody bool
	for _, server := range f.servers {
		for _, id := range server.GetAgent().GetMap().ListLiveSets() {
			if set := server.GetServices().CatalogServer.GetSet(id); set != nil {
				require.NoError(f.t, set.ScanRecords(catalogtest.GetAllSlots(), nil, func(key record.Key, value record.Value) bool {
					kinds[key.Kind()], hasTombstone = true, hasTombstone || value.IsTombstone()
					hasRevisionWithoutBody = hasRevisionWithoutBody || value.NeedsBody() && !value.HasLocation()
					return true
				}))
			}
		}
	}
	expectedCount := int(record.KindRestore)
	if f.source != nil {
		expectedCount++ // the index of imported version IDs
	}
	require.Len(f.t, kinds, expectedCount)
	require.True(f.t, hasTombstone && hasRevisionWithoutBody, "the stopped run has left no changed version on its source")
}

func extractArchive(t *testing.T, path, directory string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { assert.NoError(t, file.Close()) }()
	decompressor, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decompressor.Close()
	for files := tar.NewReader(decompressor); ; {
		header, err := files.Next()
		if err == io.EOF {
			return
		}
		require.NoError(t, err)
		if target := filepath.Join(directory, header.Name); header.Typeflag == tar.TypeDir {
			require.NoError(t, os.MkdirAll(target, 0o700))
		} else {
			content, err := io.ReadAll(files)
			require.NoError(t, errors.Join(err, os.WriteFile(target, content, 0o600)))
		}
	}
}
