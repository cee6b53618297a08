package migration

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// largeBody moves one record whose body is divided into segments.
//
// The target's list of saved segments is the only state: the leader copies the gaps in it, and moves
// the record when there is none. The target refuses a segment that overlaps a saved one, so the
// workers of an earlier leader, who divided the body differently, can only fill gaps.
type largeBody struct {
	*walk
	slotRange *slotRange
	key       record.Key
	batch     *batch
	failure   atomic.Pointer[moveFailure] // the first of any segment
	// savedBytes is this body's part of taskTracker.segmentBytes.
	savedBytes atomic.Int64
	// dispatchedBytes is what read ranges have already taken from target.undispatched.
	dispatchedBytes int64
	readsDataOnly   bool // as in task
}

func (w *walk) newLargeBody(r *slotRange, b *batch) *largeBody {
	return &largeBody{walk: w, slotRange: r, key: b.first, batch: b}
}

// byteSpan is a part of a body.
type byteSpan struct{ offset, length int64 }

// startLargeBody returns when every missing segment of the only record of b is in flight.
func (w *walk) startLargeBody(r *slotRange, b *batch) {
	dispatched := make(chan struct{})
	onDispatched := sync.OnceFunc(func() { close(dispatched) })
	w.runInGroup(&r.batches, func() error {
		defer onDispatched()
		return w.newLargeBody(r, b).moveRecord(onDispatched)
	})
	<-dispatched
}

func (l *largeBody) moveRecord(onDispatched func()) error {
	defer l.setSavedBytes(0)
	for isFirstRound := true; ; isFirstRound = false {
		var gaps []byteSpan
		var failures []catalog.FailedSpan
		err := l.runTask(&task{slotRange: l.slotRange, batch: l.batch}, func(a *attempt) (err error) {
			gaps, failures, err = l.commitIfComplete(a)
			return err
		})
		if isFirstRound {
			l.slotRange.target.skipWork(throttle.Work{Bytes: l.batch.getBodyBytes() - sumLengths(gaps) - l.dispatchedBytes, Records: 1})
		}
		if err != nil || len(gaps) == 0 {
			return cmp.Or(err, l.recordFailures(l.slotRange, failures))
		}
		var segments sync.WaitGroup
		err = l.startSegments(&segments, gaps)
		onDispatched()
		if segments.Wait(); err != nil {
			return err
		}
		if l.batch, err = l.batch.readRemainder(l.set); l.batch == nil {
			return err
		}
	}
}

func sumLengths(spans []byteSpan) (sum int64) {
	for _, span := range spans {
		sum += span.length
	}
	return sum
}

func (l *largeBody) setSavedBytes(byteCount int64) {
	l.tasks.addSegmentBytes(l.slotRange.Target, byteCount-l.savedBytes.Swap(byteCount))
}

// commitIfComplete returns the parts of the body that remain to be copied. If there is none, or the
// record has failed or is deleted, it takes the record through steps 3 to 5 and drops the segments.
func (l *largeBody) commitIfComplete(a *attempt) (gaps []byteSpan, failures []catalog.FailedSpan, err error) {
	entries, err := a.batch.decodeEntries()
	if err != nil {
		return nil, nil, err
	}
	body, value, fence := catalog.GetBodyID(entries[0]), entries[0].Value, l.slotRange.Fence
	progress, err := l.config.Catalog.ListSegments(a.ctx, fence, body)
	if err != nil {
		return nil, nil, fmt.Errorf("list segments: %w", err)
	}
	m := l.newMover(l.config.Transport.GetNodeID(), a.id, a.batch.batchHeader, entries)
	m.moveFailures[0] = checkSourceRecord(value, value.Location())
	if failure := l.failure.Load(); failure != nil {
		m.moveFailures[0] = *failure
	}
	if progress.IsDeleted { // the mover confirms that with a receipt
		m.moveFailures[0] = moveFailure{clustermap.FailureUnverified, "target has no tombstone for a deleted version"}
	}
	if !m.moveFailures[0].isFailure() {
		var crc uint64
		gaps, m.copies[0].location, crc = joinSegments(progress.Segments, value.StoredSize())
		if l.setSavedBytes(value.StoredSize() - sumLengths(gaps)); len(gaps) > 0 {
			return gaps, nil, nil
		}
		if m.moveFailures[0] = checkBodyCRC(value, crc); m.moveFailures[0].isFailure() && !l.readsDataOnly {
			err := l.config.Catalog.DropSegments(a.ctx, fence, body)
			l.readsDataOnly = err == nil
			l.setSavedBytes(0)
			return []byteSpan{{0, value.StoredSize()}}, nil, err
		}
	}
	if err := m.commitRecords(a.ctx, func() {}); err != nil {
		return nil, nil, err
	}
	l.setSavedBytes(0)
	// If this is lost, the target drops the segments when it stops listing the source.
	return nil, m.listFailedSpans(), l.config.Catalog.DropSegments(a.ctx, fence, body)
}

// joinSegments takes disjoint segments in order. location and crc are those of the body if there is no gap.
func joinSegments(segments []catalog.Segment, bodyBytes int64) (gaps []byteSpan, location record.Location, crc uint64) {
	var end int64
	for _, segment := range append(segments, catalog.Segment{Offset: bodyBytes}) {
		if segment.Offset > end {
			gaps = append(gaps, byteSpan{end, segment.Offset - end})
		}
		location, end = append(location, segment.Location...), segment.GetEnd()
		crc = checksum.CombineCRC64(crc, segment.CRC, segment.Location.Size())
	}
	return gaps, location, crc
}

// startSegments divides the gaps evenly into segments of about the size of a batch.
func (l *largeBody) startSegments(segments *sync.WaitGroup, gaps []byteSpan) error {
	for _, gap := range gaps {
		for gap.length > 0 && l.failure.Load() == nil {
			segmentBytes := max(l.chooseBatchLimit(l.slotRange.target, true).segmentBytes,
				l.batch.getBodyBytes()/maxSegments)
			span := byteSpan{gap.offset, divideEvenly(gap.length, segmentBytes)}
			gap = byteSpan{gap.offset + span.length, gap.length - span.length}
			t := &task{slotRange: l.slotRange, batch: l.batch, isStream: true}
			t.size.work.Bytes = span.length
			t.readsDataOnly.Store(l.readsDataOnly)
			err := l.startTask(segments, t, func() error {
				return l.runTask(t, func(a *attempt) error { return l.copySegment(a, span) })
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// segmentSource says where the source has a part of a body.
type segmentSource struct {
	Body   catalog.BodyID  `json:"Body"`
	Offset int64           `json:"Offset"`
	Ranges record.Location `json:"Ranges"`
	// Remote is the remote object of a restored copy.
	Remote *record.Remote `json:"Remote,omitempty"`
}

// newSegmentSource takes the decoded location of entry.
func newSegmentSource(entry catalog.WalkEntry, location record.Location, span byteSpan) segmentSource {
	return segmentSource{
		Body: catalog.GetBodyID(entry), Offset: span.offset,
		Ranges: location.Slice(span.offset, span.length), Remote: findRemote(entry.Value),
	}
}

// segmentRequest asks a worker to copy, verify and save one segment.
type segmentRequest struct {
	Attempt uint64               `json:"Attempt"`
	Fence   catalog.Fence        `json:"Fence"`
	Slots   clustermap.SlotRange `json:"Slots"` // of the new extent
	// These are as in segmentSource.
	Body   catalog.BodyID  `json:"Body"`
	Offset int64           `json:"Offset"`
	Ranges record.Location `json:"Ranges"`
	Remote *record.Remote  `json:"Remote,omitempty"`
}

func (l *largeBody) copySegment(a *attempt, span byteSpan) error {
	entries, err := a.batch.decodeEntries()
	if err != nil {
		return err
	}
	location := entries[0].Value.Location()
	source := newSegmentSource(entries[0], location, span)
	request, err := json.Marshal(segmentRequest{
		Attempt: a.id, Fence: l.slotRange.Fence, Slots: a.batch.getSlotGroup(source.Body.Slot),
		Body: source.Body, Offset: source.Offset, Ranges: source.Ranges, Remote: source.Remote,
	})
	if err != nil {
		return err
	}
	return l.callWorker(a, func(node clustermap.NodeID) error {
		var failure moveFailure
		// A later leader finds the body by its first byte.
		input := streamInput{a.batch.getSlotGroup(source.Body.Slot), joinByExtent(slices.Concat(location.Slice(0, 1), source.Ranges))}
		reply, err := l.callStream(a, node, input, methodCopySegment, request)
		if err == nil {
			err = json.Unmarshal(reply, &failure)
		}
		if err == nil {
			l.recordSegment(a, span.length, failure)
		}
		return err
	})
}

// recordSegment takes a worker's verdict on a segment of byteCount.
func (l *largeBody) recordSegment(a *attempt, byteCount int64, failure moveFailure) {
	if failure.isFailure() {
		l.failure.CompareAndSwap(nil, &failure)
		return
	}
	l.savedBytes.Add(byteCount)
	l.tasks.saveSegment(a, byteCount)
}

func (s *Service) handleCopySegment(
	ctx context.Context, from clustermap.NodeID, request segmentRequest,
) (moveFailure, error) {
	w := &worker{Service: s, leader: from, attempt: request.Attempt}
	c := w.newCopier(ctx, request.Fence, request.Slots, request.Ranges, true)
	// The extents stay open, and so cannot be dropped, until the segment references them.
	defer c.writer.Close()
	c.addHint(request.Body.Key)
	c.addRemoteRanges(0, len(request.Ranges), request.Remote, request.Offset)
	if err := c.copyAndVerify(ctx, 0); err != nil {
		return moveFailure{}, err
	}
	return c.saveSegment(ctx, request.Fence, &segmentSource{request.Body, request.Offset, request.Ranges, request.Remote}, 0)
}

// saveSegment saves the copy of source, whose ranges start at the index firstRange, unless it returns a failure.
func (c *copier) saveSegment(ctx context.Context, fence catalog.Fence, source *segmentSource, firstRange int) (moveFailure, error) {
	end := firstRange + len(source.Ranges)
	crc, failure := c.joinResults(firstRange, end)
	if failure.isFailure() {
		return failure, nil
	}
	segment := catalog.Segment{Offset: source.Offset, CRC: crc, Location: c.AppendLocation(nil, firstRange, end)}
	if !c.HasBody(segment.Location, crc) {
		return wrongLocation, nil
	}
	if err := c.config.Catalog.SaveSegment(ctx, fence, source.Body, segment); err != nil {
		return moveFailure{}, fmt.Errorf("save segment: %w", err)
	}
	return moveFailure{}, nil
}
