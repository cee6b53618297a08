package migration

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// reclaimer removes the sealed records that clients have deleted at their owner, in the slots
// that no walk is about to empty. It moves only tombstones, whose versions may take space at
// the owner, as after a reversed decommission, or on another source.
type reclaimer struct {
	*Service
	set *catalogserver.Set
	// isInterrupted, unless nil, ends the scan of a range.
	isInterrupted func(catalog.Fence) bool
	// isArchiveLate is set for the rest of a pass, each of which has its own copy of the reclaimer.
	isArchiveLate bool
}

// ownerPass is the state of the passes over one owner's ranges. Each owner has its own, so that it holds up no other.
type ownerPass struct {
	isRunning atomic.Bool
	// tombstoneCounts holds the owner's count when each range was last reclaimed.
	tombstoneCounts map[catalog.Fence]int64
}

var errLeftToWalk = errors.New("the walk has taken over the range")

func (s *Service) runReclaimer(ctx context.Context, set *catalogserver.Set) {
	r, passes := &reclaimer{Service: s, set: set}, map[clustermap.SetID]*ownerPass{}
	r.isInterrupted = r.isLeftToWalk
	var running sync.WaitGroup
	defer running.Wait()
	for ctx.Err() == nil {
		changed := set.StateChanged()
		for owner, ranges := range r.planRangesByOwner() {
			pass := cmp.Or(passes[owner], &ownerPass{})
			if passes[owner] = pass; !pass.isRunning.Swap(true) {
				running.Go(func() { new(*r).runPass(ctx, pass, ranges) })
			}
		}
		select {
		case <-changed:
		case <-time.After(reclaimInterval):
		case <-ctx.Done():
		}
	}
}

// planRangesByOwner returns the sealed slots. During a run, no range has both slots that move and slots that the set keeps.
func (r *reclaimer) planRangesByOwner() map[clustermap.SetID][]catalog.Fence {
	clusterMap, run, table := r.config.View.GetMap(), r.set.GetRun(), catalog.SlotTable(r.set.GetSlotStates())
	states := table
	if run != 0 {
		diverted := clusterMap.ListDivertedSlots(r.set.ID())
		states = slices.Clone(table.MarkDivertedSlots(diverted))
		for _, slots := range diverted {
			states = append(states, table.GetStates(slots)...)
		}
	}
	ranges, err := planRanges(clusterMap, r.set.ID(), run, states)
	if err != nil {
		r.config.Logger.Debug("cannot list the ranges with deleted versions", "set", r.set.ID(), "error", err)
	}
	byOwner := map[clustermap.SetID][]catalog.Fence{}
	for _, fence := range ranges {
		byOwner[fence.Target] = append(byOwner[fence.Target], fence)
	}
	return byOwner
}

// isLeftToWalk reports whether the walk will soon remove the deleted records of a range.
func (r *reclaimer) isLeftToWalk(fence catalog.Fence) bool {
	isKept := slices.ContainsFunc(r.config.View.GetMap().ListDivertedSlots(r.set.ID()),
		func(slots clustermap.SlotRange) bool { return slots.Contains(fence.Slots.First) })
	if fence.Run == 0 || isKept || r.gate.forSet(r.set).isPaused() {
		return false
	}
	if w, isWalking := r.walks.Load(r.set); isWalking {
		return w.(*walk).isAboutToMove(fence)
	}
	return !r.set.GetWalkReport().Finished
}

// isAboutToMove reports whether the reclaimer should leave the slots of fence to w. A removal from a range
// that w has opened makes a batch repeat its copies. In the other ranges it only costs a scan, which is worth
// it if a fixed rate delays w, or if the set is short of space.
func (w *walk) isAboutToMove(fence catalog.Fence) bool {
	if w.tasks.isTargetStalled(fence.Target) {
		return false
	}
	for _, t := range w.targets {
		for _, r := range t.ranges {
			if r.Slots.First <= fence.Slots.Last && fence.Slots.First <= r.Slots.Last && r.isOpened.Load() {
				return !r.isFinished.Load()
			}
		}
	}
	isSlow := w.needsSpace || w.config.View.GetSettings().GetMigration().Throttle.BytesPerSecond > 0
	return !isSlow || time.Since(w.startTime) < reclaimInterval
}

// runPass goes on after a range has failed, unless the owner is unavailable.
func (r *reclaimer) runPass(ctx context.Context, pass *ownerPass, ranges []catalog.Fence) {
	defer pass.isRunning.Store(false)
	counts, isAvailable := map[catalog.Fence]int64{}, true
	for _, fence := range ranges {
		counts[fence] = pass.tombstoneCounts[fence]
		if !isAvailable || ctx.Err() != nil || r.set.GetRun() != fence.Run || r.isLeftToWalk(fence) {
			continue
		}
		count, err := r.config.Catalog.CountTombstones(ctx, fence.Target, fence.Slots)
		if err == nil && (count != counts[fence] || r.set.CountTombstones(fence.Slots) > 0) {
			err = r.reclaimRange(ctx, fence)
		}
		if err == nil {
			counts[fence] = count
		} else {
			isAvailable = !errors.Is(err, catalog.ErrUnavailable)
			r.config.Logger.Debug("reclaiming deleted versions failed", "set", r.set.ID(), "owner", fence.Target, "error", err)
		}
	}
	pass.tombstoneCounts = counts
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
		if err := r.removeDeleted(ctx, fence, entries); err != nil {
			return err
		}
		if err := r.moveTombstones(ctx, fence, slices.DeleteFunc(entries, func(e catalog.WalkEntry) bool { return e.Value.IsLive() })); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, reclaimEntryDelay); err != nil {
			return err
		}
		if after = b.last; r.isInterrupted != nil && r.isInterrupted(fence) {
			return errLeftToWalk
		}
	}
}

// removeDeleted removes those of the consecutive entries that are live, and have a tombstone at the owner.
func (r *reclaimer) removeDeleted(ctx context.Context, fence catalog.Fence, entries []catalog.WalkEntry) error {
	receipts, err := r.config.Catalog.ReadReceipts(ctx, fence, entries)
	if err != nil {
		return err
	}
	// The owner's revision of an empty or tiered version covers the source's record, but is counted only once that is imported.
	for index := range receipts {
		if !receipts[index].IsTombstone() || !entries[index].Value.IsLive() {
			receipts[index] = catalog.Receipt{}
		} else if err := r.dropSegments(ctx, fence, entries[index]); err != nil {
			return err
		}
	}
	return r.config.Catalog.Remove(ctx, fence, entries, receipts)
}

// moveTombstones leaves the source's tombstones to a later pass if the owner is full, or does not archive them.
func (r *reclaimer) moveTombstones(ctx context.Context, fence catalog.Fence, tombstones []catalog.WalkEntry) error {
	if len(tombstones) == 0 {
		return nil
	}
	receipts, err := r.config.Catalog.Import(ctx, fence, tombstones)
	if errors.Is(err, catalog.ErrFull) || err == nil && r.isArchiveLate {
		return nil
	} else if err != nil {
		return err
	}
	removeCtx, cancel := context.WithTimeout(ctx, reclaimArchiveTimeout)
	defer cancel()
	if err = r.config.Catalog.RemoveScattered(removeCtx, fence, tombstones, receipts); err != nil && removeCtx.Err() != nil {
		r.isArchiveLate, err = true, nil
	}
	return err
}

// dropSegments frees what a stopped run has copied of a deleted version. It precedes the removal
// of the record, after which nothing names those segments. A body that fits any batch has none.
func (r *reclaimer) dropSegments(ctx context.Context, fence catalog.Fence, deleted catalog.WalkEntry) error {
	if deleted.Value.Location().Size() <= min(r.limits.BatchShardBytes, minBatchBytes) {
		return nil
	}
	return r.config.Catalog.DropSegments(ctx, fence, catalog.GetBodyID(deleted))
}
