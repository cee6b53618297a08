package migration

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// moveToTarget moves and releases the ranges of one target.
func (w *walk) moveToTarget(t *target) {
	defer w.activeTargetCount.Add(-1)
	var ranges sync.WaitGroup
	defer ranges.Wait()
	openSlots, scanSlots := semaphore.NewWeighted(openRangesPerTarget), semaphore.NewWeighted(rangesPerTarget)
	// Key order takes one range at a time, so that the catalogs work on neighbouring keys.
	lastInKeyOrder := make(chan struct{})
	close(lastInKeyOrder)
	var precedingCount int64
	for _, r := range t.ranges {
		r.precedingCount, precedingCount = precedingCount, precedingCount+w.set.CountRecords(r.Slots)
		// The holders return when the walk ends, and every range must then leave w.borders.
		_ = openSlots.Acquire(context.Background(), 1)
		r.isOpened.Store(true)
		var dispatch func() error
		var copiedCount int64
		if r.isInPositionOrder = w.hasLargeBodies(r.Slots); r.isInPositionOrder {
			_ = scanSlots.Acquire(context.Background(), 1)
			dispatch = func() error {
				defer scanSlots.Release(1)
				return w.dispatchByPosition(r)
			}
		} else {
			previous, isDispatched, isDense := lastInKeyOrder, make(chan struct{}), w.isDense(r)
			if lastInKeyOrder = isDispatched; isDense {
				copiedCount = min(w.set.CountRecords(r.Slots), maxCopiedAheadRecords)
				_ = w.copyBudget.Acquire(context.Background(), copiedCount)
				_ = scanSlots.Acquire(context.Background(), rangesPerTarget)
			}
			dispatch = func() error {
				defer close(isDispatched)
				if isDense {
					return w.dispatchDense(r, previous, func() { scanSlots.Release(rangesPerTarget) })
				}
				<-previous
				after, _, err := w.dispatchFirstBatch(r)
				if err != nil {
					return err
				}
				return w.dispatchInKeyOrder(r, after, nil, nil)
			}
		}
		w.runInGroup(&ranges, func() error {
			defer w.copyBudget.Release(copiedCount)
			if r.isBorder {
				defer w.borders.Done()
			}
			if err := dispatch(); err != nil {
				w.cancel(err)
			}
			t.dispatchedRangeCount.Add(1)
			openSlots.Release(1)
			if r.batches.Wait(); w.ctx.Err() != nil {
				return nil
			}
			return w.finishRange(r)
		})
	}
}

// getScanBytes returns the memory for the references of a range that takes weight of a target's rangesPerTarget.
func (w *walk) getScanBytes(weight int) int {
	return weight * w.limits.ScanBytes / (rangesPerTarget * max(2, len(w.targets)))
}

// hasLargeBodies chooses the order of positions, which costs the drives fewer seeks. Key order costs the catalogs less.
func (w *walk) hasLargeBodies(slots clustermap.SlotRange) bool {
	return w.set.CountBytes(slots) > w.limits.LargeBodyBytes*w.set.CountRecords(slots)
}

// dispatchFirstBatch starts a short batch if r is the first range of a flow with clients, whose whole batches and copies take
// seconds. It writes one extent, since each costs the target's drives a sync. A later run may have to rewrite that extent.
func (w *walk) dispatchFirstBatch(r *slotRange) (last record.Key, recordCount int64, err error) {
	rangeCount := w.set.CountRecords(r.Slots)
	if r != r.target.ranges[0] || rangeCount <= w.limits.DenseRecords/2 || !w.hasClients() {
		return nil, 0, nil
	}
	limit := w.chooseBatchLimit(r.target, false)
	limit.records = min(rangeCount/recordsPerFirstBatchRecord, maxFirstBatchRecords)
	b, err := readBatch(w.set, r.Fence, nil, nil, limit.hasSpace)
	if b == nil {
		return nil, 0, err
	}
	return b.last, b.work.Records, w.startInKeyOrder(r, b, limit, nil)
}

// dispatchInKeyOrder returns when the records in (after, through] are in flight. A nil key is no bound, and saved may be nil.
func (w *walk) dispatchInKeyOrder(r *slotRange, after, through record.Key, saved *savedCopies) error {
	pauseScan := func(startTime time.Time) error { return r.target.pacer.pauseScan(w.ctx, startTime) }
	for unreadCount := w.set.CountRecords(r.Slots); unreadCount > 0 && w.ctx.Err() == nil; {
		limit := w.chooseBatchLimit(r.target, false)
		b, err := readBatchInSteps(w.set, r.Fence, after, through, limit.hasSpace, pauseScan)
		if b == nil {
			return err
		}
		b.groupSlots, after, unreadCount = w.groupSlots, b.last, unreadCount-b.work.Records
		if err := w.startInKeyOrder(r, b, limit, saved); err != nil {
			return err
		}
	}
	return nil
}

func (w *walk) startInKeyOrder(r *slotRange, b *batch, limit batchLimit, saved *savedCopies) error {
	if b.work.Records == 1 && limit.needsSegments(b.getBodyBytes()) {
		w.startLargeBody(r, b)
		return nil
	}
	return w.startBatch(r, b, nil, saved)
}

// divideEvenly returns the size of equal parts of totalBytes that is nearest to partBytes.
func divideEvenly(totalBytes, partBytes int64) int64 {
	return totalBytes / max(1, (totalBytes+partBytes/2)/partBytes)
}

// getBatchDuration returns how long a batch may take at the throttle's rate.
func (w *walk) getBatchDuration(isStream bool) time.Duration {
	duration := max(time.Since(w.startTime)/8, minBatchDuration)
	if isStream {
		return min(duration, maxBatchDuration)
	}
	return min(duration, maxKeyOrderBatchDuration)
}

// chooseBatchLimit starts with small batches, so that a short term of leadership makes progress.
// It shrinks them again towards the end of the walk, so that all workers finish together.
func (w *walk) chooseBatchLimit(t *target, isStream bool) batchLimit {
	maxBytes := int64(w.plannedMap.GetSetPool(t.id).DataShards) * w.limits.BatchShardBytes
	// Shorter batches cost more seeks and syncs, and a compaction merges extents below a third of maxBytes. But a longer
	// one would keep a paced worker busy long after the others. In key order it gets no faster when they end.
	firstBytes, lastBytes, endFactor := maxBytes/2, maxBytes/2, int64(1)
	if w.hasClients() && isStream {
		lastBytes = maxBytes / 3
	} else if w.hasClients() {
		firstBytes, lastBytes, endFactor = maxBytes/4, maxBytes/4, 2
	}
	taskLimit := int64(w.getTaskLimit(t, isStream))
	dispatchedBytes, undispatchedBytes := t.getDispatchProgress()
	shareBytes := min(max(dispatchedBytes/taskLimit, firstBytes), max(undispatchedBytes/endFactor/taskLimit, lastBytes))
	limit := batchLimit{
		bytes:   min(max(shareBytes, minBatchBytes), maxBytes),
		limiter: w.limiter, duration: w.getBatchDuration(isStream), records: maxBatchRecords,
	}
	throttledBytes := max(w.limiter.GetRate()*w.getBatchDuration(true).Seconds(), minBatchBytes)
	limit.segmentBytes = int64(min(float64(limit.bytes), throttledBytes))
	return limit
}

// startScattered returns when the records of the sorted keys, and parts, are in flight. It cuts the records into batches by their bytes.
func (w *walk) startScattered(r *slotRange, keys []record.Key, groupSlots int, parts []readRangePart) error {
	for ; ; parts = nil {
		b, err := readFirstRecords(w.set, r.Fence, keys, maxBatchEncodedBytes)
		if err != nil || b == nil && len(parts) == 0 {
			return err
		}
		if b == nil {
			return w.startBatch(r, nil, parts, nil)
		}
		lastIndex, _ := slices.BinarySearchFunc(keys, b.last, func(a, b record.Key) int { return bytes.Compare(a, b) })
		b.groupSlots, keys = groupSlots, keys[lastIndex+1:]
		if err := w.startBatch(r, b, parts, nil); err != nil {
			return err
		}
	}
}

// startBatch returns when the records of b, which may be nil, and parts are in flight.
func (w *walk) startBatch(r *slotRange, b *batch, parts []readRangePart, saved *savedCopies) error {
	t := &task{slotRange: r, batch: b}
	if b != nil {
		t.size, t.isInKeyOrder = b.batchSize, !b.isScattered
	}
	if saved != nil { // Nearly all of its bodies are copied.
		t.size.work.Bytes = t.size.encodedBytes
	}
	for _, part := range parts {
		t.size.work.Bytes += sumLengths(part.spans)
		part.body.readRanges.Add(1)
	}
	t.isStream = len(parts) > 0 || b.isScattered && b.getBodyBytes() > 0
	return w.startTask(&r.batches, t, func() error {
		for _, part := range parts {
			defer part.body.readRanges.Done()
		}
		w.metrics.recordsInFlight.Add(float64(t.size.work.Records))
		defer w.metrics.recordsInFlight.Sub(float64(t.size.work.Records))
		var failures []catalog.FailedSpan
		err := w.runTask(t, func(a *attempt) (err error) {
			defer r.target.pacer.interruptImports(&t.imports)
			copies := saved.translateBatch(a.batch)
			if !a.isRetry && copies.byteCount > 0 {
				w.countSavedBytes(r, -copies.byteCount) // The attempt counts them from now on.
			}
			failures, err = w.sendBatch(a, parts, copies)
			return err
		})
		if err != nil {
			return err
		}
		return w.recordFailures(r, failures)
	})
}

// sendBatch has a worker move the records of an attempt, and save the segments of parts.
func (w *walk) sendBatch(a *attempt, parts []readRangePart, copies copiedBodies) ([]catalog.FailedSpan, error) {
	r := a.task.slotRange
	segments, bodies, err := w.listMissingSegments(a.ctx, r, parts)
	if err != nil {
		return nil, err
	}
	// The records go last, because a batch is repeated only while it has some.
	empty := &batch{batchHeader: batchHeader{r.Fence, true, w.groupSlots}}
	limitBytes := cmp.Or(w.limits.SegmentListBytes, maxSegmentListBytes)
	for count := countFittingSegments(segments, limitBytes); count < len(segments); count = countFittingSegments(segments, limitBytes) {
		if _, err := w.sendRequest(a, empty, batchExtension{segments: segments[:count]}, bodies); err != nil {
			return nil, err
		}
		segments, bodies = segments[count:], bodies[count:]
	}
	return w.sendRequest(a, cmp.Or(a.batch, empty), batchExtension{segments, copies}, bodies)
}

// sendRequest calls methodMoveBatch. bodies has the body of each of the extension's segments.
func (w *walk) sendRequest(a *attempt, b *batch, extension batchExtension, bodies []*splitBody) ([]catalog.FailedSpan, error) {
	segments, copies := extension.segments, extension.copies
	if copies.byteCount > 0 {
		w.tasks.recordRequest(a, copies.byteCount)()
	}
	header := b.appendHeader(extension.appendPrefix(nil, a.id))
	var result batchResult
	err := w.callWorker(a, func(node clustermap.NodeID) error {
		reply, err := w.callStream(a, node, describeReadRange(a, b, segments), methodMoveBatch, header, b.encoded)
		if err == nil {
			result, err = extension.decodeResult(reply)
		}
		return err
	})
	if copies.byteCount > 0 && errors.Is(err, catalog.ErrInvalidLocation) {
		w.cancel(errCopyDropped) // The next walk lists the copies again.
	}
	for index, failure := range result.SegmentFailures {
		bodies[index].recordSegment(a, segments[index].Ranges.Size(), failure)
	}
	return result.FailedSpans, cmp.Or(err, a.task.confirmFailures(result.FailedSpans))
}
