package extent

import (
	"github.com/poolstore/poolstore/internal/clustermap"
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
func (c *Client) GetReadGroup(set clustermap.SetID, requested record.Range) ReadGroup {
	var extent *extentHandle
	if target, err := c.findSet(set); err == nil {
		extent = target.findCachedExtent(requested.Extent)
	}
	switch {
	case extent == nil:
		return ReadGroup{set, groupUncachedExtents}
	case requested.End() > extent.tailStart.Load():
		return ReadGroup{set, groupTails}
	}
	shard, _, _ := extent.LocateOffset(requested.Offset)
	return ReadGroup{set, int(extent.Members[shard])}
}
