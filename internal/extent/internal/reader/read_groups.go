package reader

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/record"
)

// ReadGroup is equal for ranges that ReadRanges would probably ask of one member. A call for each group sends
// no more requests than one call for all, and no range waits for the member or the lookup of another.
type ReadGroup struct {
	Set    clustermap.SetID
	member int
}

// The groups of ranges that are not asked of their data shard at once.
const (
	groupUncachedExtents = -1 - iota
	groupTails
)

// GetReadGroup returns the group of the first byte of requested. It does not block.
func (c *ReadClient) GetReadGroup(set clustermap.SetID, requested record.Range) ReadGroup {
	var extent *members.Extent
	if target, err := c.client.FindSet(set); err == nil {
		extent = target.FindCachedExtent(requested.Extent)
	}
	switch {
	case extent == nil:
		return ReadGroup{set, groupUncachedExtents}
	case requested.End() > extent.TailStart.Load():
		return ReadGroup{set, groupTails}
	}
	shard, _, _ := extent.LocateOffset(requested.Offset)
	return ReadGroup{set, int(extent.Members[shard])}
}

// LoadLayout caches the layout of an extent, so that a later read needs no lookup. That read reports any error.
func (c *ReadClient) LoadLayout(ctx context.Context, set clustermap.SetID, id record.ExtentID) {
	if target, err := c.client.FindSet(set); err == nil && target.FindCachedExtent(id) == nil {
		// A longer lookup is waiting for a leader, and the read would wait again.
		ctx, cancel := context.WithTimeout(ctx, members.MinInteractiveHedge)
		defer cancel()
		_, _ = target.GetExtent(ctx, id)
	}
}
