//go:build clients

package clients

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/test/harness"
)

func TestClientsEncryptDuringADecommissionWithANodeKilled(t *testing.T) {
	t.Parallel()
	cluster := harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), HasRootKey: true}, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Small(), 5000)
	_, err := cluster.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	target, directory := newPlainEndpoint(cluster, cluster.Nodes[3].Endpoint), t.TempDir()
	aws, mc := newCommandRunner(t, target, "aws"), newCommandRunner(t, target, "mc")
	master, masterPath := make([]byte, 20<<20+1), filepath.Join(directory, "master.mov")
	_, _ = rand.Read(master)
	writeFile(t, directory, "master.mov", master)
	requireMaster := func(key, expectedEncryption string) {
		t.Helper()
		require.Equal(t, expectedEncryption, aws.runCommand("s3api", "head-object", "--bucket", "masters", "--key", key,
			"--query", "[ServerSideEncryption, SSEKMSKeyId]", "--output", "text"))
		aws.runCommand("s3", "cp", "s3://masters/"+key, filepath.Join(directory, key)) // in ranges
		actual, err := os.ReadFile(filepath.Join(directory, key))
		require.NoError(t, err)
		require.True(t, bytes.Equal(master, actual), key)
	}
	aws.runCommand("s3", "mb", "s3://masters")
	aws.runCommand("s3", "cp", "--sse", "AES256", masterPath, "s3://masters/before")

	cluster.MustRunCLI("migration", "throttle", "16KiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	require.NoError(t, devcluster.KillNodes(cluster.Nodes[1]))
	const studioARN = settings.KeyARNPrefix + "studio"
	require.Contains(t, cluster.MustRunCLI("encryption", "create-key", "studio"), studioARN)
	aws.runCommand("s3", "cp", "--sse", "aws:kms", masterPath, "s3://masters/kms")
	aws.runCommand("s3", "cp", "--sse", "aws:kms", "--sse-kms-key-id", studioARN, "s3://masters/before", "s3://masters/copied")
	require.Contains(t, aws.requireFailure("s3", "cp", "--sse", "aws:kms", "--sse-kms-key-id", "absent", masterPath, "s3://masters/"), "encryption create-key")

	mc.runCommand("alias", "set", "store", target.url, target.accessKey, target.secretKey)
	mc.runCommand("encrypt", "set", "sse-s3", "store/masters")
	require.Contains(t, mc.runCommand("encrypt", "info", "store/masters"), "sse-s3")
	mc.runCommand("cp", "--enc-kms", "store/masters=studio", masterPath, "store/masters/mc-kms")
	mc.runCommand("encrypt", "set", "sse-kms", "studio", "store/masters")
	require.Contains(t, mc.runCommand("encrypt", "info", "store/masters"), "studio")
	mc.runCommand("cp", masterPath, "store/masters/mc-default")
	mc.runCommand("encrypt", "clear", "store/masters")

	terraform := newTerraformWithFile(t, target, "testdata/encryption.tf")
	for _, variables := range [][]string{nil, {"-var=kms_key=" + studioARN}} {
		terraform.runCommand(append([]string{"apply", "-auto-approve"}, variables...)...)
		terraform.runCommand(append([]string{"plan", "-detailed-exitcode"}, variables...)...)
	}
	terraform.runCommand("destroy", "-auto-approve")
	requireMasters := func() {
		requireMaster("before", "AES256\tNone")
		requireMaster("kms", "aws:kms\t"+settings.KeyARNPrefix+settings.DefaultKeyName)
		requireMaster("copied", "aws:kms\t"+studioARN)
		requireMaster("mc-kms", "aws:kms\tstudio")
		requireMaster("mc-default", "aws:kms\tstudio")
	}
	requireMasters()
	require.Contains(t, cluster.MustRunCLI("decommission", "status", "pool-1", "--json"), `"running"`)
	cluster.MustRunCLI("migration", "throttle", "max")
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes[1]))
	cluster.MustRunCLI("decommission", "status", "pool-1", "--wait")
	requireMasters()
	cluster.RequireCleanAudit(session)
}

// findStoredTexts kills nodes, and returns those of texts of which one of their files has a piece. Compression could hide a whole text.
func findStoredTexts(t *testing.T, nodes []*devcluster.Node, texts ...string) (found []string) {
	const pieceBytes = 10
	require.NoError(t, devcluster.KillNodes(nodes...))
	searchFile := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		for _, text := range texts {
			for piece := range slices.Chunk([]byte(text), pieceBytes) {
				if len(piece) == pieceBytes && !slices.Contains(found, text) && bytes.Contains(content, piece) {
					found = append(found, text)
				}
			}
		}
		return err
	}
	for _, node := range nodes {
		require.NoError(t, filepath.WalkDir(node.Drives[0], searchFile))
	}
	return found
}

func TestSessionTrafficUnderAPolicyAQuotaAndEncryptionSurvivesFaultsInADecommission(t *testing.T) {
	t.Parallel()
	cluster := harness.StartConfiguredCluster(t, devcluster.Config{Directory: t.TempDir(), HasRootKey: true}, 1, harness.SmallShape)
	directory, oldNodes := t.TempDir(), cluster.Nodes
	writeFile(t, directory, "role.json", []byte(`{"Statement": {"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::masters*"}}`))
	cluster.MustRunCLI("role", "create", "editor", "--policy", filepath.Join(directory, "role.json"))
	cluster.MustRunCLI("encryption", "create-key", "studio")
	admin := newCommandRunner(t, newPlainEndpoint(cluster, cluster.Nodes[0].Endpoint), "aws")
	issued := strings.Fields(admin.runCommand("sts", "assume-role", "--role-arn", "arn:aws:iam::000000000000:role/editor",
		"--role-session-name", "ingest", "--query", "Credentials.[AccessKeyId,SecretAccessKey,SessionToken]", "--output", "text"))
	session, err := bench.Open(bench.Config{
		Endpoints: cluster.GetURLs(), Credentials: bench.Credentials{AccessKey: issued[0], SecretKey: issued[1], SessionToken: issued[2]},
		Bucket: "masters", Directory: t.TempDir(), Seed: 1, Workload: bench.Mixed(), Connections: 32,
	})
	require.NoError(t, err)
	require.NoError(t, session.CreateBucket(t.Context()))
	admin.runCommand("s3api", "put-bucket-encryption", "--bucket", "masters", "--server-side-encryption-configuration",
		`{"Rules": [{"ApplyServerSideEncryptionByDefault": {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": "studio"}}]}`)
	admin.runCommand("s3api", "put-bucket-policy", "--bucket", "masters", "--policy", `{"Statement": {"Effect": "Deny", "Principal": "*",
		"Action": "s3:PutObject", "Resource": "arn:aws:s3:::masters/*", "Condition": {"StringEquals": {"s3:x-amz-server-side-encryption": "AES256"}}}}`)
	cluster.MustRunCLI("bucket", "quota", "set", "masters", "100GiB")
	loaded, err := session.Load(t.Context(), 2000)
	require.NoError(t, err)
	require.NoError(t, loaded.Err())
	require.NoError(t, session.Snapshot(t.Context()))

	// The probes are bodies with a known text: one in its record, one in a stripe, and one in parts.
	remote := addTier(t, cluster, "COLD", func(writer http.ResponseWriter, _ *http.Request) http.ResponseWriter { return writer })
	probeText, probeDirectory := rand.Text(), t.TempDir()
	for _, count := range []int{4, 4000, 400_000} {
		writeFile(t, probeDirectory, fmt.Sprint(count), bytes.Repeat([]byte(probeText), count))
	}
	secrets := []string{probeText, cluster.SecretKey, remote.SecretKey, issued[1]}
	admin.runCommand("s3", "mb", "s3://probes")
	admin.runCommand("s3api", "put-bucket-lifecycle-configuration", "--bucket", "probes", "--lifecycle-configuration",
		`{"Rules": [{"Status": "Enabled", "Filter": {"Prefix": "tiered/"}, "Transitions": [{"Days": 0, "StorageClass": "COLD"}]}]}`)
	admin.runCommand("s3", "cp", "--recursive", probeDirectory, "s3://probes/moved/")

	_, err = cluster.AddPool(t.Context(), harness.SmallShape)
	require.NoError(t, err)
	newNodes := cluster.Nodes[len(oldNodes):]
	require.NoError(t, session.SetEndpoints(cluster.GetURLs()))
	traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 100})
	cluster.MustRunCLI("migration", "throttle", "64KiB/s")
	cluster.MustRunCLI("decommission", "start", "pool-1")
	for _, killed := range [][]*devcluster.Node{oldNodes[:1], newNodes[:1], cluster.Nodes} {
		cluster.MustRunCLI("encryption", "rotate")
		admin.runCommand("s3", "cp", "--recursive", probeDirectory, "s3://probes/tiered/")
		require.Empty(t, findStoredTexts(t, killed, secrets...))
		require.NoError(t, cluster.StartNodes(t.Context(), killed...))
		cluster.WaitUntilHealthy(2 * time.Minute)
	}
	require.Contains(t, cluster.MustRunCLI("decommission", "status", "pool-1", "--json"), `"running"`)
	cluster.MustRunCLI("migration", "throttle", "max")
	cluster.MustRunCLI("decommission", "status", "pool-1", "--wait")
	require.Zero(t, traffic.Stop().RefusalCount)
	require.Empty(t, findStoredTexts(t, oldNodes, secrets...), "the retired pool")
	cluster.RequireCleanAudit(session)

	target := newPlainEndpoint(cluster, newNodes[0].Endpoint)
	target.accessKey, target.secretKey = issued[0], issued[1]
	editor, upload := newCommandRunner(t, target, "aws"), []string{"s3", "cp", filepath.Join(directory, "role.json"), "s3://masters/"}
	editor.environment = append(editor.environment, "AWS_SESSION_TOKEN="+issued[2])
	require.Contains(t, editor.requireFailure(append(upload, "--sse", "AES256")...), "AccessDenied")
	cluster.MustRunCLI("bucket", "quota", "set", "masters", "1MiB")
	require.Contains(t, editor.requireFailure(upload...), "QuotaExceeded")

	for _, key := range []string{"tiered/4", "tiered/4000", "tiered/400000"} {
		waitForStorageClass(t, cluster.ConnectS3(newNodes[0]), "probes", key, "COLD")
	}
	require.Empty(t, findStoredTexts(t, newNodes, secrets...))
	// The tier has no root key, so it shows that the search finds a plain body and a plain secret.
	plainText := rand.Text()
	_, err = remote.ConnectS3(remote.Nodes[0]).PutObject(t.Context(),
		&s3.PutObjectInput{Bucket: new("remote"), Key: new("plain"), Body: strings.NewReader(strings.Repeat(plainText, 4000))})
	require.NoError(t, err)
	require.ElementsMatch(t, []string{plainText, remote.SecretKey}, findStoredTexts(t, remote.Nodes, append(secrets, plainText)...))
}
