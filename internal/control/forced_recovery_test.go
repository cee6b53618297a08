package control_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The journals keep pieces of the extents that only the lost part of the log has opened.
func TestWritesAfterAForcedRecoveryDoNotReadLostBodies(t *testing.T) {
	runWithSSDs(t, []int{6}, func(t *testing.T, c *testCluster) {
		voters := c.listCatalogVoters()
		c.crashServers(voters[3:]...)
		surviving := maps.Clone(c.objects)
		c.putObjects(30, 3000)
		c.putObjects(30, 103_000)
		c.objects = surviving

		c.crashServers(voters[:3]...)
		for _, s := range voters[:3] {
			names, err := s.ssd.List(".")
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasPrefix(name, "catalog-") {
					require.NoError(t, s.ssd.RemoveAll(name))
				}
			}
		}
		c.startServers(voters...)
		time.Sleep(time.Minute)
		require.NoError(t, c.getAgent().ForceRecovery(t.Context(), 1, accessKey))

		c.putObjects(40, 90_000)
		c.putObjects(40, 2000)
		c.requireObjectsReadable()
		require.NoError(t, c.getGateway().GetServices().Repair.CloseSharedExtents(t.Context(), 1))
		time.Sleep(30 * time.Second)
		c.requireObjectsReadable()
		c.waitUntilHealthy()
	})
}
