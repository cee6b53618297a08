package replication_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	sseHeader    = "X-Amz-Server-Side-Encryption"
	kmsKeyHeader = sseHeader + "-Aws-Kms-Key-Id"
	masterText   = "plaintext-of-a-master "
)

func (s *site) startEncryption() {
	s.RestartWithRootKeys(nodetest.GenerateRootKeys(s.T), s.Servers...)
	s.WaitUntilKeysAreActive()
}

func (s *site) setOtherSiteScheme(scheme string) {
	other := *settings.Sites.Get(s.GetAgent().GetSettings(), s.other.name)
	other.URLs = []string{scheme + "://" + s.other.name}
	s.RequireApplied(s.newRequest(settings.AddSite{Site: other}))
}

// Another store's replicas have lost the boundaries of parts, which it needed for decryption.
func TestEachSiteEncryptsWithItsOwnKeys(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		for _, s := range []*site{east, west} {
			s.startEncryption()
			s.CreateEncryptionKey("studio")
			s.setOtherSiteScheme("https")
		}
		east.putMultipart("parts", strings.Repeat(masterText, catalog.MinPartBytes/len(masterText)+1), masterText)
		east.putVersion("small", masterText)
		east.startReplication(bucketName)
		east.waitUntilSynchronized(bucketName)
		for _, count := range []int{0, 1, 10_000} {
			east.putVersion("small", strings.Repeat(masterText, count), sseHeader, "aws:kms", kmsKeyHeader, "studio")
		}
		east.requireSuccess(http.MethodDelete, bucketPath+"/small", "")
		east.requireMirrored(bucketName, 6)
		require.Equal(t, masterText, west.requireSuccess(http.MethodGet, bucketPath+"/parts?partNumber=2", "").Body.String())

		// A version that only the old primary has goes into its quarantine.
		west.isUnreachable.Store(true)
		east.isUnreachable.Store(true)
		east.putVersion("stranded", masterText)
		west.requirePromotion(true)
		west.putVersion("later", masterText)
		west.isUnreachable.Store(false)
		east.isUnreachable.Store(false)
		west.requireMirrored(bucketName, 7)
		require.Empty(t, append(east.FindStoredTexts(masterText), west.FindStoredTexts(masterText)...))

		west.CreateEncryptionKey("only-west")
		path := west.putVersion("other-key", masterText, sseHeader, "aws:kms", kmsKeyHeader, "only-west")
		west.waitUntilSynchronized(bucketName)
		require.Equal(t, "AES256", east.requireSuccess(http.MethodGet, path, "").Header().Get(sseHeader))
	})
}

func TestEncryptedBodyNeedsTLSAndAReplicaThatEncrypts(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		east.startEncryption()
		west.setInterceptor(func(request siteRequest) error {
			assert.NotContains(t, string(request.body), masterText)
			return nil
		})
		path := east.putVersion("key", masterText)
		requireBacklog := func(cause string) {
			time.Sleep(2 * time.Minute)
			status := east.getStatus(bucketName)
			require.NotEqual(t, replication.StateSynchronized, status.State)
			require.Contains(t, fmt.Sprint(status), cause)
			require.Equal(t, http.StatusNotFound, west.sendRequest(http.MethodGet, path, "").Code)
		}
		requireBacklog("only over TLS")
		require.Contains(t, east.sendRequest(http.MethodPut, bucketPath+"?replication", east.formatConfiguration(bucketName, "")).Body.String(), "only over TLS")
		west.setInterceptor(nil)
		east.setOtherSiteScheme("https")
		requireBacklog("would be stored as plaintext")
		require.Empty(t, west.FindStoredTexts(masterText))
		west.startEncryption()
		east.requireMirrored(bucketName, 1)
	})
}

func TestSyncCopiesThePolicyToASiteThatLacksTheDefaultKey(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		east.startEncryption()
		west.startEncryption()
		east.CreateEncryptionKey("studio")
		east.setOtherSiteScheme("https")
		east.requireSuccess(http.MethodPut, bucketPath+"?encryption", "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault>"+
			"<SSEAlgorithm>aws:kms</SSEAlgorithm><KMSMasterKeyID>studio</KMSMasterKeyID></ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>")
		east.requireSuccess(http.MethodPut, bucketPath+"?policy", `{"Statement": {"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "*"}}`)
		syncSettings := func() string {
			result, err := east.GetGateway().GetServices().Replication.SyncSettings(t.Context(), replication.SyncRequest{Site: west.name})
			require.NoError(t, err)
			return fmt.Sprint(result.Items)
		}
		items := syncSettings()
		require.Contains(t, west.requireSuccess(http.MethodGet, bucketPath+"?policy", "").Body.String(), "Deny")
		require.Regexp(t, "default encryption of bucket masters failed .*encryption create-key", items)
		west.CreateEncryptionKey("studio")
		require.Equal(t, "[{default encryption of bucket masters updated }]", syncSettings())
	})
}

func TestReplicaNodeThatMissesARotationStoresNoBodyUnderTheOldKey(t *testing.T) {
	runWithReplica(t, []int{3, 3}, func(t *testing.T, east, west *site) {
		west.startEncryption()
		time.Sleep(10 * time.Second) // the preferred leader takes over
		leader, stale := west.GetLeader(), west.Servers[5]
		if stale == leader {
			stale = west.Servers[4]
		}
		west.setInterceptor(func(request siteRequest) error {
			if request.route != "messages" { // which would refresh the node's settings
				return errors.New("withheld")
			}
			return nil
		})
		west.receiver.Store(stale)
		west.RefuseTunnels()
		west.Partition([]string{stale.Address}, []string{leader.Address})
		getActiveID := func(server *nodetest.Server) record.KeyID {
			return settings.NamedKeys.GetOrZero(server.GetAgent().GetSettings(), settings.DefaultKeyName).ActiveID
		}
		previousID, rotation := getActiveID(leader), west.newRequest(settings.RotateKeys{})
		rotation.ID = control.NewOperationID()
		_, err := leader.GetAgent().Execute(t.Context(), rotation)
		require.NoError(t, err)
		west.WaitUntil("the new key is active", func() bool { return leader.GetAgent().GetSettings().GetPendingRevision() == 0 })
		require.Equal(t, previousID, getActiveID(stale))
		path := east.putVersion("key", masterText)
		time.Sleep(20 * time.Second)
		west.Heal() // The control leader may lead the key's set too.
		west.setInterceptor(nil)
		east.waitUntilSynchronized(bucketName)
		require.Equal(t, getActiveID(leader), west.getVersion(path).Transform.Key.ID)
	})
}
