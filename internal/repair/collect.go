package repair

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// collectionInterval adds little to the time for which garbage stays. A round reads only an index.
	collectionInterval = time.Second
	// dropBatchSize keeps a log entry's apply below a millisecond.
	dropBatchSize = 256
	// minWastedOpenBytes is the garbage that justifies ending a shared extent early, with a short shard file.
	minWastedOpenBytes = 16 << 20
)

// dropExtents deletes the files of those of ids that the log confirms as dropped. It is the only caller of
// DeleteShards. No other copy is needed: the entry has found the extent closed and without a reference, and
// no later entry can add one. That proof fails for a catalog that has lost entries, so its kept extents stay.
// It also fails while the voters differ or their catalogs are kept, because another one may reference the extent.
// The archive is such a catalog until it has the entry, so the files wait for that.
func dropExtents(
	ctx context.Context,
	set *catalogserver.Set,
	drives *extent.Maintainer,
	ids []record.ExtentID,
	isBusy bool,
) (droppedCount int, err error) {
	if len(set.ListDivergedVoters()) > 0 || set.GetRetainedExtents().KeepsAllBodies {
		return 0, nil
	}
	ids = slices.DeleteFunc(slices.Clone(ids), set.GetRetainedExtents().IsUnknown)
	var dropped []record.ExtentID
	for batch := range slices.Chunk(ids, dropBatchSize) {
		var confirmed []record.ExtentID
		if confirmed, err = set.DropExtents(ctx, batch); err != nil {
			break
		}
		dropped = append(dropped, confirmed...)
	}
	if droppedCount = len(dropped); droppedCount == 0 {
		return 0, err
	}
	if err := set.WaitUntilArchived(ctx); err != nil {
		return droppedCount, err
	}
	kept := set.GetRetainedExtents() // at least as new as the entries
	for batch := range slices.Chunk(slices.DeleteFunc(dropped, kept.Contains), dropBatchSize) {
		drives.DeleteShards(ctx, batch, isBusy)
	}
	return droppedCount, err
}

// deleteOrphans deletes the files of ids, which the extent table lacks. In a set with an archive it
// leaves that to runCollections, because no poll and no inventory may wait for the archive.
func (w *setWorker) deleteOrphans(ctx context.Context, ids []record.ExtentID, isBusy bool) error {
	if ids = slices.DeleteFunc(ids, w.set.GetRetainedExtents().Contains); !w.set.HasArchive() {
		_, err := dropExtents(ctx, w.set, w.drives, ids, isBusy)
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.orphans = slices.Compact(slices.Sorted(slices.Values(append(w.orphans, ids...))))
	return nil
}

// takeOrphans returns and forgets what deleteOrphans has left. A later listing finds those that are not deleted.
func (w *setWorker) takeOrphans() (ids []record.ExtentID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	ids, w.orphans = w.orphans, nil
	return ids
}

// runCollections drops the extents that no record references and no read is using.
func (w *setWorker) runCollections(ctx context.Context) {
	var queueCursor record.ExtentID
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, collectionInterval) == nil {
		w.logFailure(ctx, "index the extent table", w.completeIndex(ctx))
		w.logFailure(ctx, "drop unreferenced extents", w.collectExtents(ctx))
		w.logFailure(ctx, "close extents with garbage", w.closeWastefulExtents())
		queueCursor = w.dequeueDroppedExtents(queueCursor)
	}
}

// dequeueDroppedExtents checks one page of the repair queue from first on, and returns the start of the next page.
// A dropped extent would otherwise count as damaged until its next retry.
func (w *setWorker) dequeueDroppedExtents(first record.ExtentID) (next record.ExtentID) {
	ids := w.queue.listWaiting(first, indexPageSize)
	for _, id := range ids {
		if _, exists, err := findExtent(w.set, id); err == nil && !exists {
			w.queue.removeWaiting(id)
		}
	}
	if len(ids) < indexPageSize {
		return 0
	}
	return ids[len(ids)-1] + 1
}

// completeIndex proposes entries that do nothing until the index covers a table that release 0.1.0 has written.
func (w *setWorker) completeIndex(ctx context.Context) error {
	for deadline := time.Now().Add(collectionInterval); time.Now().Before(deadline); {
		totals, err := w.set.GetExtentTotals()
		if err != nil || totals.IsComplete {
			return err
		}
		if _, err := w.set.DropExtents(ctx, []record.ExtentID{0}); err != nil {
			return err
		}
	}
	return nil
}

// closeWastefulExtents asks the Packers to close the open extents whose space
// compaction should reclaim. They would otherwise stay open for up to a day.
func (w *setWorker) closeWastefulExtents() error {
	open, err := w.set.ListOpenExtents()
	if err != nil {
		return err
	}
	for _, id := range open {
		descriptor, _, err := findExtent(w.set, id)
		if err != nil {
			return err
		}
		garbage := getGarbageShare(descriptor)
		if garbage >= 0.5 && descriptor.GetDeadBytes() >= minWastedOpenBytes ||
			garbage >= maxFullSetGarbage && w.hasFullDrive.Load() {
			w.drives.RequestClose(id, id)
		}
	}
	return nil
}

func (w *setWorker) collectExtents(ctx context.Context) error {
	var unreferenced []record.ExtentID
	_, err := visitIndexed(w.set, newWholeRange(catalog.ExtentsUnreferenced), func(descriptor extent.Descriptor) {
		unreferenced = append(unreferenced, descriptor.ID)
	})
	if err != nil {
		return err
	}
	unpinned := w.set.SelectUnpinned(unreferenced)
	// An ID that was unassigned when a drive reported it may be that of an unreferenced extent by now.
	orphans := slices.DeleteFunc(w.takeOrphans(), func(id record.ExtentID) bool {
		_, exists, err := findExtent(w.set, id)
		return exists || err != nil
	})
	droppedCount, err := dropExtents(ctx, w.set, w.drives, slices.Concat(unpinned, orphans), w.isBusy.Load())
	w.service.metrics.droppedExtents.Add(float64(min(droppedCount, len(unpinned))))
	return err
}
