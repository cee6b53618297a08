//go:build clients

package clients

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/test/harness"
)

// newTerraform returns a runner in a directory with testdata/main.tf. It finds the AWS provider
// where conda-forge installs it, and sends any request for another host to a proxy that fails the test.
func newTerraform(t *testing.T, target endpoint) commandRunner {
	return newTerraformWithFile(t, target, "testdata/main.tf")
}

func newTerraformWithFile(t *testing.T, target endpoint, path string) commandRunner {
	executable, err := exec.LookPath("terraform")
	require.NoError(t, err)
	configuration, err := os.ReadFile(path)
	require.NoError(t, err)
	directory := t.TempDir()
	writeFile(t, directory, "main.tf", configuration)
	outside := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		t.Errorf("terraform sent %s to %s", request.Method, request.Host)
		writer.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(outside.Close)
	runner := newCommandRunner(t, target, executable, "-chdir="+directory)
	runner.environment = append(runner.environment, "CHECKPOINT_DISABLE=1", "TF_INPUT=0", "TF_CLI_ARGS=-no-color",
		"HTTP_PROXY="+outside.URL, "HTTPS_PROXY="+outside.URL, "TF_VAR_endpoint="+target.url)
	runner.runCommand("init", "-plugin-dir="+filepath.Join(filepath.Dir(executable), "../plugins"))
	return runner
}

func TestTerraformCreatesChangesAndDestroysABucket(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	addTier(t, cluster, "GLACIER_IR",
		func(writer http.ResponseWriter, _ *http.Request) http.ResponseWriter { return writer })
	terraform := newTerraform(t, newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint))
	applyVariables := func(variables ...string) {
		terraform.runCommand(append([]string{"apply", "-auto-approve"}, variables...)...)
		// The exit status is 2 if what the store returns differs from what was applied.
		terraform.runCommand(append([]string{"plan", "-detailed-exitcode"}, variables...)...)
	}
	applyVariables("-var=legal_hold=ON")
	publicURL := cluster.Nodes[0].GetURL() + "/masters/archive/small"
	require.Equal(t, http.StatusOK, getAnonymousStatus(t, publicURL))

	// The provider asks for a minimum transition size of 128 KiB.
	client, bucket := cluster.ConnectS3(cluster.Nodes[0]), new("masters")
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: bucket, Key: new("archive/the-large"), Body: bytes.NewReader(make([]byte, 128<<10)),
	})
	require.NoError(t, err)
	cluster.MustRunCLI("lifecycle", "scan")
	waitForStorageClass(t, client, *bucket, "archive/the-large", "GLACIER_IR")
	small, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: bucket, Key: new("archive/small")})
	require.NoError(t, err)
	require.Empty(t, small.StorageClass)

	changed := []string{"-var=legal_hold=OFF"}
	applyVariables(changed...)
	require.Equal(t, http.StatusForbidden, getAnonymousStatus(t, publicURL))
	terraform.runCommand(append([]string{"destroy", "-auto-approve"}, changed...)...)
	buckets, err := client.ListBuckets(t.Context(), nil)
	require.NoError(t, err)
	require.Empty(t, buckets.Buckets)
}
