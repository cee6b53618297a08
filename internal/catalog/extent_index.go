package catalog

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// ExtentClass names one list of a set's extent index. The lists hold only closed extents.
type ExtentClass uint8

// The lists, each with the meaning of its ranks.
const (
	// ExtentsUnreferenced can be dropped. Their rank is 0.
	ExtentsUnreferenced ExtentClass = iota
	// ExtentsWithGarbage are ranked by their live share, in units of 1/LiveRankCount.
	// Those with less than one unit of garbage are left out.
	ExtentsWithGarbage
	// ExtentsInefficient have small shard files or small cells. They are ranked by their first slot.
	ExtentsInefficient
	// ExtentsByWidth are all referenced extents, ranked by their number of shards.
	ExtentsByWidth
	// ExtentClassCount is not a class.
	ExtentClassCount
)

// LiveRankCount orders extents finely enough for compaction, while a delete rarely changes an extent's rank.
const LiveRankCount = 20

// ExtentIndexEntry is an extent's position in one list.
type ExtentIndexEntry struct {
	Rank uint16
	ID   record.ExtentID
}

// ExtentTotals sums a set's extent table. Sizes are logical.
type ExtentTotals struct {
	// IsComplete is false while a catalog of release 0.1.0 is being indexed. Totals and lists then cover a part of it.
	IsComplete bool
	// NextID is above the ID of every extent.
	NextID record.ExtentID

	Count, OpenCount                  int64
	StoredBytes, LiveBytes, DeadBytes int64
	// CountByWidth is indexed by the number of shards.
	CountByWidth [clustermap.MaxSetSize + 1]int64
}

// NoRank means that a list does not hold an extent.
const NoRank = -1

// RankExtent returns an extent's rank in each list, or NoRank.
func RankExtent(d *extent.Descriptor) [ExtentClassCount]int {
	ranks := [...]int{NoRank, NoRank, NoRank, NoRank}
	switch {
	case !d.Closed:
		return ranks
	case d.LiveBytes == 0:
		ranks[ExtentsUnreferenced] = 0
		return ranks
	}
	if rank := d.LiveBytes * LiveRankCount / (d.LiveBytes + d.GetDeadBytes()); rank < LiveRankCount-1 {
		ranks[ExtentsWithGarbage] = int(rank)
	}
	if d.HasSmallShards() || d.HasSmallCells() {
		ranks[ExtentsInefficient] = int(d.Layout.Slots.First)
	}
	ranks[ExtentsByWidth] = len(d.Layout.Members)
	return ranks
}
