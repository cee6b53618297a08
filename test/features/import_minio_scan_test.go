//go:build clients

package features_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// scanDrives returns the flags that name one manifest for each half of drives, as from two hosts.
func (a *importTarget) scanDrives(drives []string) (flags []string) {
	for hostDrives := range slices.Chunk(drives, (len(drives)+1)/2) {
		path := filepath.Join(a.t.TempDir(), "manifest")
		a.MustRunCLI(append([]string{"import", "scan-minio", "--bucket", bucketName, "--output", path}, hostDrives...)...)
		flags = append(flags, "--manifest", path)
	}
	return flags
}

// findKeyDirectories returns the directory of key on each drive of its erasure set.
func findKeyDirectories(t *testing.T, drives []string, key string) (directories []string) {
	for _, drive := range drives {
		if _, err := os.Stat(filepath.Join(drive, bucketName, key, "xl.meta")); err == nil {
			directories = append(directories, filepath.Join(drive, bucketName, key))
		}
	}
	require.Len(t, directories, 4)
	return directories
}

// leaveRemainsOfFaults leaves a key on one drive, a newest version on one drive, and a key with one damaged file.
func (c bucketClient) leaveRemainsOfFaults(drives []string) {
	c.putVersion("p/dangling", "never acknowledged")
	for _, directory := range findKeyDirectories(c.t, drives, "p/dangling")[1:] {
		require.NoError(c.t, os.RemoveAll(directory))
	}
	c.putVersion("p/minority", "acknowledged")
	earlierFiles := map[string][]byte{}
	for _, directory := range findKeyDirectories(c.t, drives, "p/minority")[1:] {
		content, err := os.ReadFile(filepath.Join(directory, "xl.meta"))
		require.NoError(c.t, err)
		earlierFiles[filepath.Join(directory, "xl.meta")] = content
	}
	c.putVersion("p/minority", "never acknowledged")
	c.putVersion("p/damaged", "acknowledged")
	earlierFiles[filepath.Join(findKeyDirectories(c.t, drives, "p/damaged")[0], "xl.meta")] = []byte("damaged")
	for path, content := range earlierFiles {
		require.NoError(c.t, os.WriteFile(path, content, 0o600))
	}
}

func TestImportOfKeysThatMinIOHides(t *testing.T) {
	for _, setCount := range []int{1, 2} {
		t.Run(fmt.Sprint(setCount, " sets"), func(t *testing.T) { testImportOfHiddenKeys(t, setCount) })
	}
}

func testImportOfHiddenKeys(t *testing.T, setCount int) {
	endpoint, source, drives := startMinIO(t, 4*setCount)
	parent := source.putVersion("p", "parent")
	for index := range 200 { // 40 keys, whose versions and markers are milliseconds apart
		if key := fmt.Sprintf("p/%d/take", index/5); index%7 == 3 {
			source.requireSuccess("DELETE", key, "")
		} else {
			source.putVersion(key, generateBody(index, 20<<10), "X-Amz-Tagging: take=1")
		}
	}
	source.putVersion("p/directory/", "")
	source.putVersion("p/locked", "body", listAttributeHeaders()...)
	source.uploadNumberedParts("p/parts", []int{1, 3, 5})
	source.requireSuccess("DELETE", "p/lone-marker", "")
	source.leaveRemainsOfFaults(drives)
	listedCount := len(source.describeStore())
	a := startImportTarget(t, endpoint, source.credentials)
	a.runPass()
	a.runPass()
	a.requireRefusal("had no manifest", "import", "finish", bucketName)

	// A manifest from before the last writes serves for a pass, during a move and with a node killed.
	outdated := a.scanDrives(drives)
	source.putVersion("p/0/take", "after the scan")
	source.putVersion("listed", "after the scan")
	a.beginDrain(1 << 10)
	a.MustRunCLI(a.listStartArguments(outdated...)...)
	victim := a.Nodes[1]
	a.waitUntilStoppable(victim)
	require.NoError(t, victim.Kill())
	require.True(t, new(a.getImport()).IsActive() || a.getImport().Pass == 0, "the kill came after the pass")
	a.setRate(0)
	a.MustRunCLI("import", "status", bucketName, "--wait")
	a.runPass(outdated...)
	a.requireRefusal("older than the last write", "import", "finish", bucketName)
	require.NoError(t, a.StartNodes(t.Context(), victim))
	a.finishDrain()

	source.putVersion("p/last/take", "only the last scan finds it")
	a.runPass(a.scanDrives(drives)...)
	a.finishImport()

	// Without the parent, MinIO lists every key.
	source.requireSuccess("DELETE", parent, "")
	a.requireSuccess("DELETE", parent, "")
	expected := source.describeStore()
	t.Logf("MinIO listed %d of %d versions", listedCount, len(expected))
	require.Less(t, listedCount, len(expected)*3/4)
	require.Contains(t, strings.Join(expected, "\n"), "X-Amz-Object-Lock-Mode:[COMPLIANCE]")
	requireSameReads(t, expected, a.describeStore())
	var body string
	for number := range 3 {
		body += a.requireSuccess("GET", fmt.Sprint("p/parts?partNumber=", number+1), "").body
	}
	require.Equal(t, source.requireSuccess("GET", "p/parts", "").body, body)
}
