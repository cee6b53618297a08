//go:build clients

package clients

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/test/harness"
)

// runWithMount calls use with a new s3fs mount of bucket, which has nothing cached.
func runWithMount(t *testing.T, target endpoint, bucket string, use func(mountPoint string)) {
	require.FileExists(t, "/dev/fuse", "s3fs needs FUSE")
	mountPoint := t.TempDir()
	getDevice := func() uint64 {
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(mountPoint, &status))
		return status.Dev
	}
	localDevice := getDevice()
	command := exec.Command("s3fs", bucket, mountPoint, "-f", "-o", "use_path_request_style", "-o", "url="+target.url)
	command.Env = append(newCommandRunner(t, target).environment, "CURL_CA_BUNDLE="+target.certificatePath,
		"AWSACCESSKEYID="+target.accessKey, "AWSSECRETACCESSKEY="+target.secretKey)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	require.NoError(t, command.Start())
	defer func() {
		if !assert.NoError(t, exec.Command("fusermount", "-u", "-z", mountPoint).Run()) {
			_ = command.Process.Kill() // it may have exited
		}
		assert.NoError(t, command.Wait())
	}()
	harness.WaitUntil(t, time.Minute, "s3fs has mounted "+bucket, func() error {
		if getDevice() == localDevice {
			return errors.New("the mount point is a local directory")
		}
		return nil
	})
	use(mountPoint)
}

// checkS3FS makes the same changes in a new directory of bucket and in a local one, and compares them through another mount.
func checkS3FS(t *testing.T, target endpoint, bucket, directoryName string) {
	// s3fs uploads a file above 25 MiB in parts, and copies its unchanged ranges when it is modified.
	large := make([]byte, 27<<20)
	_, _ = rand.Read(large) // it never fails
	sourceDirectory, expectedDirectory := t.TempDir(), filepath.Join(t.TempDir(), directoryName)
	for name, content := range map[string][]byte{"large": large, "small": large[:5000], "empty": nil, unusualName: large[:100]} {
		writeFile(t, sourceDirectory, name, content)
	}
	script := newCommandRunner(t, target, "testdata/change_files.sh", sourceDirectory)
	script.runCommand(expectedDirectory)
	runWithMount(t, target, bucket, func(mountPoint string) { script.runCommand(filepath.Join(mountPoint, directoryName)) })

	runWithMount(t, target, bucket, func(mountPoint string) {
		differences := newCommandRunner(t, target, "rsync").runCommand("--archive", "--checksum", "--delete", "--omit-dir-times",
			"--omit-link-times", "--dry-run", "--itemize-changes", expectedDirectory, mountPoint)
		require.Empty(t, differences)
	})
	sdk := newGoSDK(t, target, bucket).(goSDK)
	for key := range sdk.listSizes(directoryName + "/") {
		if !strings.HasSuffix(key, "/") && key != "" && key != "link" {
			expected, err := os.ReadFile(filepath.Join(expectedDirectory, key))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, sdk.readObject(directoryName+"/"+key, nil)), "%s has another body", key)
		}
	}
}
