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
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

// reclaimer removes the sealed records that their owner has deleted, or superseded by a tiered revision, in the slots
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
			err = r.removeSuperseded(ctx, fence)
		}
		if err != nil {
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
		if err := r.waitBetweenEntries(ctx, fence); err != nil {
			return err
		}
		after = b.last
	}
}

func (r *reclaimer) waitBetweenEntries(ctx context.Context, fence catalog.Fence) error {
	err := wait.Sleep(ctx, reclaimEntryDelay)
	if err == nil && r.isInterrupted != nil && r.isInterrupted(fence) {
		return errLeftToWalk
	}
	return err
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
		} else if r.mayHaveSegments(entries[index].Value) {
			if err := r.config.Catalog.DropSegments(ctx, fence, catalog.GetBodyID(entries[index])); err != nil {
				return err
			}
		}
	}
	return r.config.Catalog.Remove(ctx, fence, entries, receipts)
}

// removeSuperseded removes the records whose versions the owner has tiered, and so frees their bodies and their former tiers.
func (r *reclaimer) removeSuperseded(ctx context.Context, fence catalog.Fence) error {
	if r.config.View.GetMap().GetFormatVersion() < clustermap.FormatVersion6 || settings.Tiers.Count(r.config.View.GetSettings()) == 0 {
		return nil
	}
	for query := (catalog.RevisionQuery{Fence: fence}); !r.isArchiveLate; {
		page, err := r.config.Catalog.ListRevisions(ctx, query)
		if err == nil && len(page.Entries) > 0 {
			err = r.removeSupersededPage(ctx, fence, page)
		}
		if query.After = page.After; err != nil || len(page.After) == 0 {
			return err
		}
		if err := r.waitBetweenEntries(ctx, fence); err != nil {
			return err
		}
	}
	return nil
}

// removeSupersededPage then imports the owner's own revisions, which makes it count their versions and end their listing.
// After an interruption between the two steps, it does so only if no other source can be counting them.
func (r *reclaimer) removeSupersededPage(ctx context.Context, fence catalog.Fence, page catalog.RevisionPage) error {
	keys := make([]record.Key, len(page.Entries))
	for index, revision := range page.Entries {
		keys[index] = revision.Key
	}
	var entries []catalog.WalkEntry
	type sealedRecord struct {
		isCounted, mayHaveSegments, isRemoved bool
	}
	sealed := map[string]*sealedRecord{}
	err := r.set.VisitCountedRecords(keys, func(key record.Key, value record.Value, isCounted bool) {
		entries = append(entries, catalog.WalkEntry{Key: key, Value: value.WithoutLocation().Clone()})
		sealed[string(key)] = &sealedRecord{isCounted: isCounted, mayHaveSegments: r.mayHaveSegments(value)}
	})
	if err != nil {
		return err
	}
	receipts, err := r.config.Catalog.ReadReceipts(ctx, fence, entries)
	for index := 0; index < len(entries) && err == nil; index++ {
		stored := sealed[string(entries[index].Key)]
		if stored.isRemoved = receipts[index].Supersedes(&entries[index]); !stored.isRemoved {
			receipts[index] = catalog.Receipt{}
		} else if stored.mayHaveSegments {
			err = r.config.Catalog.DropSegments(ctx, fence, catalog.GetBodyID(entries[index]))
		}
	}
	if err == nil {
		err = r.removeUnlessArchiveIsLate(ctx, fence, entries, receipts)
	}
	revisions := slices.DeleteFunc(page.Entries, func(revision catalog.WalkEntry) bool {
		if stored := sealed[string(revision.Key)]; stored != nil {
			return !stored.isRemoved || !stored.isCounted
		}
		return !page.HasOneSource
	})
	if err == nil && len(revisions) > 0 {
		_, err = r.config.Catalog.Import(ctx, fence, revisions)
	}
	return err
}

// removeUnlessArchiveIsLate is RemoveScattered with a timeout, after which it sets isArchiveLate.
func (r *reclaimer) removeUnlessArchiveIsLate(ctx context.Context, fence catalog.Fence, entries []catalog.WalkEntry, receipts []catalog.Receipt) error {
	removeCtx, cancel := context.WithTimeout(ctx, reclaimArchiveTimeout)
	defer cancel()
	err := r.config.Catalog.RemoveScattered(removeCtx, fence, entries, receipts)
	r.isArchiveLate = err != nil && removeCtx.Err() != nil
	return err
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
	if err = r.removeUnlessArchiveIsLate(ctx, fence, tombstones, receipts); r.isArchiveLate {
		return nil
	}
	return err
}

// mayHaveSegments reports whether a stopped run may have copied a part of value's body, which exceeds a batch or lies
// in several read ranges. The drop of those segments must precede the removal of the record, after which nothing names them.
func (r *reclaimer) mayHaveSegments(value record.Value) bool {
	location := value.Location()
	return len(location) > 1 || location.Size() > min(r.limits.BatchShardBytes, minBatchBytes)
}
