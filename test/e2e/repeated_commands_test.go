package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/test/harness"
)

func writeSecretFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestRepeatedCommandsChangeNothing(t *testing.T) {
	cluster := harness.StartCluster(t, 2, harness.SmallShape)
	initialize := "cluster init --cluster-secret-file " + cluster.GetSecretPath()
	secretFlag, otherSecretFlag := " --secret-key-file "+writeSecretFile(t, "chosen-secret\r\n"), " --secret-key-file "+writeSecretFile(t, "other-secret")
	require.NotContains(t, cluster.MustRunCLI(strings.Fields("key create chosen --permission read --json"+secretFlag)...), "chosen-secret")
	status, _ := fetchURL(t, cluster.Nodes[0].GetURL()+"/_poolstore/metrics", "chosen", "chosen-secret")
	require.Equal(t, 200, status)
	cluster.MustRunCLI(strings.Fields("key create generated --bucket one,two --expires 90d")...)
	cluster.MustRunCLI(strings.Fields("key create revoked" + secretFlag)...)
	cluster.MustRunCLI("key", "revoke", "revoked")
	client, err := cluster.NewAdminClient()
	require.NoError(t, err)
	listOperatorCommands := func() (ids []string) {
		operations, err := client.ListOperations(t.Context(), "")
		require.NoError(t, err)
		for _, operation := range operations {
			if operation.Actor != control.ClusterActor {
				ids = append(ids, operation.ID)
			}
		}
		return ids
	}
	history, keys := listOperatorCommands(), cluster.MustRunCLI("key", "list", "--json")

	for _, command := range []string{
		initialize, initialize + " --nodes 3 --parity 1", initialize + " node-3 NODE-1 " + cluster.Nodes[1].Address,
		initialize + " --name pool-2",
		"pool add --name POOL-2 --nodes 3 --set-size 3", "pool add node-4 node-5 node-6",
		"key create chosen --permission read" + secretFlag, "key create chosen --permission read",
		"key create generated --bucket two,one --expires 2160h",
	} {
		var result map[string]any
		cluster.DecodeCLI(&result, strings.Fields(command)...)
		assert.Equal(t, "unchanged", result["outcome"], command)
		assert.NotContains(t, result, "secret_key", command)
	}
	for command, expectedError := range map[string]string{
		initialize + " --nodes 4":                               "pool-1 already exists with 3 nodes, not 4",
		initialize + " --name other":                            "already initialized; add servers with",
		"pool add --name pool-2 --parity 2":                     "with parity 1, not 2",
		"pool add --name pool-2 --set-size 4":                   "with set size 3, not 4",
		"pool add node-4 node-5":                                "also has node-6",
		"pool add node-4 node-5 node-6 node-7":                  "without node-7",
		"key create chosen" + secretFlag:                        "with permission read, not write",
		"key create chosen --permission read" + otherSecretFlag: "with another secret",
		"key create chosen --permission read --prefix a":        "with prefixes",
		"key create generated --bucket one --expires 90d":       "with buckets",
		"key create generated --bucket one,two --expires 91d":   "with another expiry time",
		"key create generated --bucket one,two":                 "with another expiry time",
	} {
		result := cluster.RunCLI(strings.Fields(command)...)
		assert.Equal(t, 1, result.ExitCode, command)
		assert.Contains(t, result.Stderr, expectedError, command)
	}

	endpoint := "POOLSTORE_ENDPOINT=" + cluster.Nodes[4].GetURL()
	result := harness.RunCLI(t, []string{endpoint}, strings.Fields(initialize)...)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NotContains(t, result.Stdout, "POOLSTORE_SECRET_KEY")
	result = harness.RunCLI(t, []string{endpoint, "POOLSTORE_ACCESS_KEY=chosen", "POOLSTORE_SECRET_KEY=chosen-secret"}, strings.Fields(initialize)...)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "not one of its permanent admin keys")
	require.Equal(t, history, listOperatorCommands())
	require.Equal(t, keys, cluster.MustRunCLI("key", "list", "--json"))

	require.Contains(t, cluster.RunCLI(strings.Fields("key create revoked"+secretFlag)...).Stderr, "was revoked")
	result = cluster.RunCLI("pool", "add")
	require.Equal(t, 1, result.ExitCode, "without a name, the command may mean a third pool")
	require.Contains(t, result.Stderr, "--name")
}

func TestRetryAndRaceOfKeyCreation(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	client, err := cluster.NewAdminClient()
	require.NoError(t, err)
	request := control.Request{ID: "first", Kind: control.KindKeyCreate, Key: clustermap.AccessKey{ID: "retried", Permission: clustermap.PermissionRead}}
	_, err = client.Execute(t.Context(), control.Request{Kind: request.Kind, Key: request.Key})
	require.ErrorContains(t, err, "secret key is invalid", "an empty secret only matches an existing key")
	_, request.Key.Secret = admin.GenerateCredentials()
	for range 2 {
		operation, err := client.Execute(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, control.OperationApplied, operation.State)
	}

	secretPath, outcomes := writeSecretFile(t, "chosen-secret"), make([]string, 3)
	var group sync.WaitGroup
	for index, server := range cluster.Nodes {
		group.Go(func() {
			var reply struct{ Outcome string }
			result := cluster.RunCLI("key", "create", "raced", "--secret-key-file", secretPath, "--json", "--endpoint", server.GetURL())
			assert.NoError(t, json.Unmarshal([]byte(result.Stdout), &reply))
			outcomes[index] = reply.Outcome
		})
	}
	group.Wait()
	require.ElementsMatch(t, []string{"applied", "unchanged", "unchanged"}, outcomes)
}
