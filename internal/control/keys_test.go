package control_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

func newKeyRequest(id string) control.Request {
	return control.Request{Kind: control.KindKeyCreate,
		Key: clustermap.AccessKey{ID: id, Secret: "new-secret", Permission: clustermap.PermissionAdmin}}
}

func TestRevokedSecretStaysInvalidOnAStaleNode(t *testing.T) {
	runWithCluster(t, []int{6, 3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(newKeyRequest("second"))
		leader, stale := c.getLeader(), c.servers[7]
		c.Partition([]string{leader.address}, []string{stale.address})
		c.requireApplied(control.Request{Kind: control.KindKeyRevoke, Name: accessKey})
		recreation := c.executeCommand(newKeyRequest(accessKey))
		require.NotEqual(t, http.StatusOK, stale.sendS3Request(http.MethodPut, "/archive/key-0", []byte("body")).Code)
		require.Contains(t, recreation.Message, "was revoked")
	})
}

func TestLeaderRefusesTheCommandOfARevokedKey(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(_ *testing.T, c *testCluster) {
		c.requireApplied(newKeyRequest("second"))
		revocation := control.Request{ID: "repeated", Kind: control.KindKeyRevoke, Name: "second", Actor: "second"}
		c.requireApplied(revocation)
		c.requireApplied(revocation)
		for _, request := range []control.Request{newKeyRequest("third"), {Kind: control.KindRebalanceStart}} {
			request.Actor = "second"
			c.requireRefused(request, "was revoked")
		}
	})
}
