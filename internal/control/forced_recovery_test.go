package control_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// The journals keep pieces of the extents that only the lost part of the log has opened.
func TestWritesAfterAForcedRecoveryDoNotReadLostBodies(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		voters := c.ListCatalogVoters()
		time.Sleep(time.Second) // so that the two survivors, which a commit does not need, have every entry
		c.CrashServers(voters[4:]...)
		surviving := maps.Clone(c.Objects)
		c.PutObjects(30, 3000)
		c.PutObjects(30, 103_000)
		c.Objects = surviving

		c.CrashServers(voters[:4]...)
		for _, s := range voters[:4] {
			names, err := s.SSD.List(".")
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasPrefix(name, "catalog-") {
					require.NoError(t, s.SSD.RemoveAll(name))
				}
			}
		}
		c.StartServers(voters...)
		time.Sleep(time.Minute)
		require.NoError(t, c.GetGateway().RecoverGroup(1))

		c.PutObjects(40, 90_000)
		c.PutObjects(40, 2000)
		c.RequireObjectsReadable()
		require.NoError(t, c.GetGateway().GetServices().Repair.CloseSharedExtents(t.Context(), 1))
		time.Sleep(30 * time.Second)
		c.RequireObjectsReadable()
		c.ReleaseDeletionHolds()
		c.WaitUntilHealthy()
	})
}
