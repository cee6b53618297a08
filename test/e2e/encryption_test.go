package e2e

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/wait/waittest"
	"github.com/poolstore/poolstore/test/harness"
)

func listFilesWithText(t *testing.T, directory, text string) (names []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(text)) {
			names = append(names, entry.Name())
		}
		return err
	}))
	return names
}

func TestOperatorReplacesTheRootKeyOfALocalCluster(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{Directory: t.TempDir(), CatalogDirectory: t.TempDir(), HasAuditLogs: true, HasRootKey: true}
	cluster := harness.StartConfiguredCluster(t, config, 1, harness.SmallShape)
	const body = "plaintext of a master"
	client, bucket, key := cluster.ConnectS3(cluster.Nodes[0]), new("masters"), new("master")
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, 1, cluster.RunCLI("encryption", "create-key", "a name").ExitCode)
	for range 2 {
		cluster.MustRunCLI("encryption", "create-key", "studio")
	}
	_, err = client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: bucket, Key: key, Body: strings.NewReader(body), ServerSideEncryption: "aws:kms", SSEKMSKeyId: new("studio"),
	})
	require.NoError(t, err)
	getStatus := func() (status admin.EncryptionStatus) {
		cluster.DecodeCLI(&status, "encryption", "status")
		return status
	}
	first := getStatus()
	require.Equal(t, []admin.PoolEncryption{{Name: "pool-1", EncryptedVersions: 1, EncryptedBytes: int64(len(body))}}, first.Pools)
	restartNodes := func() {
		require.NoError(t, cluster.Down())
		require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	}

	rootKey := encryption.GenerateRootKey()
	require.NoError(t, os.Rename(cluster.GetRootKeyPath(), cluster.GetPreviousRootKeyPath()))
	require.NoError(t, os.WriteFile(cluster.GetRootKeyPath(), []byte(rootKey+"\r\n"), 0o600))
	checkKey := func() harness.Result {
		return cluster.RunCLI("encryption", "status", "--only-root-key-file", cluster.GetRootKeyPath())
	}
	require.Contains(t, checkKey().Stderr, "is still needed", "no node has read the new key")
	restartNodes()
	require.Equal(t, 1, checkKey().ExitCode)
	const released = "No other root key is needed"
	harness.WaitUntil(t, time.Minute, "a node reports its new root key", func() error {
		if len(getStatus().NodesWithUnusedKey) == 0 {
			return errors.New("no node has an unused key")
		}
		return nil
	})
	require.NotContains(t, cluster.MustRunCLI("encryption", "status"), released, "the operator would remove the only key in use")
	cluster.MustRunCLI("encryption", "rotate")
	harness.WaitUntil(t, 2*time.Minute, "the previous root key is not needed", func() error {
		if output := cluster.MustRunCLI("encryption", "status"); !strings.Contains(output, released) {
			return errors.New(output)
		}
		return nil
	})
	require.Zero(t, checkKey().ExitCode)
	require.NoError(t, os.Remove(cluster.GetPreviousRootKeyPath()))
	restartNodes()
	require.Contains(t, cluster.MustRunCLI("encryption", "status"), released)
	require.NotEqual(t, first.RootKeyID, getStatus().RootKeyID)
	require.Regexp(t, `studio +[0-9a-f]{16} +2 `, cluster.MustRunCLI("encryption", "status"))
	object, err := cluster.ConnectS3(cluster.Nodes[1]).GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	actual, err := io.ReadAll(object.Body)
	require.NoError(t, err)
	require.Equal(t, body, string(actual))

	require.NoError(t, cluster.Down())
	for text, expectedFiles := range map[string][]string{body: nil, cluster.SecretKey: {"cluster.json"}, rootKey: {"root.key"}} {
		require.Equal(t, expectedFiles, append(listFilesWithText(t, config.Directory, text), listFilesWithText(t, config.CatalogDirectory, text)...))
	}
}

func TestServerRefusesAnUnusableRootKey(t *testing.T) {
	t.Parallel()
	directory, rootKey := t.TempDir(), encryption.GenerateRootKey()
	drive := filepath.Join(directory, "drive")
	require.NoError(t, os.Mkdir(drive, 0o700))
	for name, content := range map[string]string{"secret": rootKey, "passphrase": "correct horse", "empty": "", "drive/key": encryption.GenerateRootKey()} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	for flag, cause := range map[string]string{
		"--encryption-key-file=secret": "differ from the cluster secret", "--encryption-key-file=passphrase": "openssl rand -hex 32",
		"--encryption-key-file=empty": "is empty", "--encryption-key-file=absent": "no such file", "--encryption-key-file=drive/key": "whoever gets that drive",
		"--previous-encryption-key-file=secret": "needs --encryption-key-file",
	} {
		result := harness.RunCLI(t, nil, "server", "--name=node", "--listen=127.0.0.1:25998", "--peer-listen=127.0.0.1:25999", "--drives", drive,
			"--cluster-secret-file", filepath.Join(directory, "secret"), strings.Replace(flag, "=", "="+directory+"/", 1))
		require.Equal(t, 2, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, cause)
	}
}

func TestOperatorAbandonsALostRootKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), HasRootKey: true}, 1, harness.SmallShape)
	require.Contains(t, cluster.RunCLI("encryption", "abandon-root-key", "--yes").Stderr, "no root key is missing")
	require.NoError(t, cluster.Down())
	require.NoError(t, os.WriteFile(cluster.GetRootKeyPath(), []byte(encryption.GenerateRootKey()), 0o600))
	require.NoError(t, cluster.LaunchNodes(t.Context(), cluster.Nodes))
	runUntilSuccess := func(arguments ...string) string { // A node that lacks the root key never becomes ready.
		var result harness.Result
		waittest.WaitUntil(t, 2*time.Minute, 200*time.Millisecond, "the command succeeds", func() error {
			result = cluster.RunCLI(arguments...)
			return waittest.Check(result.ExitCode == 0, result.Stderr)
		})
		return result.Stdout
	}
	require.Contains(t, runUntilSuccess("encryption", "abandon-root-key", "--dry-run"), "access key "+cluster.AccessKey)
	require.Contains(t, runUntilSuccess("encryption", "abandon-root-key", "--yes"), "cluster create-key")
	require.Equal(t, 1, cluster.RunCLI("encryption", "status").ExitCode)
}
