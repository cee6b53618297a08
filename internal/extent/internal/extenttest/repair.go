package extenttest

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/record"
)

// SkipPause is a Pace that never blocks.
func SkipPause(context.Context) error { return nil }

// SkipRepairPause is a RepairPace that never blocks.
func SkipRepairPause(context.Context, int64) error { return nil }

// RepairExtents closes every extent, as lease expiry does, repairs it, and returns the bytes written.
func (c *Cluster) RepairExtents(scope rebuild.RepairScope) (writtenBytes int64, failure error) {
	for _, listed := range c.Registry.ListExtents() {
		descriptor, err := c.Registry.CloseExtent(c.Test.Context(), SetID, listed.ID, base.CloseAtReferencedLength)
		require.NoError(c.Test, err)
		result, err := c.Maintainer.RepairExtent(c.Test.Context(), descriptor, scope, SkipRepairPause)
		if writtenBytes += result.WrittenBytes; err != nil {
			failure = err
		}
	}
	return writtenBytes, failure
}

// RequireRepair is RepairExtents, which must succeed.
func (c *Cluster) RequireRepair(scope rebuild.RepairScope) int64 {
	c.Test.Helper()
	writtenBytes, err := c.RepairExtents(scope)
	require.NoError(c.Test, err)
	return writtenBytes
}

// FindIncompleteMembers lists every drive, and returns the members that lack their shard of an extent.
func (c *Cluster) FindIncompleteMembers(descriptor base.Descriptor) []int {
	listings := make([]map[record.ExtentID]int64, len(c.Drives))
	for member := range listings {
		var err error
		listings[member], err = c.Maintainer.ListShards(c.Test.Context(), member, descriptor.ID, descriptor.ID)
		require.NoError(c.Test, err)
	}
	return rebuild.FindIncompleteMembers(descriptor, listings).ListMembers()
}

// requireSoundInventory checks that a scrub passes on every shard that an inventory takes as complete.
func (c *Cluster) requireSoundInventory() {
	for _, descriptor := range c.Registry.ListExtents() {
		incomplete := c.FindIncompleteMembers(descriptor)
		shardErrors, err := c.Maintainer.ScrubExtent(c.Test.Context(), descriptor, SkipPause)
		require.NoError(c.Test, err)
		for shard, err := range shardErrors {
			if err != nil {
				require.Contains(c.Test, incomplete, int(descriptor.Layout.Members[shard]), "%v", err)
			}
		}
	}
}
