package archive_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

const encryptedPath = "/" + nodetest.BucketName + "/encrypted"

var studioKeyHeaders = []string{"X-Amz-Server-Side-Encryption", "aws:kms", "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id", "studio"}

func putWithStudioKey(c *nodetest.Cluster, path string) {
	c.T.Helper()
	c.Objects[path] = []byte(path)
	sendRequest(c, http.StatusOK, http.MethodPut, path, c.Objects[path], studioKeyHeaders...)
}

func TestKeyIsUsedOnlyOnceEverySetHasArchivedIt(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(archiveDelay)
		getDefaultKey := func() settings.NamedKey {
			return *settings.NamedKeys.Get(c.GetAgent().GetSettings(), settings.DefaultKeyName)
		}
		first := getDefaultKey().ActiveID
		unblock := blockArchive(listMembers(c, 2)) // It owns no slot.
		c.RequireApplied(c.NewSettingsRequest(settings.CreateEncryptionKey{Name: "studio"}))
		c.RequireApplied(c.NewSettingsRequest(settings.RotateKeys{}))
		time.Sleep(time.Minute)
		sendRequest(c, http.StatusServiceUnavailable, http.MethodPut, encryptedPath, nil, studioKeyHeaders...)
		require.Equal(t, first, getDefaultKey().ActiveID)
		require.Equal(t, []clustermap.SetID{2}, c.GetEncryptionStatus().WaitingSets)
		c.PutObjects(1, 100)

		unblock()
		c.WaitUntilKeysAreActive()
		require.NotEqual(t, first, getDefaultKey().ActiveID)
		putWithStudioKey(c, encryptedPath)
		c.RequireObjectsReadable()
	})
}

func TestPreviousRootKeyIsNeededUntilTheArchivesAreRewrapped(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CreateEncryptionKey("studio")
		putWithStudioKey(c, encryptedPath)
		drainStaging(c)
		previousID, next := c.RootKeys.GetCurrentID(), nodetest.GenerateRootKeys(t)
		both := &encryption.RootKeys{Current: next.Current, Previous: c.RootKeys.Current}
		c.RestartWithRootKeys(both, c.Servers[1:]...)
		c.RequireObjectsReadable()
		c.RequireRefused(c.NewSettingsRequest(settings.RotateKeys{}), "restart every node with the same one")
		c.RestartWithRootKeys(both, c.Servers[0])
		time.Sleep(archiveDelay)

		unblock := blockArchive(listMembers(c, 1))
		c.RequireApplied(c.NewSettingsRequest(settings.RotateKeys{}))
		time.Sleep(time.Minute)
		status := c.GetEncryptionStatus()
		require.Equal(t, next.GetCurrentID(), status.RootKeyID)
		require.Equal(t, []encryption.RootKeyID{previousID}, status.NeededRootKeyIDs)
		unblock()
		c.WaitUntil("the previous root key is not needed", func() bool { return len(c.GetEncryptionStatus().NeededRootKeyIDs) == 0 })

		c.RestartWithRootKeys(next, c.Servers...)
		loseSSDs(c, listMembers(c, 1), 0)
		restoreSet(c, 1)
		putWithStudioKey(c, encryptedPath+"-later")
		c.RequireObjectsReadable()
		require.Empty(t, c.GetEncryptionStatus().NeededRootKeyIDs)
	})
}

func TestReplacedRootKeyIsNeverNeededAgain(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		next, absent := nodetest.GenerateRootKeys(t), c.Servers[5]
		c.RestartWithRootKeys(&encryption.RootKeys{Current: next.Current, Previous: c.RootKeys.Current}, c.Servers...)
		c.CrashServers(absent)
		c.RequireApplied(c.NewSettingsRequest(settings.RotateKeys{}))
		time.Sleep(time.Minute)
		status := c.GetEncryptionStatus()
		require.Equal(t, []encryption.RootKeyID{c.RootKeys.GetCurrentID()}, status.NeededRootKeyIDs)
		require.Equal(t, []string{absent.Name}, status.WaitingNodes)
		c.StartServers(absent)
		c.WaitUntil("the previous root key is not needed", func() bool { return len(c.GetEncryptionStatus().NeededRootKeyIDs) == 0 })

		c.CrashServers(c.Servers...)
		for _, s := range c.Servers {
			s.RootKeys = next
		}
		c.StartServers(c.Servers[:5]...) // The new control leader has no report of the last node.
		status = c.GetEncryptionStatus()
		require.Empty(t, status.NeededRootKeyIDs)
		require.Empty(t, status.WaitingNodes)
	})
}

// copyControlFiles returns a function that gives every node, which must be stopped, its present control files again.
func copyControlFiles(c *nodetest.Cluster) (rollBack func()) {
	time.Sleep(archiveDelay)
	images := map[*nodetest.Server]*drivetest.FS{}
	for _, s := range c.Servers {
		images[s] = s.Drives[0].CrashClone(nil)
	}
	return func() {
		for s, image := range images {
			require.NoError(c.T, s.Drives[0].ReplaceDirectory("control", image))
		}
	}
}

// In another store, a node with older state has erased the versions of keys.
func TestRecoveryTakesTheUnionOfKeys(t *testing.T) {
	for name, losesCatalog := range map[string]bool{"from the catalog": false, "from the archive": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithEncryption(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				rollBack := copyControlFiles(c)
				c.CreateEncryptionKey("studio")
				putWithStudioKey(c, encryptedPath)
				c.RequireApplied(c.NewSettingsRequest(settings.RotateKeys{}))
				c.WaitUntilKeysAreActive()
				c.PutObjects(1, 100)
				drainStaging(c)
				c.CrashServers(c.Servers...)
				rollBack()
				for _, s := range c.Servers {
					if losesCatalog {
						s.SSD = drivetest.NewFS()
					}
				}
				c.StartServers(c.Servers...)
				c.GetStatus()
				require.Nil(t, settings.NamedKeys.Get(c.GetAgent().GetSettings(), "studio"))
				c.CrashServers(c.Servers[:2]...)
				c.RecoverWithoutMajority(c.GetGateway(), 0, "node-1", "node-2")
				if c.StartServers(c.Servers[:2]...); losesCatalog {
					restoreSet(c, 1)
				}
				c.WaitUntil("the lost key is back", func() bool { return settings.NamedKeys.Get(c.GetAgent().GetSettings(), "studio") != nil })
				c.WaitUntilKeysAreActive()
				putWithStudioKey(c, encryptedPath+"-later")
				c.RequireObjectsReadable()
			})
		})
	}
}
