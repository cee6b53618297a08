package extent

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/record"
)

// skipPause is a Pace that never blocks.
func skipPause(context.Context) error { return nil }

// skipRepairPause is a RepairPace that never blocks.
func skipRepairPause(context.Context, int64) error { return nil }

// repairExtents closes every extent, as lease expiry does, repairs it, and returns the bytes written.
func (c *testCluster) repairExtents(scope RepairScope) (writtenBytes int64, failure error) {
	for _, listed := range c.registry.listExtents() {
		descriptor, err := c.registry.CloseExtent(c.test.Context(), testSet, listed.ID, CloseAtReferencedLength)
		require.NoError(c.test, err)
		result, err := c.maintainer.RepairExtent(c.test.Context(), descriptor, scope, skipRepairPause)
		if writtenBytes += result.WrittenBytes; err != nil {
			failure = err
		}
	}
	return writtenBytes, failure
}

// requireRepair is repairExtents, which must succeed.
func (c *testCluster) requireRepair(scope RepairScope) int64 {
	c.test.Helper()
	writtenBytes, err := c.repairExtents(scope)
	require.NoError(c.test, err)
	return writtenBytes
}

// findIncompleteMembers lists every drive, and returns the members that lack their shard of an extent.
func (c *testCluster) findIncompleteMembers(descriptor Descriptor) []int {
	listings := make([]map[record.ExtentID]int64, len(c.drives))
	for member := range listings {
		var err error
		listings[member], err = c.maintainer.ListShards(c.test.Context(), member, descriptor.ID, descriptor.ID)
		require.NoError(c.test, err)
	}
	return FindIncompleteMembers(descriptor, listings).ListMembers()
}

// requireSoundInventory checks that a scrub passes on every shard that an inventory takes as complete.
func (c *testCluster) requireSoundInventory() {
	for _, descriptor := range c.registry.listExtents() {
		incomplete := c.findIncompleteMembers(descriptor)
		shardErrors, err := c.maintainer.ScrubExtent(c.test.Context(), descriptor, skipPause)
		require.NoError(c.test, err)
		for shard, err := range shardErrors {
			if err != nil {
				require.Contains(c.test, incomplete, int(descriptor.Layout.Members[shard]), "%v", err)
			}
		}
	}
}
