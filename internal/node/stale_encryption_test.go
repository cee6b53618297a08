package node_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/control"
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

func TestStaleGatewayStoresNoPlainBodyAfterEncryptionBegins(t *testing.T) {
	runWithMissedEncryptionStart(t, func(t *testing.T, c *nodetest.Cluster, gateway *nodetest.Server) {
		response := gateway.SendS3Request(http.MethodPut, archivePath+"/first", generateMaster(1<<20)) // the gateway stores it before its commit
		require.Empty(t, c.FindStoredTexts(plaintextProbe))
		require.Equal(t, http.StatusOK, response.Code)
		requireEncryption(t, response.Header(), "AES256", "")
	})
}

func TestStaleGatewayCreatesNoPlainUploadAfterEncryptionBegins(t *testing.T) {
	runWithMissedEncryptionStart(t, func(t *testing.T, _ *nodetest.Cluster, gateway *nodetest.Server) {
		requireEncryption(t, requireS3Success(t, gateway, http.MethodPost, archivePath+"/key?uploads", ""), "AES256", "")
	})
}

func TestRotationRefusesOnlyTheUploadsThatBeginAfterItOnAStaleNode(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second) // the preferred leader takes over
		others := slices.DeleteFunc(slices.Clone(c.Servers[3:]), func(s *nodetest.Server) bool { return s == c.GetLeader() })
		current, stale := others[0], others[1]
		bodyReader, bodyWriter := io.Pipe()
		request, status := httptest.NewRequest(http.MethodPut, archivePath+"/slow", bodyReader), make(chan int)
		request.ContentLength = 4
		auth.NewSigner(nodetest.AccessKey, nodetest.SecretKey, "us-east-1").Sign(request, auth.UnsignedPayload, time.Now())
		go func() {
			recorder := httptest.NewRecorder()
			current.ServeHTTP(recorder, request)
			status <- recorder.Code
		}()
		c.RefuseTunnels()
		leader := c.GetLeader()
		cutLink(c, stale, leader)
		rotation := c.NewSettingsRequest(settings.RotateKeys{})
		rotation.ID = control.NewOperationID()
		_, err := leader.GetAgent().Execute(t.Context(), rotation)
		require.NoError(t, err)
		c.WaitUntil("the rotation has ended", func() bool { return leader.GetAgent().GetSettings().GetPendingRevision() == 0 })

		require.Equal(t, http.StatusServiceUnavailable, stale.SendS3Request(http.MethodPut, archivePath+"/new", []byte("body")).Code)
		requireS3Success(t, stale, http.MethodPut, archivePath+"/new", "body")
		c.Heal()
		c.CreateEncryptionKey("later")
		_, err = bodyWriter.Write([]byte("body"))
		require.NoError(t, errors.Join(err, bodyWriter.Close()))
		require.Equal(t, http.StatusOK, <-status)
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

func TestStaleGatewayWithoutARootKeyStoresNoPlainBodyAfterEncryptionBegins(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 6}, func(t *testing.T, c *nodetest.Cluster) {
				gateway := c.Servers[8]
				c.RestartWithRootKeys(nodetest.GenerateRootKeys(t), c.Servers[:8]...)
				c.CrashServers(gateway)
				c.WaitUntil("the gateway has no control vote", func() bool { return !slices.Contains(c.ListControlVoters(), gateway) })
				// The preferred leader of set 1 must not be the control leader.
				setLeader := c.ListCatalogVoters()[0]
				c.CrashServers(setLeader)
				c.GetStatus()
				c.StartServers(setLeader, gateway)
				time.Sleep(20 * time.Second)
				leader := c.GetLeader()
				require.NotSame(t, setLeader, leader)
				require.NotSame(t, gateway, leader)
				require.NoError(t, gateway.GetAgent().Sync(t.Context())) // The lease is as new as it can be.

				c.RefuseTunnels()
				cutLink(c, gateway, leader)
				_, err := leader.GetAgent().GetEncryptionStatus(t.Context()) // The leader notices the silence.
				require.NoError(t, err)
				request := c.NewSettingsRequest(settings.RotateKeys{})
				request.ID = control.NewOperationID()
				_, err = leader.GetAgent().Execute(t.Context(), request)
				require.NoError(t, err)
				c.WaitUntil("the status says that new bodies are encrypted", func() bool {
					status, err := leader.GetAgent().GetEncryptionStatus(t.Context())
					return err == nil && status.IsEncrypting
				})
				if isRestarted {
					c.CrashServers(gateway)
					c.StartServers(gateway)
				}
				require.Empty(t, gateway.GetAgent().GetSettings().GetEncryption().RootKeyID)
				response := gateway.SendS3Request(http.MethodPut, archivePath+"/first", generateMaster(1<<20))
				require.Empty(t, c.FindStoredTexts(plaintextProbe))
				require.Equal(t, http.StatusServiceUnavailable, response.Code)
			})
		})
	}
}
