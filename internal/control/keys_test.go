package control_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func newKeyRequest(id string) control.Request {
	return control.Request{Kind: control.KindKeyCreate,
		Key: clustermap.AccessKey{ID: id, Secret: "new-secret", Permission: clustermap.PermissionAdmin}}
}

func TestRevokedSecretStaysInvalidOnAStaleNode(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		leader, stale := c.GetLeader(), c.Servers[7]
		c.Partition([]string{leader.Address}, []string{stale.Address})
		c.RequireApplied(control.Request{Kind: control.KindKeyRevoke, Name: nodetest.AccessKey})
		recreation := c.ExecuteCommand(newKeyRequest(nodetest.AccessKey))
		require.NotEqual(t, http.StatusOK, stale.SendS3Request(http.MethodPut, "/archive/key-0", []byte("body")).Code)
		require.Contains(t, recreation.Message, "was revoked")
	})
}

func TestLeaderRefusesTheCommandOfARevokedKey(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		revocation := control.Request{ID: "repeated", Kind: control.KindKeyRevoke, Name: "second", Actor: "second"}
		c.RequireApplied(revocation)
		c.RequireApplied(revocation)
		for _, request := range []control.Request{newKeyRequest("third"), {Kind: control.KindRebalanceStart}} {
			request.Actor = "second"
			c.RequireRefused(request, "was revoked")
		}
	})
}
