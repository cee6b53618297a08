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
func dropExtents(
	ctx context.Context,
	set *catalogserver.Set,
	drives *extent.Maintainer,
	ids []record.ExtentID,
	isBusy bool,
) (droppedCount int, err error) {
	if len(set.ListDivergedVoters()) > 0 || set.GetKeptExtents().KeepsAllBodies {
		return 0, nil
	}
	ids = slices.DeleteFunc(slices.Clone(ids), set.GetKeptExtents().IsUnknown)
	for batch := range slices.Chunk(ids, dropBatchSize) {
		dropped, err := set.DropExtents(ctx, batch)
		if err != nil {
			return droppedCount, err
		}
		droppedCount += len(dropped)
		kept := set.GetKeptExtents() // at least as new as the entry
		drives.DeleteShards(ctx, slices.DeleteFunc(dropped, kept.Contains), isBusy)
	}
	return droppedCount, nil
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
	droppedCount, err := dropExtents(ctx, w.set, w.drives, w.set.SelectUnpinned(unreferenced), w.isBusy.Load())
	w.service.metrics.droppedExtents.Add(float64(droppedCount))
	return err
}
