//go:build clients

package clients

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// client is one S3 client bound to one bucket. A method that fails ends the test.
type client interface {
	createVersionedBucket()
	// uploadTree makes the objects under prefix equal to directory, and skips unchanged files.
	uploadTree(directory, prefix string)
	downloadTree(prefix, directory string)
	copyObject(sourceKey, targetKey string)
	// readVersions returns the bodies of a key's versions, newest first.
	readVersions(key string) []string
	presignDownload(key string) string
}

const (
	treePrefix  = "tree/"
	historyName = "history/file.txt"
	unusualName = "a b+c/ü=&%41 (1)~!@.txt"
	largeName   = "master.mov"
	// largeBytes exceeds the multipart thresholds of the aws CLI, boto3 and mc.
	largeBytes = 17 << 20
)

// workload is one client's local tree, which changes in every round.
type workload struct {
	t          *testing.T
	client     client
	httpClient *http.Client
	directory  string
	history    []string
}

func newWorkload(t *testing.T, client client, httpClient *http.Client) *workload {
	directory := t.TempDir()
	large := make([]byte, largeBytes)
	_, err := rand.NewChaCha8([32]byte{}).Read(large)
	require.NoError(t, err)
	writeFile(t, directory, largeName, large)
	writeFile(t, directory, unusualName, large[:100_000])
	writeFile(t, directory, "empty", nil)
	client.createVersionedBucket()
	return &workload{t: t, client: client, httpClient: httpClient, directory: directory}
}

func (w *workload) runRound() {
	t, round := w.t, len(w.history)
	w.history = slices.Insert(w.history, 0, "version"+strings.Repeat("+", round))
	writeFile(t, w.directory, historyName, []byte(w.history[0]))
	require.NoError(t, os.RemoveAll(filepath.Join(w.directory, "copies")))
	w.client.uploadTree(w.directory, treePrefix)

	expected := readTree(t, w.directory)
	sourceName, copyName := unusualName, fmt.Sprintf("copies/%d", round)
	if round < 4 {
		sourceName = largeName
	}
	w.client.copyObject(treePrefix+sourceName, treePrefix+copyName)
	expected[copyName] = expected[sourceName]

	outputDirectory := t.TempDir()
	w.client.downloadTree(treePrefix, outputDirectory)
	actual := readTree(t, outputDirectory)
	require.NoError(t, os.RemoveAll(outputDirectory))
	require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual)))
	require.True(t, maps.EqualFunc(expected, actual, bytes.Equal), "a downloaded file differs")

	require.Equal(t, w.history, w.client.readVersions(treePrefix+historyName))

	response, err := w.httpClient.Get(w.client.presignDownload(treePrefix + unusualName))
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.True(t, bytes.Equal(expected[unusualName], body), "presigned download: %.300q", body)
}

func writeFile(t *testing.T, directory, name string, content []byte) {
	path := filepath.Join(directory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func readTree(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = os.ReadFile(filepath.Join(directory, name))
		}
		return err
	}))
	return files
}
