package node_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

// runWithMissedEncryptionStart runs test with a gateway that reaches set 1, and whose link to the control leader failed before encryption began.
func runWithMissedEncryptionStart(t *testing.T, test func(t *testing.T, c *nodetest.Cluster, gateway *nodetest.Server)) {
	nodetest.RunWithSSDs(t, []int{3, 6}, func(t *testing.T, c *nodetest.Cluster) {
		// A stopped node without the root key defers the start of encryption until the rotation.
		c.RestartWithRootKeys(nodetest.GenerateRootKeys(t), c.Servers[:8]...)
		c.CrashServers(c.Servers[8])
		c.WaitUntil("the stopped node has no control vote", func() bool { return !slices.Contains(c.ListControlVoters(), c.Servers[8]) })

		// The preferred leader of set 1 must not be the control leader.
		setLeader := c.ListCatalogVoters()[0]
		c.CrashServers(setLeader)
		c.GetStatus()
		c.StartServers(setLeader)
		time.Sleep(20 * time.Second)
		gateway, leader := c.Servers[7], c.GetLeader()
		require.NotSame(t, setLeader, leader)
		if gateway == leader {
			gateway = c.Servers[6]
		}

		c.RefuseTunnels()
		cutLink(c, gateway, leader)
		request := c.NewSettingsRequest(settings.RotateKeys{})
		request.ID = control.NewOperationID()
		_, err := leader.GetAgent().Execute(t.Context(), request)
		require.NoError(t, err)
		c.WaitUntil("the status says that new bodies are encrypted", func() bool {
			status, err := leader.GetAgent().GetEncryptionStatus(t.Context())
			return err == nil && status.IsEncrypting && len(status.WaitingNodes) == 0
		})
		require.False(t, gateway.GetAgent().GetSettings().IsEncrypting())
		test(t, c, gateway)
	})
}

func TestKnownIssueStaleGatewayStoresAPlainBodyAfterEncryptionBegins(t *testing.T) {
	runWithMissedEncryptionStart(t, func(t *testing.T, c *nodetest.Cluster, gateway *nodetest.Server) {
		var violation error
		response := gateway.SendS3Request(http.MethodPut, archivePath+"/first", generateMaster(1000))
		if len(c.FindStoredTexts(plaintextProbe)) > 0 {
			violation = errors.New("a drive holds the plain body of a PUT that began after the status said that new bodies are encrypted")
			require.Equal(t, http.StatusOK, response.Code)
			requireEncryption(t, response.Header(), "", "")
			requireEncryption(t, requireS3Success(t, gateway, http.MethodHead, archivePath+"/first", ""), "", "")
		}
		// The set's reply has made the gateway fetch the settings.
		requireEncryption(t, requireS3Success(t, gateway, http.MethodPut, archivePath+"/second", "body"), "AES256", "")
		knownissue.ExpectFailure(t, "bug-stale-gateway-misses-the-start-of-encryption.md", violation)
	})
}

func TestStaleGatewayEncryptsOnRequestAfterEncryptionBegins(t *testing.T) {
	runWithMissedEncryptionStart(t, func(t *testing.T, c *nodetest.Cluster, gateway *nodetest.Server) {
		response := gateway.SendS3Request(http.MethodPut, archivePath+"/key", generateMaster(1000), sseHeader, "AES256")
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		requireEncryption(t, response.Header(), "AES256", "")
		require.Empty(t, c.FindStoredTexts(plaintextProbe))
	})
}
