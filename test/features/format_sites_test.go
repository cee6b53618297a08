package features_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
	"github.com/poolstore/poolstore/test/harness"
)

// A fixture of two sites has the state that format version 5 has added. Both sites encrypt, so its bodies are few and small.
// The primary was killed with undelivered events and changes, and after its drives had every body and record.
const (
	sitesFixtureDirectory = "testdata/two-sites"
	replicaDirectory      = "replica"
	quotaBucketName       = "limited"
	pendingKey            = "pending"
	namedKey              = "studio"
)

func TestTwoSiteFormatFixtures(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(sitesFixtureDirectory, "*"+formatFixtureSuffix))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkSitesFixture(t, path, false) })
		t.Run(filepath.Base(path)+" without SSDs", func(t *testing.T) { checkSitesFixture(t, path, true) })
	}
}

func checkSitesFixture(t *testing.T, path string, hasLostSSDs bool) {
	directory, manifest := extractFixture(t, path)
	east := loadStoredCluster(t, directory, manifest)
	west := loadStoredCluster(t, filepath.Join(directory, replicaDirectory), formatManifest{FormatVersion: manifest.FormatVersion})
	east.otherSite.target, west.otherSite.target = west, east
	west.startStoredNodes()
	west.waitUntilReady()
	if hasLostSSDs {
		for _, stored := range east.Nodes {
			require.NoError(t, errors.Join(os.RemoveAll(stored.CatalogDirectory), os.Mkdir(stored.CatalogDirectory, 0o700)))
		}
	}
	east.startStoredNodes()
	if hasLostSSDs {
		waitUntil(t, "the voters have started", func() bool { return east.RunCLI("set", "restore", "1", "--dry-run").ExitCode == 0 })
		east.MustRunCLI("set", "restore", "1", "--yes")
	}
	east.waitUntilReady()
	east.requireManifestCommands()
	east.requireAccessRules()

	east.otherSite.isOpen.Store(true)
	west.otherSite.isOpen.Store(true)
	waitUntil(t, "the stored events are delivered", func() bool {
		changes := listChanges(east.receiver.ListMessages("/hook"))
		return slices.Contains(changes, "ObjectCreated:Put "+pendingKey) && slices.Contains(changes, "ObjectRemoved:Delete clip/0")
	})
	east.requireMirroredBy(west.archive)
	east.requireManifestReads()
	west.MustRunCLI("replication", "promote", bucketName)
	written := west.putVersion("key", "written at the replica")
	west.waitForReplica()
	east.requireBody(written, "written at the replica")
}

// requireAccessRules checks the settings of storeAccessRules.
func (f *openedFixture) requireAccessRules() {
	client := f.bucketClient
	client.credentials.AccessKeyID, client.credentials.SecretAccessKey = readerKey, f.manifest.ReaderSecret
	client.requireBody("locked", "body")
	client.requireStatus(http.StatusForbidden, "GET", pendingKey, "")
	for key, expectedStatus := range map[string]int{"master": http.StatusOK, "locked": http.StatusForbidden} {
		request, err := http.NewRequestWithContext(f.t.Context(), "GET", f.url+"/"+key, nil)
		require.NoError(f.t, err)
		require.Equal(f.t, expectedStatus, readResponse(http.DefaultClient.Do(request)).status, "anonymous GET of %s", key)
	}
	require.Contains(f.t, f.connectQuotaBucket().sendRequest("PUT", "key", generateBody(0, 2<<20)).body, "QuotaExceeded")
}

func (a *archive) connectQuotaBucket() bucketClient {
	client := a.bucketClient
	client.url = strings.TrimSuffix(client.url, bucketName) + quotaBucketName
	return client
}

func TestWriteTwoSiteFormatFixture(t *testing.T) {
	if *formatFixtureName == "" {
		t.Skip("run by `make format-fixture`")
	}
	directory := t.TempDir()
	startSite := func(config devcluster.Config) *archive {
		config.HasRootKey = true
		return newArchive(t, harness.StartConfiguredCluster(t, config, 1, harness.SmallShape))
	}
	w := &fixtureWriter{archive: startSite(devcluster.Config{Directory: directory, CatalogDirectory: filepath.Join(directory, ssdDirectory)})}
	west := startSite(devcluster.Config{Directory: filepath.Join(directory, replicaDirectory)})
	w.putVersion("clip/0", "null version from before replication")
	w.startReplication(west)
	receiver := w.addTargets("hook")
	w.storeEncryptedVersions(west)
	w.storeAccessRules()
	w.waitForReplica()
	w.waitForEmptyBacklogs()

	// These versions do not change again, so their replication status is final.
	for _, target := range slices.Concat(w.listTargets("master", 1000), w.listTargets("clip/1", 1000), w.listTargets("clip/0", 1000)[1:]) {
		w.manifest.Reads = append(w.manifest.Reads, w.captureRead("GET", target))
	}
	receiver.SetResponder("/hook", webhooktest.Refuse)
	require.NoError(t, devcluster.KillNodes(west.Nodes...))
	w.putVersion(pendingKey, "a version that the replica lacks")
	w.requireSuccess("DELETE", w.listTargets("clip/0", 1000)[0], "")
	w.requireSuccess("PUT", w.listTargets("locked", 1)[0]+"&tagging", formatTagging("2"))
	for _, query := range []string{"?versions", "?policy", "?encryption", "?notification", "?replication", "?ownershipControls"} {
		w.manifest.Reads = append(w.manifest.Reads, w.captureRead("GET", query))
	}
	w.captureCommands("key list --json", "role list --json", "site list --json")
	w.MustRunCLI("staging", "drain")
	require.NoError(t, devcluster.KillNodes(w.Nodes...))
	w.writeArchive(filepath.Join(sitesFixtureDirectory, *formatFixtureName+formatFixtureSuffix))
}

// storeEncryptedVersions uses the default key, and two generations of a named one.
func (w *fixtureWriter) storeEncryptedVersions(replica *archive) {
	w.putVersion("locked", "body", listAttributeHeaders()...)
	for _, site := range []*archive{w.archive, replica} {
		site.MustRunCLI("encryption", "create-key", namedKey)
	}
	w.requireSuccess("PUT", "?encryption", "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>aws:kms</SSEAlgorithm>"+
		"<KMSMasterKeyID>"+namedKey+"</KMSMasterKeyID></ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>")
	for index, size := range []int{0, 1000, 30 << 10, 150 << 10} {
		w.putVersion(fmt.Sprint("clip/", index/2), generateBody(index, size), "X-Amz-Tagging: take=1")
		if index == 2 {
			w.MustRunCLI("encryption", "rotate")
		}
	}
	w.requireSuccess("DELETE", "clip/1", "")
	w.completeUpload(w.appendParts(w.createUpload("master", "X-Amz-Checksum-Algorithm: SHA256"), "only part"))
}

// storeAccessRules lets readerKey read only "locked", and everyone read "master".
func (w *fixtureWriter) storeAccessRules() {
	formatPolicy := func(principal, key string) string {
		return fmt.Sprintf(`{"Version":"2012-10-17","Statement":[{"Effect":"Allow",%s"Action":"s3:GetObject","Resource":"arn:aws:s3:::%s/%s"}]}`,
			principal, bucketName, key)
	}
	policyPath := writeTemporaryFile(w.t, formatPolicy("", "locked"))
	w.manifest.ReaderSecret = w.CreateKey(readerKey, "--policy", policyPath)
	w.MustRunCLI("role", "create", "editor", "--policy", policyPath)
	w.MustRunCLI("bucket", "public-access", "allow", bucketName)
	w.requireSuccess("PUT", "?policy", formatPolicy(`"Principal":"*",`, "master"))
	w.connectQuotaBucket().requireSuccess("PUT", "", "")
	w.MustRunCLI("bucket", "quota", "set", quotaBucketName, "1MiB")
}
