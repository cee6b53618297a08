package packer

import (
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
)

const (
	// flushBytes is how much an extent collects before it writes stripes, where the journal shares the drive.
	// The tail is then in memory, and short.
	flushBytes = 500 << 10
	// maxUnflushedBytes bounds such a tail: appends beyond it wait for their stripes.
	maxUnflushedBytes = 8 * flushBytes

	// maxCellWrites is how many writes of staged cells are joined while they are due. They take no memory at the writer.
	maxCellWrites = 4
	// writesPerSync amortizes the seeks of a sync: the filesystem's log, the inode and the table of synced prefixes.
	writesPerSync = 2
	// maxWritesPerSync applies while further writes are due, or follow each other within fastWriteInterval.
	maxWritesPerSync  = 4
	fastWriteInterval = 2 * time.Second
	// writesPerStagedExtent gives shard files of 65 MB, which compaction can rewrite in seconds.
	writesPerStagedExtent = 8
	// smallBodyCellFrames gives cells of 253 KB, four times the largest small body, and stripes that fill quickly.
	smallBodyCellFrames = format.IOFrames / 4
	// maxStagedFragments bounds the journals' index of one extent to 2 MiB, however tiny its bodies are.
	maxStagedFragments = 1 << 16
	// maxBacklogBytes is what a setPacker stages beyond one write for each open extent. It absorbs bursts of a few
	// seconds.
	maxBacklogBytes = 512 << 20
	// maxBackgroundFlushes is how many extents of a setPacker write stripes at once while no client waits for that.
	// A seal retires all of them together. With two, the drives do not idle between short tails.
	maxBackgroundFlushes = 2
	// minDrainedBytes is the shortest tail for which an extent is closed to make room in a journal that is half full.
	minDrainedBytes = 1 << 20
	// maxStagingWait is how long a body waits for room in the journals. It covers the draining of a few extents.
	maxStagingWait = 5 * time.Second
	// degradedStagingWait replaces it while a member is down or has just restarted. It covers an election, a lease and the repair of a tail.
	degradedStagingWait = members.LeaseDuration + 4*time.Second
	// MaxStagedIdleTime lets a trickle of bodies fill several stripes before a hard disk seeks for them.
	MaxStagedIdleTime = 10 * time.Minute
	// maxUnresponsiveTime is how long staged bytes wait for an unresponsive member before repair protects them again.
	maxUnresponsiveTime = 10 * time.Second
)

// packingPolicy holds the sizes and times in which the shared extents of one class of bodies differ.
type packingPolicy struct {
	// isStaged means that the journals are on SSDs. Every body is then acknowledged from them alone, and
	// stripes are assembled from them much later. Otherwise a larger body waits for its full stripes.
	isStaged bool
	isSmall  bool

	maxCellFrames int
	// maxExtentBytes is 0 if it depends on the layout.
	maxExtentBytes int64
	// An extent is closed after maxIdleTime without appends, or after
	// maxOpenTime, because only closed extents are compacted and dropped.
	maxIdleTime, maxOpenTime time.Duration
}

func choosePackingPolicy(isStaged, isSmall bool) packingPolicy {
	policy := packingPolicy{
		isStaged:    isStaged,
		isSmall:     isSmall,
		maxIdleTime: 20 * time.Second,
		maxOpenTime: 10 * time.Minute,
	}
	switch {
	case isStaged:
		policy.maxCellFrames, policy.maxIdleTime, policy.maxOpenTime = format.LargeCellFrames, MaxStagedIdleTime, 24*time.Hour
		if isSmall {
			policy.maxCellFrames = smallBodyCellFrames
		}
	case isSmall:
		policy.maxExtentBytes = 64 << 20
	default:
		policy.maxExtentBytes = 256 << 20
	}
	return policy
}

// getMaxExtentBytes returns the length at which an extent takes no more bodies.
func (p *packingPolicy) getMaxExtentBytes(layout *base.Layout) int64 {
	if p.isStaged {
		return writesPerStagedExtent * p.getWriteBytes(layout)
	}
	return p.maxExtentBytes
}

// getWriteBytes returns the most logical bytes that one write of stripes takes.
func (p *packingPolicy) getWriteBytes(layout *base.Layout) int64 {
	if p.isStaged {
		return base.GetStagedWriteBytes(layout)
	}
	return layout.GetMaxChunkBytes()
}

// getCellFrameLimit keeps the cells of shared extents small on small drives. A short last stripe wastes up to
// a cell on a drive, which for all open extents together then stays within half of the drive's reserve.
func getCellFrameLimit(set *members.Set) int {
	// A slot group has an extent at the leader, and one for each size class at another member.
	const maxOpenExtents = 3 * clustermap.SlotCount / base.MaxSlotGroupWidth
	return int(set.GetReservedBytes() / 2 / maxOpenExtents / format.FrameBytes)
}
