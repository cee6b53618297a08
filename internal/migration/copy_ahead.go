package migration

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/throttle"
)

// The catalogs move small records cheaply only in key order, and the drives read their bodies cheaply only by position.
// So the bodies of a dense range are copied ahead of its records. Each read range of them takes steps 1 and 2, and the target
// saves the list of those bodies. A batch in key order then gets its new locations from the lists.
//
// A list has the range and 16 bits of the CRC of each body that matched its upload, and an extent never stores other bytes
// at an offset. So a record that has both has a verified copy. Any other is copied by its batch, which gives the verdict:
// one that was unreadable or missed, one whose location is damaged, and one that a compaction has relocated since.

const copyAheadVersion = 1

var errCopyDropped = errors.New("target has dropped a saved copy")

// savedCopies is what a range has copied ahead.
type savedCopies struct {
	copyIndex
	// unbatchedBytes is the part of taskTracker.segmentBytes that no batch has taken over.
	unbatchedBytes atomic.Int64
}

// isDense reports whether the batches in key order would each read all extents of a range.
func (w *walk) isDense(r *slotRange) bool {
	return w.hasFormat5 && w.set.CountRecords(r.Slots) > w.limits.DenseRecords
}

// dispatchDense returns when all records of a dense range are in flight. They follow those of the previous range in key
// order, which closes isNext. It calls onCopiesDispatched when the last copy is in flight.
//
// While there are clients the logs limit a move, and they would be idle while a flow's first bodies are copied. So those ranges
// move in stages of consecutive keys, and the bodies of each stage are copied while the records of the one before it move.
func (w *walk) dispatchDense(r *slotRange, isNext <-chan struct{}, onCopiesDispatched func()) error {
	onCopiesDispatched = sync.OnceFunc(onCopiesDispatched)
	defer onCopiesDispatched()
	hasEarlierCopies, err := w.loadSavedCopies(r)
	if err != nil {
		return err
	}
	stages := stagePlan{remainingCount: w.set.CountRecords(r.Slots), precedingCount: r.precedingCount, minCount: w.limits.StageRecords}
	var after record.Key
	if w.set.CountBytes(r.Slots) > maxStagedBytes || !w.hasClients() {
		stages.minCount = stages.remainingCount
	} else if !hasEarlierCopies && len(w.targets) <= maxTargetsWithFirstBatch {
		var recordCount int64
		if after, recordCount, err = w.dispatchFirstBatch(r); err != nil {
			return err
		}
		stages.remainingCount -= recordCount
	}
	startedStages := make(chan *stage)
	go func(after record.Key) {
		defer close(startedStages)
		for isLast := false; !isLast && w.ctx.Err() == nil; {
			next := w.startStage(r, after, &stages)
			if after, isLast = next.through, next.through == nil; isLast {
				onCopiesDispatched()
			}
			if !w.pacesCopies() {
				next.copies.Wait()
			}
			startedStages <- next
		}
	}(after)
	<-isNext
	for next := range startedStages {
		next.copies.Wait()
		if err := w.dispatchInKeyOrder(r, after, next.through, r.copies); err != nil {
			w.cancel(err)
		}
		after = next.through
	}
	return nil
}

// stage is consecutive keys of a dense range, whose records wait until all of their bodies are copied.
type stage struct {
	through record.Key // its last key, or nil for the last stage of its range
	copies  sync.WaitGroup
}

// stagePlan divides the records of a dense range into stages.
type stagePlan struct{ remainingCount, precedingCount, minCount int64 }

// takeStage returns the number of records in the next stage. Each stage reads all extents of the range, so they grow with their flow.
func (p *stagePlan) takeStage() (recordCount int64, isLast bool) {
	recordCount = max(p.minCount, stageGrowthFactor*p.precedingCount)
	if isLast = p.remainingCount < recordCount+recordCount/2; isLast {
		recordCount = p.remainingCount
	}
	p.remainingCount, p.precedingCount = p.remainingCount-recordCount, p.precedingCount+recordCount
	return recordCount, isLast
}

// loadSavedCopies sets r.copies to those that an earlier walk of the run has saved, and reports whether there are any.
func (w *walk) loadSavedCopies(r *slotRange) (hasCopies bool, err error) {
	r.copies = &savedCopies{}
	err = w.runTask(&task{slotRange: r}, func(a *attempt) error {
		earlier, err := w.config.Catalog.ListCopies(a.ctx, r.Fence)
		if err != nil {
			return fmt.Errorf("list saved copies: %w", err)
		}
		for _, saved := range earlier {
			r.copies.addCopy(saved, moveFailure{})
		}
		hasCopies = len(earlier) > 0
		return nil
	})
	return hasCopies, err
}

// startStage returns when the copies of the next stage, which follows the key after, are in flight.
// They add its bodies to r.copies. An error ends the walk.
func (w *walk) startStage(r *slotRange, after record.Key, stages *stagePlan) *stage {
	leadCount := w.countRecordsThrough(r) - stages.remainingCount
	recordCount, isLast := stages.takeStage()
	meanBytes := w.set.CountBytes(r.Slots) / max(w.set.CountRecords(r.Slots), 1)
	c := &copyCutter{walk: w, slotRange: r, stage: &stage{}, stageBytes: recordCount * meanBytes, uncutBytes: recordCount * meanBytes}
	c.schedule = r.target.pacer.addSchedule(recordCount, c.uncutBytes, leadCount)
	finder := &referenceFinder{
		walk: w, slotRange: r, after: after, limitBytes: w.getScanBytes(rangesPerTarget), appendReferences: appendSmallBodyReference,
	}
	if !isLast {
		finder.maxRecordCount = recordCount
	}
	visitReferences := finder.visitScannedReferences
	if isLast && recordCount*typicalReferenceBytes > maxScansPerStage*int64(finder.limitBytes) {
		visitReferences = finder.visitReferences
	}
	err := visitReferences(c.addReferences)
	if err == nil {
		err = c.startCopy()
	}
	if err != nil {
		w.cancel(err)
	}
	c.stage.through = finder.through
	return c.stage
}

// countRecordsThrough returns the number of records that are still to be moved in r and in the ranges before it.
func (w *walk) countRecordsThrough(r *slotRange) (count int64) {
	for _, other := range r.target.ranges[:slices.Index(r.target.ranges, r)+1] {
		if !other.isFinished.Load() {
			count += max(w.set.CountRecords(other.Slots)-other.failedCount.Load(), 0)
		}
	}
	return count
}

// appendSmallBodyReference leaves out a body of several ranges, whose CRC no one read range could check.
func appendSmallBodyReference(dst []reference, value record.Value, location record.Location) []reference {
	if len(location) > 1 || location[0].Length == 0 || location[0].Length > maxCopiedAheadBytes || checkSourceRecord(value, location).isFailure() {
		return dst
	}
	return append(dst, reference{Range: location[0], bodyCRC: value.DecodeSummary().BodyCRC})
}

// copyCutter divides the small bodies of a range into read ranges.
type copyCutter struct {
	*walk
	slotRange  *slotRange
	stageBytes int64
	uncutBytes int64
	stage      *stage
	schedule   *copySchedule

	// The next read range has the encoded references from first to last.
	encoded     []byte
	first, last reference
	size        batchSize
	limit       batchLimit
}

func (c *copyCutter) addReferences(references []reference) error {
	for _, next := range references {
		// An earlier leader may have saved the body. Two records share bytes only if one is a copy of a key onto itself.
		saved, _ := c.slotRange.copies.findCopy(next.Range, next.bodyCRC)
		if saved != nil || next.Extent == c.last.Extent && next.Offset < c.last.End() && next.group == c.last.group {
			c.uncutBytes -= next.Length
			c.countSavedBytes(c.slotRange, next.Length)
			c.slotRange.target.skipWork(throttle.Work{Bytes: next.Length})
			continue
		}
		size := recordSize{int64(len(next.key)) + referenceOverhead/4, next.Length}
		if len(c.encoded) > 0 && (next.group != c.last.group || next.Compare(c.last.Range) < 0 || !c.limit.hasSpaceInReadRange(c.size, size)) {
			if err := c.startCopy(); err != nil {
				return err
			}
		}
		if len(c.encoded) == 0 {
			c.first, c.limit = next, c.chooseReadRangeLimit()
			c.limit.records = maxCopiedAheadBodies
		}
		c.encoded = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(c.encoded, next.Extent), next.Offset), next.Length)
		c.encoded = codec.AppendBytes(codec.AppendUint64(c.encoded, next.bodyCRC), next.key)
		c.last, c.uncutBytes = next, c.uncutBytes-next.Length
		c.size.add(size)
	}
	return nil
}

// chooseReadRangeLimit divides a paced stage among several workers, because the log waits for it, and the link of one would take seconds.
func (c *copyCutter) chooseReadRangeLimit() batchLimit {
	limit := c.chooseBatchLimit(c.slotRange.target, true)
	if c.pacesCopies() {
		limit.bytes = min(limit.bytes, max(c.stageBytes/copiesPerStage, minPacedReadRangeBytes))
	}
	return limit.spreadEvenly(c.uncutBytes)
}

// startCopy returns when the pending read range is in flight.
func (c *copyCutter) startCopy() error {
	if len(c.encoded) == 0 {
		return nil
	}
	r, encoded, count := c.slotRange, c.encoded, c.size.work.Records
	slot := c.config.View.GetMap().HashSlot(c.first.key.Bucket(), c.first.key.ObjectKey())
	t := &task{slotRange: r, isStream: true, schedule: c.schedule, stage: c.stage, size: batchSize{throttle.Work{Bytes: c.size.work.Bytes}, c.size.encodedBytes}}
	c.encoded, c.size = make([]byte, 0, len(encoded)), batchSize{}
	return c.startTask(&c.stage.copies, t, func() error {
		return c.runTask(t, func(a *attempt) error {
			header := r.AppendTo(codec.AppendUint64([]byte{copyAheadVersion}, a.id))
			header = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUint16(header, uint16(slot)), c.groupSlots), count)
			return c.callWorker(a, func(node clustermap.NodeID) error {
				reply, err := c.config.Transport.Call(a.ctx, node, rpc.ClassBulk, methodCopyAhead, header, encoded)
				if err != nil || len(reply) == 0 {
					return err
				}
				return c.addSavedCopy(a, reply)
			})
		})
	})
}

func (w *walk) addSavedCopy(a *attempt, reply []byte) error {
	r := codec.NewReader(reply)
	failure := moveFailure{clustermap.FailureKind(r.String()), r.String()}
	saved := catalog.ReadSavedCopy(r)
	if err := r.Finish(); err != nil {
		return err
	}
	saved.Bodies = bytes.Clone(saved.Bodies) // The reply may be in a larger buffer.
	a.task.copies.addCopy(saved, failure)
	a.task.copies.unbatchedBytes.Add(saved.Location.Size())
	w.tasks.saveSegment(a, saved.Location.Size())
	return nil
}

// countSavedBytes changes the part of the walk's progress that is in the saved copies of r.
func (w *walk) countSavedBytes(r *slotRange, byteCount int64) {
	r.copies.unbatchedBytes.Add(byteCount)
	w.tasks.addSegmentBytes(r.Target, byteCount)
}

// dropSavedCopies follows the last batch of a range.
func (w *walk) dropSavedCopies(r *slotRange) error {
	w.countSavedBytes(r, -r.copies.unbatchedBytes.Load())
	r.copies = nil
	return w.runTask(&task{slotRange: r}, func(a *attempt) error { return w.config.Catalog.DropCopies(a.ctx, r.Fence) })
}

// copyAheadRequest asks a worker to copy, verify and save small bodies of one slot group.
type copyAheadRequest struct {
	attempt uint64
	batchHeader
	slot clustermap.Slot // of the first body
	// These have an element for each body. The ranges are sorted and disjoint.
	ranges record.Location
	crcs   []uint64
	keys   []record.Key
}

func decodeCopyAhead(encoded []byte) (request copyAheadRequest, err error) {
	r := codec.NewReader(encoded)
	r.ExpectVersion("copy of small bodies", copyAheadVersion)
	request.attempt, request.fence, request.slot = r.Uint64(), catalog.ReadFence(r), clustermap.Slot(r.Uint16())
	request.groupSlots = readGroupSlots(r)
	count := r.Count()
	request.ranges, request.crcs, request.keys = make(record.Location, count), make([]uint64, count), make([]record.Key, count)
	for index, last := 0, (record.Range{}); index < count && r.Err() == nil; index++ {
		span := record.Range{Extent: record.ExtentID(r.Uvarint()), Offset: r.Size(), Length: r.Size()}
		request.ranges[index], request.crcs[index], request.keys[index] = span, r.Uint64(), r.Bytes()
		isAfterLast := span.Compare(record.Range{Extent: last.Extent, Offset: last.End()}) >= 0
		if !isAfterLast || span.Length == 0 || span.Length > maxCopiedAheadBytes || request.keys[index].Validate() != nil {
			r.Failf("body %d has an invalid key, or its range %+v cannot follow %+v", index, span, last)
		}
		last = span
	}
	if !request.fence.Slots.Contains(request.slot) {
		r.Failf("slot %d is outside slots %v", request.slot, request.fence.Slots)
	}
	return request, r.Finish()
}

// handleCopyAhead returns the verdict of step 2 and the copy, or nothing if it has no body.
func (s *Service) handleCopyAhead(ctx context.Context, from clustermap.NodeID, encoded []byte) ([]byte, error) {
	ctx = admission.WithClass(ctx, admission.ClassMove)
	request, err := decodeCopyAhead(encoded)
	if err != nil {
		return nil, err
	}
	w := &worker{Service: s, leader: from, attempt: request.attempt}
	if err := w.reportActivity(ctx); err != nil { // The reply chooses the buffers.
		return nil, err
	}
	c := w.newCopier(ctx, request.fence, request.getSlotGroup(request.slot), request.ranges, true)
	// The extents stay open, and so cannot be dropped, until the saved copy references them.
	defer c.writer.Close()
	// A compaction may have relocated the bodies of an extent since the leader found them.
	c.IsSkippable = func(err error) bool {
		return errors.Is(err, extent.ErrUnrecoverable) || errors.Is(err, extent.ErrDropped)
	}
	slices.SortFunc(request.keys, func(a, b record.Key) int { return bytes.Compare(a, b) })
	for _, key := range slices.CompactFunc(request.keys, func(a, b record.Key) bool { return bytes.Equal(a.Prefix(), b.Prefix()) }) {
		c.addHint(key)
	}
	if err := c.copyAndVerify(ctx, len(request.ranges)); err != nil {
		return nil, err
	}
	saved, failure := c.describeIntactBodies(&request)
	if len(saved.Location) == 0 {
		return nil, nil
	}
	if failure = cmp.Or(c.mismatch, failure); !failure.isFailure() {
		if err := s.config.Catalog.SaveCopy(ctx, request.fence, &saved); err != nil {
			return nil, fmt.Errorf("save copy: %w", err)
		}
	}
	return saved.AppendTo(codec.AppendString(codec.AppendString(nil, string(failure.Kind)), failure.Cause)), nil
}

// describeIntactBodies returns the copy of the bodies that match the CRC of their upload. It fails unless
// the translation that the leader will make of each body's range gives a location with that CRC.
func (c *copier) describeIntactBodies(request *copyAheadRequest) (catalog.SavedCopy, moveFailure) {
	saved := catalog.SavedCopy{Slot: request.slot}
	var location record.Location
	var last record.Range
	var intactIndexes []int
	for index, span := range request.ranges {
		if crc, err := c.GetCRC(index, index+1); err != nil || crc != request.crcs[index] {
			continue
		}
		if location = c.AppendLocation(location[:0], index, index+1); len(saved.Location)+len(location) > catalog.MaxCopyRanges {
			break
		}
		for _, part := range location {
			saved.Location = saved.Location.AppendJoined(part)
		}
		saved.Bodies = catalog.AppendCopiedBody(saved.Bodies, last, catalog.NewCopiedBody(span, request.crcs[index]))
		last, intactIndexes = span, append(intactIndexes, index)
	}
	var translator copyIndex
	translator.addCopy(saved, moveFailure{})
	for _, index := range intactIndexes {
		found, offset := translator.findCopy(request.ranges[index], request.crcs[index])
		if location = saved.Location.AppendSlice(location[:0], offset, request.ranges[index].Length); found == nil || !c.HasBody(location, request.crcs[index]) {
			return saved, wrongLocation
		}
	}
	return saved, moveFailure{}
}
