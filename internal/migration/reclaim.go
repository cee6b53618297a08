package migration

import (
	"context"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// reclaimer removes, while no run is active, the sealed records that clients have
// deleted at their owner. It moves only tombstones, whose versions may take space at
// the owner, as after a reversed decommission, or on another source.
type reclaimer struct {
	*Service
	set *catalogserver.Set
	// tombstoneCounts holds the owner's count when each range was last reclaimed.
	tombstoneCounts map[catalog.Fence]int64
}

func newReclaimer(s *Service, set *catalogserver.Set) *reclaimer {
	return &reclaimer{s, set, map[catalog.Fence]int64{}}
}

func (r *reclaimer) reclaimDeleted(ctx context.Context) error {
	ranges, err := planRanges(r.config.View.GetMap(), r.set.ID(), 0, r.set.GetSlotStates())
	if len(ranges) == 0 {
		clear(r.tombstoneCounts)
		return err
	}
	for _, fence := range ranges {
		if r.set.GetRun() != 0 {
			return nil
		}
		count, err := r.config.Catalog.CountTombstones(ctx, fence.Target, fence.Slots)
		if err != nil {
			return err
		}
		sealedCount, err := r.config.Catalog.CountTombstones(ctx, fence.Source.Set, fence.Slots)
		if err != nil {
			return err
		}
		if count != r.tombstoneCounts[fence] || sealedCount > 0 {
			if err := r.reclaimRange(ctx, fence); err != nil {
				return err
			}
			r.tombstoneCounts[fence] = count
		}
	}
	return nil
}

func (r *reclaimer) reclaimRange(ctx context.Context, fence catalog.Fence) error {
	hasRoom := func(size batchSize, _ recordSize) bool {
		return size.work.Records < maxEntryRecords && size.encodedBytes < maxEntryBytes
	}
	for after := record.Key(nil); ; {
		b, err := readBatch(r.set, fence, after, nil, hasRoom)
		if b == nil {
			return err
		}
		entries, err := b.decodeEntries()
		if err != nil {
			return err
		}
		tombstones := slices.DeleteFunc(slices.Clone(entries),
			func(e catalog.WalkEntry) bool { return e.Value.IsLive() })
		if len(tombstones) > 0 {
			if _, err := r.config.Catalog.Import(ctx, fence, tombstones); err != nil {
				return err
			}
		}
		receipts, err := r.config.Catalog.ReadReceipts(ctx, fence, entries)
		if err != nil {
			return err
		}
		if err := r.config.Catalog.Remove(ctx, fence, entries, receipts); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, reclaimEntryDelay); err != nil {
			return err
		}
		after = b.last
	}
}
