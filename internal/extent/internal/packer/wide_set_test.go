package packer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
)

func TestStagedBodiesOfAWideSetKeepTheirProtection(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 26, 6, func(t *testing.T, c *extenttest.Cluster) {
		for member, disk := range c.Drives {
			c.RestartMember(member, disk) // It then has the Packer that readers ask.
		}
		c.PackBodies(300, 60_000, 1)
		uploadParts(c, 12, 12) // more than a stripe
		lostFirst, lostLater := []int{0, 1, 2, 3, 4, 5}, []int{6, 7, 8, 9, 10, 11}
		c.Crash(c.GetWriterAddress())
		c.RequireBodiesWithout(lostFirst...)

		for _, member := range lostFirst {
			c.Crash(extenttest.GetAddress(member))
		}
		_, err := c.RepairExtents(rebuild.RepairEnds) // It stages the tails again on the other members.
		require.ErrorIs(t, err, base.ErrUnavailable)
		c.RequireBodiesWithout(lostLater...)

		for _, member := range lostFirst {
			c.RestartEmpty(member)
		}
		extenttest.AwaitReconnection()
		c.RequireRepair(rebuild.RepairEnds)
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireBodiesWithout(lostLater...)
	})
}
