package extent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStagedBodiesOfAWideSetKeepTheirProtection(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 26, 6, func(t *testing.T, c *testCluster) {
		for member, disk := range c.drives {
			c.restartMember(member, disk) // It then has the Packer that readers ask.
		}
		c.packBodies(300, 60_000, 1)
		uploadParts(c, 12, 12) // more than a stripe
		lostFirst, lostLater := []int{0, 1, 2, 3, 4, 5}, []int{6, 7, 8, 9, 10, 11}
		c.Crash(c.getWriterAddress())
		c.requireBodiesWithout(lostFirst...)

		for _, member := range lostFirst {
			c.Crash(getAddress(member))
		}
		_, err := c.repairExtents(RepairEnds) // It stages the tails again on the other members.
		require.ErrorIs(t, err, ErrUnavailable)
		c.requireBodiesWithout(lostLater...)

		for _, member := range lostFirst {
			c.restartEmpty(member)
		}
		awaitReconnection()
		c.requireRepair(RepairEnds)
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireBodiesWithout(lostLater...)
	})
}
