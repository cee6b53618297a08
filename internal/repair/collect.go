package repair

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	minCollectionInterval = time.Second
	// collectionPauseFactor keeps the scans of a large extent table below 2% of a core.
	collectionPauseFactor = 50
	dropBatchSize         = 256
)

// listUnreferenced returns the extents that can be dropped, and visits the others.
func listUnreferenced(set *catalogserver.Set, visit func(extent.Descriptor)) (ids []record.ExtentID, err error) {
	err = scanExtents(set, func(descriptor extent.Descriptor) {
		if descriptor.Closed && descriptor.LiveBytes == 0 {
			ids = append(ids, descriptor.ID)
		} else {
			visit(descriptor)
		}
	})
	return ids, err
}

// dropExtents deletes the files of those of ids that the log confirms as dropped.
func dropExtents(ctx context.Context, set *catalogserver.Set, drives *extent.Maintainer, ids []record.ExtentID, isBusy bool) (droppedCount int, err error) {
	for batch := range slices.Chunk(ids, dropBatchSize) {
		dropped, err := set.DropExtents(ctx, batch)
		if err != nil {
			return droppedCount, err
		}
		drives.DeleteShards(ctx, dropped, isBusy)
		droppedCount += len(dropped)
	}
	return droppedCount, nil
}

// runCollections scans the extent table whenever the log has advanced.
func (w *setWorker) runCollections(ctx context.Context) {
	var scannedIndex uint64
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
		pause = minCollectionInterval
		if appliedIndex := w.set.GetSummary().AppliedIndex; appliedIndex != scannedIndex {
			scanTime, hasPinned, err := w.collectExtents(ctx)
			if w.logFailure(ctx, "drop unreferenced extents", err); err == nil && !hasPinned {
				scannedIndex = appliedIndex
			}
			pause = max(pause, collectionPauseFactor*scanTime)
		}
	}
}

func (w *setWorker) collectExtents(ctx context.Context) (scanTime time.Duration, hasPinned bool, err error) {
	var totals ExtentTotals
	var candidates []extent.Descriptor
	startTime, memberCount := time.Now(), w.drives.CountMembers()
	candidateCounts := map[rewriteReason]int{}
	unreferenced, err := listUnreferenced(w.set, func(descriptor extent.Descriptor) {
		totals.Count++
		totals.StoredBytes += descriptor.Length
		totals.LiveBytes += descriptor.LiveBytes
		if !descriptor.Closed {
			totals.Open++
		}
		if len(descriptor.Layout.Members) < memberCount {
			totals.Narrow++
		}
		if reason := w.compactor.getRewriteReason(descriptor, memberCount); reason != reasonNone && candidateCounts[reason] < maxCandidatesPerReason {
			candidateCounts[reason]++
			candidates = append(candidates, descriptor)
		}
	})
	if scanTime = time.Since(startTime); err != nil {
		return scanTime, false, err
	}
	w.compactor.setCandidates(candidates)
	unpinned := w.set.SelectUnpinned(unreferenced)
	droppedCount, err := dropExtents(ctx, w.set, w.drives, unpinned, w.isBusy.Load())
	w.service.metrics.droppedExtents.Add(float64(droppedCount))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.totals = totals
	return scanTime, len(unpinned) < len(unreferenced), err
}
