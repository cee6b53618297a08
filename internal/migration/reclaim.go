package migration

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// reclaimer removes the sealed records that clients have deleted at their owner, in the slots
// that no run is walking. It moves only tombstones, whose versions may take space at
// the owner, as after a reversed decommission, or on another source.
type reclaimer struct {
	*Service
	set *catalogserver.Set
	// tombstoneCounts holds the owner's count when each range was last reclaimed.
	tombstoneCounts map[catalog.Fence]int64
}

func (s *Service) runReclaimer(ctx context.Context, set *catalogserver.Set) {
	r := &reclaimer{s, set, map[catalog.Fence]int64{}}
	for ctx.Err() == nil {
		changed := set.StateChanged()
		if err := r.reclaimDeleted(ctx); err != nil {
			s.config.Logger.Debug("reclaiming deleted versions failed", "set", set.ID(), "error", err)
		}
		select {
		case <-changed:
		case <-time.After(reclaimInterval):
		case <-ctx.Done():
		}
	}
}

// listUnwalkedStates returns the states of all slots or, during a run, of those that the set keeps.
func (r *reclaimer) listUnwalkedStates(run clustermap.RunID) (states []catalog.SlotState) {
	table := catalog.SlotTable(r.set.GetSlotStates())
	if run == 0 {
		return table
	}
	for _, slots := range r.config.View.GetMap().ListDivertedSlots(r.set.ID()) {
		states = append(states, table.GetStates(slots)...)
	}
	return states
}

func (r *reclaimer) reclaimDeleted(ctx context.Context) error {
	run := r.set.GetRun()
	ranges, err := planRanges(r.config.View.GetMap(), r.set.ID(), run, r.listUnwalkedStates(run))
	if len(ranges) == 0 {
		clear(r.tombstoneCounts)
		return err
	}
	for _, fence := range ranges {
		if r.set.GetRun() != run {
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
	hasSpace := func(size batchSize, _ recordSize) bool {
		return size.work.Records < maxEntryRecords && size.encodedBytes < maxEntryBytes
	}
	for after := record.Key(nil); ; {
		b, err := readBatch(r.set, fence, after, nil, hasSpace)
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
		// The owner's revision of an empty or tiered version covers the source's record, but is counted only once that is imported.
		for index := range receipts {
			if !receipts[index].IsTombstone() {
				receipts[index] = catalog.Receipt{}
			} else if err := r.dropSegments(ctx, fence, entries[index]); err != nil {
				return err
			}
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

// dropSegments frees what a stopped run has copied of a deleted version. It precedes the removal
// of the record, after which nothing names those segments. A body that fits any batch has none.
func (r *reclaimer) dropSegments(ctx context.Context, fence catalog.Fence, deleted catalog.WalkEntry) error {
	if deleted.Value.Location().Size() <= min(r.limits.BatchShardBytes, minBatchBytes) {
		return nil
	}
	return r.config.Catalog.DropSegments(ctx, fence, catalog.GetBodyID(deleted))
}
