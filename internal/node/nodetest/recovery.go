package nodetest

import (
	"context"
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
)

// RecoverGroup runs `cluster recover --discard-archive` on the server. Set zero is the control group.
func (s *Server) RecoverGroup(set clustermap.SetID, fencedNodes ...string) error {
	_, err := s.GetAgent().ForceRecovery(context.Background(), control.RecoveryRequest{Set: set, Fence: fencedNodes, DiscardsArchive: true})
	return err
}

// RecoverWithoutMajority runs `cluster recover --powered-off --discard-archive` on gateway, and requires success.
// For the control group it then creates the admin key with which the servers sign from now on.
func (c *Cluster) RecoverWithoutMajority(gateway *Server, set clustermap.SetID, fencedNodes ...string) {
	c.T.Helper()
	_, err := gateway.GetAgent().ForceRecovery(c.T.Context(),
		control.RecoveryRequest{Set: set, Fence: fencedNodes, DiscardsArchive: true, LastResortOptions: control.LastResortOptions{IsPoweredOff: true}})
	require.NoError(c.T, err)
	if set == 0 {
		c.ReplaceAdminKey(gateway)
	}
}

// ReleaseDeletionHolds waits for a deletion hold, and releases all that exist then.
func (c *Cluster) ReleaseDeletionHolds() {
	c.T.Helper()
	c.WaitUntil("a deletion hold is placed and confirmed", func() bool {
		for _, set := range c.GetAgent().GetMap().ListLiveSets() {
			if summary, err := c.GetGateway().GetServices().Catalog.GetSummary(c.T.Context(), set); err == nil && summary.UnheldLoss != nil {
				return false
			}
		}
		return settings.DeletionHolds.Count(c.GetAgent().GetSettings()) > 0
	})
	var release settings.ReleaseDeletionHold
	for _, hold := range settings.DeletionHolds.List(c.GetAgent().GetSettings()) {
		release.Sets = append(release.Sets, hold.Set)
	}
	c.RequireApplied(c.NewSettingsRequest(release))
}

// ReplaceAdminKey creates an admin key through gateway, with which the servers sign from now on.
func (c *Cluster) ReplaceAdminKey(gateway *Server) {
	c.T.Helper()
	key := clustermap.AccessKey{ID: fmt.Sprint(AccessKey, "-", control.NewOperationID()), Secret: SecretKey, Permission: clustermap.PermissionAdmin}
	operation, err := gateway.GetAgent().Execute(c.T.Context(), control.Request{ID: key.ID, Kind: control.KindKeyCreate, Key: key})
	require.NoError(c.T, err)
	require.Equal(c.T, control.OperationApplied, operation.State, operation.Message)
	for _, s := range c.Servers {
		s.accessKey = key.ID
	}
}
