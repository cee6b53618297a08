//go:build clients

package clients

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// commandRunner runs a client program with an empty home directory, so that it uses its default settings.
type commandRunner struct {
	t           *testing.T
	program     []string
	environment []string
}

func newCommandRunner(t *testing.T, target endpoint, program ...string) commandRunner {
	runner := commandRunner{t, program, []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LC_ALL=C.UTF-8",
		"AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=us-east-1", "AWS_ENDPOINT_URL=" + target.url,
		"AWS_ACCESS_KEY_ID=" + target.accessKey, "AWS_SECRET_ACCESS_KEY=" + target.secretKey,
		"AWS_REGION=us-east-1", "S3_ENDPOINT_URL=" + target.url,
		"RCLONE_CONFIG_STORE_TYPE=s3", "RCLONE_CONFIG_STORE_PROVIDER=Other", "RCLONE_CONFIG_STORE_ENDPOINT=" + target.url,
		"RCLONE_CONFIG_STORE_ACCESS_KEY_ID=" + target.accessKey, "RCLONE_CONFIG_STORE_SECRET_ACCESS_KEY=" + target.secretKey,
	}}
	if path := target.certificatePath; path != "" {
		runner.environment = append(runner.environment, "SSL_CERT_FILE="+path, "REQUESTS_CA_BUNDLE="+path, "NODE_EXTRA_CA_CERTS="+path)
	}
	return runner
}

func (c commandRunner) runCommand(arguments ...string) string {
	c.t.Helper()
	output, stderr, err := c.tryCommand(arguments...)
	require.NoError(c.t, err, "%s %s\n%s\n%s", c.program, arguments, output, stderr)
	return output
}

func (c commandRunner) tryCommand(arguments ...string) (stdoutText, stderrText string, _ error) {
	command := exec.CommandContext(c.t.Context(), c.program[0], slices.Concat(c.program[1:], arguments)...)
	var stderr bytes.Buffer
	command.Env, command.Stderr = c.environment, &stderr
	output, err := command.Output()
	return strings.TrimSpace(string(output)), stderr.String(), err
}

type awsCLI struct {
	commandRunner
	bucket string
}

func newAWSCLI(t *testing.T, target endpoint, bucket string) client {
	return awsCLI{newCommandRunner(t, target, "aws"), bucket}
}

func (c awsCLI) formatURL(key string) string { return "s3://" + c.bucket + "/" + key }

func (c awsCLI) createVersionedBucket() {
	c.runCommand("s3", "mb", c.formatURL(""))
	c.runCommand("s3api", "put-bucket-versioning", "--bucket", c.bucket, "--versioning-configuration", "Status=Enabled")
}

func (c awsCLI) uploadTree(directory, prefix string) {
	c.runCommand("s3", "sync", "--delete", directory, c.formatURL(prefix))
}

func (c awsCLI) downloadTree(prefix, directory string) {
	c.runCommand("s3", "sync", c.formatURL(prefix), directory)
}

func (c awsCLI) copyObject(sourceKey, targetKey string) {
	c.runCommand("s3", "cp", c.formatURL(sourceKey), c.formatURL(targetKey))
}

func (c awsCLI) readVersions(key string) (bodies []string) {
	versionIDs := c.runCommand("s3api", "list-object-versions", "--bucket", c.bucket, "--prefix", key, "--query", "Versions[].VersionId", "--output", "text")
	path := filepath.Join(c.t.TempDir(), "version")
	for versionID := range strings.FieldsSeq(versionIDs) {
		c.runCommand("s3api", "get-object", "--bucket", c.bucket, "--key", key, "--version-id", versionID, path)
		body, err := os.ReadFile(path)
		require.NoError(c.t, err)
		bodies = append(bodies, string(body))
	}
	return bodies
}

func (c awsCLI) presignDownload(key string) string {
	return c.runCommand("s3", "presign", c.formatURL(key))
}

// scriptClient runs testdata/boto3_client.py or testdata/javascript/client.js, which have the same functions.
type scriptClient struct{ commandRunner }

func newBoto3Script(t *testing.T, target endpoint, bucket string) client {
	return scriptClient{newCommandRunner(t, target, "python3", "testdata/boto3_client.py", bucket)}
}

func newJavaScript(t *testing.T, target endpoint, sdkVersion, bucket string) scriptClient {
	require.DirExists(t, "testdata/javascript/node_modules", "run npm ci in test/clients/testdata/javascript")
	return scriptClient{newCommandRunner(t, target, "node", "testdata/javascript/client.js", sdkVersion, bucket)}
}

func (c scriptClient) createVersionedBucket() { c.runCommand("create_versioned_bucket") }

func (c scriptClient) uploadTree(directory, prefix string) {
	c.runCommand("upload_tree", directory, prefix)
}

func (c scriptClient) downloadTree(prefix, directory string) {
	c.runCommand("download_tree", prefix, directory)
}

func (c scriptClient) copyObject(sourceKey, targetKey string) {
	c.runCommand("copy_object", sourceKey, targetKey)
}

func (c scriptClient) readVersions(key string) []string {
	return strings.Split(c.runCommand("print_versions", key), "\n")
}

func (c scriptClient) presignDownload(key string) string {
	return c.runCommand("print_presigned_url", key)
}

type rclone struct {
	commandRunner
	root string
}

func newRclone(t *testing.T, target endpoint, bucket string) client {
	return rclone{newCommandRunner(t, target, "rclone"), "store:" + bucket + "/"}
}

func (c rclone) createVersionedBucket() {
	c.runCommand("mkdir", c.root)
	c.runCommand("backend", "versioning", c.root, "Enabled")
}

func (c rclone) uploadTree(directory, prefix string) { c.runCommand("sync", directory, c.root+prefix) }

func (c rclone) downloadTree(prefix, directory string) {
	c.runCommand("sync", c.root+prefix, directory)
}

func (c rclone) copyObject(sourceKey, targetKey string) {
	c.runCommand("copyto", c.root+sourceKey, c.root+targetKey)
}

// readVersions relies on rclone's names: NAME-vTIME.EXT for old versions sorts before NAME.EXT.
func (c rclone) readVersions(key string) (bodies []string) {
	directory := c.root + filepath.Dir(key) + "/"
	names := strings.Fields(c.runCommand("lsf", "--s3-versions", directory))
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		bodies = append(bodies, c.runCommand("cat", "--s3-versions", directory+name))
	}
	return bodies
}

func (c rclone) presignDownload(key string) string { return c.runCommand("link", c.root+key) }

type s5cmd struct {
	commandRunner
	bucketURL string
}

func newS5cmd(t *testing.T, target endpoint, bucket string) client {
	return s5cmd{newCommandRunner(t, target, "s5cmd"), "s3://" + bucket}
}

func (c s5cmd) formatURL(key string) string { return c.bucketURL + "/" + key }

func (c s5cmd) createVersionedBucket() {
	c.runCommand("mb", c.bucketURL)
	c.runCommand("bucket-version", "--set", "Enabled", c.bucketURL)
}

func (c s5cmd) uploadTree(directory, prefix string) {
	c.runCommand("sync", "--delete", directory+"/", c.formatURL(prefix))
}

func (c s5cmd) downloadTree(prefix, directory string) {
	c.runCommand("sync", c.formatURL(prefix)+"*", directory+"/")
}

func (c s5cmd) copyObject(sourceKey, targetKey string) {
	c.runCommand("cp", c.formatURL(sourceKey), c.formatURL(targetKey))
}

// readVersions takes the last column, because s5cmd 2.3 omits the version ID from its JSON.
func (c s5cmd) readVersions(key string) (bodies []string) {
	for line := range strings.Lines(c.runCommand("ls", "--all-versions", c.formatURL(key))) {
		columns := strings.Fields(line)
		bodies = append(bodies, c.runCommand("cat", "--version-id", columns[len(columns)-1], c.formatURL(key)))
	}
	return bodies
}

func (c s5cmd) presignDownload(key string) string { return c.runCommand("presign", c.formatURL(key)) }

type minioClient struct {
	commandRunner
	root string
}

func newMinioClient(t *testing.T, target endpoint, bucket string) client {
	runner := newCommandRunner(t, target, "mc")
	runner.runCommand("alias", "set", "store", target.url, target.accessKey, target.secretKey)
	return minioClient{runner, "store/" + bucket + "/"}
}

func (c minioClient) createVersionedBucket() { c.runCommand("mb", "--with-versioning", c.root) }

func (c minioClient) uploadTree(directory, prefix string) {
	c.runCommand("mirror", "--overwrite", "--remove", directory, c.root+prefix)
}

func (c minioClient) downloadTree(prefix, directory string) {
	c.runCommand("mirror", c.root+prefix, directory)
}

func (c minioClient) copyObject(sourceKey, targetKey string) {
	c.runCommand("cp", c.root+sourceKey, c.root+targetKey)
}

func (c minioClient) readVersions(key string) (bodies []string) {
	for line := range strings.Lines(c.runCommand("ls", "--versions", "--json", c.root+key)) {
		var entry struct{ VersionID string }
		require.NoError(c.t, json.Unmarshal([]byte(line), &entry))
		bodies = append(bodies, c.runCommand("cat", "--version-id", entry.VersionID, c.root+key))
	}
	return bodies
}

func (c minioClient) presignDownload(key string) string {
	var result struct{ Share string }
	require.NoError(c.t, json.Unmarshal([]byte(c.runCommand("share", "download", "--json", c.root+key)), &result))
	return result.Share
}
