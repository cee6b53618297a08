//go:build clients

package clients

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/test/harness"
)

func TestClientsConfigureReplication(t *testing.T) {
	t.Parallel()
	east, west := harness.StartCluster(t, 1, harness.SmallShape), harness.StartCluster(t, 1, harness.SmallShape)
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(west.SecretKey), 0o600))
	east.MustRunCLI("site", "add", "west", "--url", west.Nodes[0].GetURL(), "--access-key", west.AccessKey, "--secret-key-file", secretFile)
	target := newPlainEndpoint(east, east.Nodes[0].Endpoint)
	aws, westAWS := newCommandRunner(t, target, "aws", "s3api"), newCommandRunner(t, newPlainEndpoint(west, west.Nodes[0].Endpoint), "aws", "s3api")
	aws.runCommand("create-bucket", "--bucket", "masters", "--object-lock-enabled-for-bucket")
	westAWS.runCommand("create-bucket", "--bucket", "copies", "--object-lock-enabled-for-bucket")
	requireReplicated := func(key string) {
		aws.runCommand("put-object", "--bucket", "masters", "--key", key, "--body", secretFile)
		east.MustRunCLI("replication", "status", "masters", "--wait")
		require.Contains(t, aws.runCommand("head-object", "--bucket", "masters", "--key", key), `"ReplicationStatus": "COMPLETED"`)
		require.Contains(t, westAWS.runCommand("head-object", "--bucket", "copies", "--key", key), `"ReplicationStatus": "REPLICA"`)
	}

	configuration := `{"Role": "arn:aws:iam::000000000000:role/west", "Rules": [{"ID": "all", "Priority": 1, "Filter": {}, "Status": "Enabled",
		"DeleteMarkerReplication": {"Status": "Enabled"}, "Destination": {"Bucket": "arn:aws:s3:::copies"}}]}`
	aws.runCommand("put-bucket-replication", "--bucket", "masters", "--replication-configuration", configuration)
	require.JSONEq(t, `{"ReplicationConfiguration": `+configuration+`}`, aws.runCommand("get-bucket-replication", "--bucket", "masters"))
	requireReplicated("aws")
	aws.runCommand("delete-bucket-replication", "--bucket", "masters")

	terraform := newTerraformWithFile(t, target, "testdata/replication.tf")
	terraform.runCommand("apply", "-auto-approve")
	terraform.runCommand("plan", "-detailed-exitcode")
	requireReplicated("terraform")
	terraform.runCommand("destroy", "-auto-approve")
	require.Contains(t, east.RunCLI("replication", "status", "masters").Stderr, "is not replicated")
}
