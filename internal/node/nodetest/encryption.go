package nodetest

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/settings"
)

// GenerateRootKeys returns a new root key, without a previous one.
func GenerateRootKeys(t testing.TB) *encryption.RootKeys {
	key, err := encryption.ParseRootKey(encryption.GenerateRootKey())
	require.NoError(t, err)
	return &encryption.RootKeys{Current: key}
}

// RunWithEncryption is RunWithSSDs with a root key.
func RunWithEncryption(t *testing.T, poolSizes []int, test func(*testing.T, *Cluster)) {
	RunWithNetwork(t, func(t *testing.T, c *Cluster) {
		c.HasSSDs, c.RootKeys = true, GenerateRootKeys(t)
		c.CreateCluster(poolSizes...)
		test(t, c)
	})
}

// NewSettingsRequest returns the request of command.
func (c *Cluster) NewSettingsRequest(command settings.Command) control.Request {
	request, err := control.NewSettingsRequest(command)
	require.NoError(c.T, err)
	return request
}

// GetEncryptionStatus waits until the control group answers.
func (c *Cluster) GetEncryptionStatus() (status control.EncryptionStatus) {
	c.T.Helper()
	c.WaitUntil("the control group answers", func() bool {
		var err error
		status, err = c.GetAgent().GetEncryptionStatus(c.T.Context())
		return err == nil
	})
	return status
}

// WaitUntilKeysAreActive returns once the cluster encrypts, no key is pending, and the gateway knows that.
func (c *Cluster) WaitUntilKeysAreActive() {
	c.T.Helper()
	c.WaitUntil("no key is pending", func() bool {
		current := c.GetAgent().GetSettings
		return c.GetAgent().Sync(c.T.Context()) == nil && current().IsEncrypting() && current().GetPendingRevision() == 0
	})
}

// CreateEncryptionKey returns once the named key is active.
func (c *Cluster) CreateEncryptionKey(name string) {
	c.T.Helper()
	c.RequireApplied(c.NewSettingsRequest(settings.CreateEncryptionKey{Name: name}))
	c.WaitUntilKeysAreActive()
}

// RestartWithRootKeys restarts servers with rootKeys, one after another.
func (c *Cluster) RestartWithRootKeys(rootKeys *encryption.RootKeys, servers ...*Server) {
	c.T.Helper()
	for _, s := range servers {
		c.CrashServers(s)
		s.RootKeys = rootKeys
		c.StartServers(s)
		c.WaitUntil("every drive is in service", func() bool {
			return !slices.ContainsFunc(c.GetStatus().Drives, func(drive control.DriveStatus) bool { return drive.State != control.HealthUp })
		})
	}
}

// searchedPieceBytes is too long for a match by chance. A search for a whole text would miss one
// of which compression has replaced four bytes, or that crosses the end of a block.
const searchedPieceBytes = 10

// FindStoredTexts returns those of texts of which a file on a drive or SSD, or an object of the tier, contains a piece.
func (c *Cluster) FindStoredTexts(texts ...string) (found []string) {
	search := func(content []byte) {
		for _, text := range texts {
			for piece := range slices.Chunk([]byte(text), searchedPieceBytes) {
				if len(piece) == searchedPieceBytes && !slices.Contains(found, text) && bytes.Contains(content, piece) {
					found = append(found, text)
				}
			}
		}
	}
	for _, object := range c.Tier.GetObjects() {
		search(object)
	}
	for _, s := range c.Servers {
		for _, device := range append([]*drivetest.FS{s.SSD}, s.Drives...) {
			if device == nil {
				continue
			}
			image := device.CrashClone(nil) // Its files do not change during the search.
			for _, name := range image.ListFiles(".") {
				content, err := image.ReadRawFile(name)
				require.NoError(c.T, err)
				search(content)
			}
		}
	}
	return found
}
