package features_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/test/harness"
)

// addSite makes other the site "other", with all of its present nodes.
func (a *archive) addSite(other *archive) {
	secretFile := filepath.Join(a.t.TempDir(), "secret")
	require.NoError(a.t, os.WriteFile(secretFile, []byte(other.SecretKey), 0o600))
	a.MustRunCLI("site", "add", "other", "--url", strings.Join(devcluster.ListURLs(other.Nodes), ","), "--access-key", other.AccessKey, "--secret-key-file", secretFile)
}

func (a *archive) startReplication(replica *archive) {
	for _, site := range []*archive{a, replica} {
		site.setVersioning("Enabled")
		site.requireSuccess("PUT", "?object-lock", enabledObjectLock)
	}
	a.addSite(replica)
	replica.addSite(a)
	a.requireSuccess("PUT", "?replication", "<ReplicationConfiguration><Role>arn:aws:iam::000000000000:role/other</Role><Rule><Status>Enabled</Status>"+
		"<Destination><Bucket>arn:aws:s3:::"+bucketName+"</Bucket></Destination></Rule></ReplicationConfiguration>")
}

func (a *archive) waitForReplica() (status replication.Status) {
	a.DecodeCLI(&status, "replication", "status", bucketName, "--wait")
	return status
}

// requireMirroredBy compares the answers of every read API.
func (a *archive) requireMirroredBy(replica *archive) {
	a.t.Helper()
	a.waitForReplica()
	expected, actual := a.captureReads(), replica.captureReads()
	for status, reads := range map[string][]capturedRead{"COMPLETED": expected, "REPLICA": actual} {
		for _, read := range reads {
			require.Contains(a.t, []string{status, ""}, read.ReplyHeader.Get("X-Amz-Replication-Status"))
			read.ReplyHeader.Del("X-Amz-Replication-Status")
		}
	}
	requireSameReads(a.t, expected, actual)
	require.Contains(a.t, replica.MustRunCLI("replication", "compare", bucketName), ": 0 differ")
}

func TestSecondSiteDuringDecommissionsWithKilledNodes(t *testing.T) {
	t.Parallel()
	east, west := startArchive(t), startArchive(t)
	east.storeEveryKindOfVersion()
	east.addPool()
	west.addPool()
	east.startReplication(west)
	east.requireMirroredBy(west)

	var acknowledged sync.Map // the bodies of the versions that must remain, by target
	var acknowledgedCount atomic.Int64
	var isStopped atomic.Bool
	var writers sync.WaitGroup
	for writer := range len(east.Nodes) {
		writers.Go(func() {
			for index := 0; !isStopped.Load(); index++ {
				for _, client := range []bucketClient{east.connectNode(writer), west.connectNode(writer)} { // one refuses
					key, body := fmt.Sprint("live/", index%5), fmt.Sprint(writer, " ", index)
					if reply := client.sendRequest("PUT", key, body); reply.status == 200 {
						acknowledgedCount.Add(1)
						if target := key + "?versionId=" + reply.getVersionID(); index%8 == 0 {
							acknowledged.Store(target, body)
							client.sendRequest("PUT", target+"&tagging", formatTagging("kept"))
						} else {
							client.sendRequest("DELETE", target, "")
						}
					}
				}
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
	stopWriters := func() { isStopped.Store(true); writers.Wait() }
	defer stopWriters()
	waitForWrites := func() {
		expectedCount := acknowledgedCount.Load() + 50
		waitUntil(t, "more writes are acknowledged", func() bool { return acknowledgedCount.Load() >= expectedCount })
	}
	east.beginDrain(200 << 10)
	west.beginDrain(200 << 10)
	for _, index := range []int{0, harness.SmallShape.NodeCount} { // the leaders of the sources and of the targets
		waitForWrites()
		require.NoError(t, devcluster.KillNodes(east.Nodes[index], west.Nodes[index]))
		waitForWrites()
		require.NoError(t, east.StartNodes(t.Context(), east.Nodes[index]))
		require.NoError(t, west.StartNodes(t.Context(), west.Nodes[index]))
	}
	require.Contains(t, west.MustRunCLI("replication", "promote", bucketName), "This site is the primary")
	east.requireStatus(409, "PUT", "refused", "")
	waitForWrites()
	east.finishDrain()
	west.finishDrain()
	waitForWrites()
	stopWriters()
	west.requireMirroredBy(east)
	for target, body := range acknowledged.Range {
		east.requireBody(target.(string), body.(string))
	}
	require.Empty(t, west.waitForReplica().SiteQuarantines)
}

func TestLostSiteIsReplacedAndFailsBack(t *testing.T) {
	t.Parallel()
	east, west := startArchive(t), startArchive(t)
	east.startReplication(west)
	replicated := east.putVersion("key", "replicated")
	secret := east.CreateKey("editor", "--permission", "write")
	require.Contains(t, east.MustRunCLI("site", "sync", "other"), "key editor")
	east.waitForReplica()
	require.NoError(t, devcluster.KillNodes(west.Nodes...))
	unreplicated := east.putVersion("key", "unreplicated")
	require.Equal(t, "PENDING", east.requireSuccess("HEAD", unreplicated, "").header.Get("X-Amz-Replication-Status"))
	require.Regexp(t, `(?s)interrupted.*Backlog:? +1 changes`, east.MustRunCLI("replication", "status", bucketName))
	require.NoError(t, devcluster.KillNodes(east.Nodes...))
	require.NoError(t, west.StartNodes(t.Context(), west.Nodes...))
	west.WaitUntilHealthy(time.Minute)

	require.Contains(t, west.RunCLI("replication", "promote", bucketName).Stderr, "--force")
	west.MustRunCLI("replication", "promote", bucketName, "--force")
	editor := west.bucketClient
	editor.credentials.AccessKeyID, editor.credentials.SecretAccessKey = "editor", secret
	editor.requireBody(replicated, "replicated")
	editor.putVersion("key", "after the promotion")

	require.NoError(t, east.StartNodes(t.Context(), east.Nodes...))
	east.WaitUntilHealthy(time.Minute)
	west.requireMirroredBy(east)
	quarantine := east.bucketClient
	quarantine.url = east.Nodes[0].GetURL() + "/" + east.waitForReplica().Quarantines[0]
	quarantine.requireSuccess("DELETE", "?policy", "")
	quarantine.requireBody(unreplicated, "unreplicated")
	east.MustRunCLI("replication", "promote", bucketName)
	east.putVersion("key", "after failing back")
	east.requireMirroredBy(west)
	require.Len(t, west.listVersions("", 10), 3)
}
