package migration

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// segmentConcurrency is the number of requests for segments that one read range has in flight.
const segmentConcurrency = 8

// readRangeSplitter divides a range of large bodies into read ranges: consecutive bytes of the source's extents,
// whichever records they belong to. One worker reads a read range in order. It moves the records whose bodies lie
// within it, and saves the parts of the other bodies as segments.
type readRangeSplitter struct {
	*walk
	slotRange  *slotRange
	uncutBytes int64

	// pending is the next read range. limit is valid while it is not empty.
	pending []reference
	size    batchSize
	limit   batchLimit
	// splitBodies has, by key, the bodies of which only some parts are in the read ranges so far.
	splitBodies map[string]*splitBody
}

// splitBody is a body whose parts are in several read ranges. Those only save its copies: when the last
// has ended, moveRecord goes by the target's list of segments, and copies whatever is missing.
type splitBody struct {
	*largeBody
	uncutBytes int64
	readRanges sync.WaitGroup
}

// readRangePart is what one read range has of a split body.
type readRangePart struct {
	body  *splitBody
	spans []byteSpan // in order
}

// dispatchByPosition returns when a range of large bodies is in flight, except for the bytes that a former leader is moving.
func (w *walk) dispatchByPosition(r *slotRange) error {
	var bodiless sync.WaitGroup
	defer bodiless.Wait()
	w.runInGroup(&bodiless, func() error { return w.dispatchBodiless(r) })
	c := &readRangeSplitter{walk: w, slotRange: r, uncutBytes: w.set.CountBytes(r.Slots), splitBodies: map[string]*splitBody{}}
	finder := &referenceFinder{walk: w, slotRange: r, limitBytes: w.getScanBytes(1), appendReferences: w.appendBodyReferences}
	var deferred []reference
	err := finder.visitReferences(func(references []reference) error {
		for _, next := range references {
			if w.busySpans.containsReference(next, w.groupSlots) {
				deferred = append(deferred, next)
			} else if err := c.addReference(next); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = c.startReadRange()
	}
	if err != nil {
		w.cancel(err)
		return err
	}
	w.runInGroup(&r.batches, func() error { return c.dispatchDeferred(deferred) })
	return nil
}

// dispatchDeferred starts what the streams of former leaders leave of deferred, and finishes the split bodies.
func (c *readRangeSplitter) dispatchDeferred(deferred []reference) error {
	if len(deferred) > 0 {
		if err := c.waitForFormerStreams(deferred); err != nil {
			return err
		}
	}
	for _, next := range deferred {
		if err := c.addReference(next); err != nil {
			return err
		}
	}
	if err := c.startReadRange(); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(c.splitBodies)) { // a compaction has moved a part of these
		c.finishSplitBody(key)
	}
	return nil
}

// dispatchBodiless starts batches of the markers, tombstones and tiered versions of a range. They need no drive.
func (w *walk) dispatchBodiless(r *slotRange) error {
	var keys []record.Key
	var size batchSize
	startPending := func() error {
		err := w.startScattered(r, keys, record.PartitionSlots, nil)
		keys, size = nil, batchSize{}
		return err
	}
	err := w.scanPartition(r.Slots, nil, func() error {
		if len(keys) == 0 || size.encodedBytes < maxBatchEncodedBytes/2 && w.chooseBatchLimit(r.target, false).hasSpace(size, recordSize{}) {
			return nil
		}
		return startPending()
	}, func(key record.Key, value record.Value) bool {
		if !value.HasLocation() {
			keys = append(keys, bytes.Clone(key))
			size.add(measureRecord(key, value))
		}
		return true
	})
	if err != nil {
		return err
	}
	return startPending()
}

// appendBodyReferences gives each range of a multipart body a reference, because those lie between other bodies.
// A body with a long range has extents of its own, and keeps that on the target.
func (w *walk) appendBodyReferences(dst []reference, value record.Value, location record.Location) []reference {
	isLong := func(span record.Range) bool { return span.Length > w.limits.PartBytes }
	if len(location) == 1 || !w.hasFormat5 || slices.ContainsFunc(location, isLong) || checkSourceRecord(value, location).isFailure() {
		return append(dst, reference{Range: record.Range{Extent: location[0].Extent, Offset: location[0].Offset, Length: location.Size()}})
	}
	for _, span := range location {
		dst = append(dst, reference{Range: span, isPart: true})
	}
	return dst
}

func (c *readRangeSplitter) addReference(next reference) error {
	if len(c.pending) == 0 {
		c.chooseLimit()
	}
	if !next.isPart && c.limit.needsSegments(next.Length) {
		c.uncutBytes -= next.Length
		b, err := c.readBatch([]record.Key{next.key})
		if b != nil {
			c.startLargeBody(c.slotRange, b)
		}
		return err
	}
	size := recordSize{int64(next.encodedBytes), next.Length}
	if len(c.pending) > 0 && (next.group != c.pending[0].group || !c.limit.hasSpaceInReadRange(c.size, size)) {
		if err := c.startReadRange(); err != nil {
			return err
		}
		c.chooseLimit()
	}
	c.pending, c.uncutBytes = append(c.pending, next), c.uncutBytes-next.Length
	c.size.add(size)
	return nil
}

func (c *readRangeSplitter) chooseLimit() {
	c.limit = c.chooseBatchLimit(c.slotRange.target, true).spreadEvenly(c.uncutBytes)
}

func (c *readRangeSplitter) readBatch(keys []record.Key) (*batch, error) {
	b, err := readScatteredBatch(c.set, c.slotRange.Fence, keys)
	if b != nil {
		b.groupSlots = c.groupSlots
	}
	return b, err
}

// startReadRange returns when the pending references are in flight.
func (c *readRangeSplitter) startReadRange() error {
	wholeKeys, parts, err := c.dividePending()
	if c.pending, c.size = c.pending[:0], (batchSize{}); err != nil {
		return err
	}
	if err := c.startScattered(c.slotRange, wholeKeys, c.groupSlots, parts); err != nil {
		return err
	}
	for _, part := range parts {
		if part.body.uncutBytes <= 0 {
			c.finishSplitBody(string(part.body.key))
		}
	}
	return nil
}

// dividePending returns the sorted keys of the bodies that lie within the pending read range, and its parts of the others.
func (c *readRangeSplitter) dividePending() (wholeKeys []record.Key, parts []readRangePart, err error) {
	slices.SortStableFunc(c.pending, func(a, b reference) int { return bytes.Compare(a.key, b.key) })
	for remaining := c.pending; len(remaining) > 0; {
		key, count := remaining[0].key, 1
		for count < len(remaining) && bytes.Equal(remaining[count].key, key) {
			count++
		}
		references := remaining[:count]
		if remaining = remaining[count:]; !references[0].isPart {
			wholeKeys = append(wholeKeys, key)
			continue
		}
		b, err := c.readBatch([]record.Key{key})
		if err != nil {
			return nil, nil, err
		} else if b == nil {
			continue
		}
		spans, err := findSpans(b, references)
		if err != nil {
			return nil, nil, err
		}
		body, spanBytes := c.splitBodies[string(key)], sumLengths(spans)
		if body == nil && spanBytes == b.getBodyBytes() {
			wholeKeys = append(wholeKeys, key)
			continue
		} else if body == nil {
			body = &splitBody{largeBody: c.newLargeBody(c.slotRange, b), uncutBytes: b.getBodyBytes()}
			c.splitBodies[string(key)] = body
		}
		body.uncutBytes, body.dispatchedBytes = body.uncutBytes-spanBytes, body.dispatchedBytes+spanBytes
		parts = append(parts, readRangePart{body, spans})
	}
	return wholeKeys, parts, nil
}

// findSpans returns where the body of the only record of b has the ranges of references, which are sorted by position.
func findSpans(b *batch, references []reference) (spans []byteSpan, err error) {
	entries, err := b.decodeEntries()
	if err != nil {
		return nil, err
	}
	var offset int64
	for _, span := range entries[0].Value.Location() {
		_, isFound := slices.BinarySearchFunc(references, span, func(r reference, span record.Range) int { return r.Compare(span) })
		if last := len(spans) - 1; isFound && last >= 0 && spans[last].offset+spans[last].length == offset {
			spans[last].length += span.Length
		} else if isFound {
			spans = append(spans, byteSpan{offset, span.Length})
		}
		offset += span.Length
	}
	return spans, nil
}

func (c *readRangeSplitter) finishSplitBody(key string) {
	body := c.splitBodies[key]
	delete(c.splitBodies, key)
	c.runInGroup(&c.slotRange.batches, func() (err error) {
		body.readRanges.Wait()
		if body.batch, err = body.batch.readRemainder(c.set); body.batch == nil {
			body.setSavedBytes(0)
			return err
		}
		return body.moveRecord(func() {})
	})
}

// listMissingSegments returns the segments of parts that the target lacks, at the present location of
// their bodies, and the body of each. An earlier attempt or leader may have saved the others.
func (w *walk) listMissingSegments(
	ctx context.Context, r *slotRange, parts []readRangePart,
) (segments []segmentSource, bodies []*splitBody, err error) {
	byPart := make([][]segmentSource, len(parts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(segmentConcurrency)
	for index, part := range parts {
		group.Go(func() (err error) {
			byPart[index], err = w.listMissingSegmentsOfPart(ctx, r, part)
			return err
		})
	}
	err = group.Wait()
	for index, missing := range byPart {
		segments, bodies = append(segments, missing...), append(bodies, slices.Repeat([]*splitBody{parts[index].body}, len(missing))...)
	}
	return segments, bodies, err
}

func (w *walk) listMissingSegmentsOfPart(ctx context.Context, r *slotRange, part readRangePart) (missing []segmentSource, err error) {
	b, err := readScatteredBatch(w.set, r.Fence, []record.Key{part.body.key})
	if b == nil || part.body.failure.Load() != nil {
		return nil, err
	}
	entries, err := b.decodeEntries()
	if err != nil {
		return nil, err
	}
	saved, err := w.config.Catalog.ListSegments(ctx, r.Fence, catalog.GetBodyID(entries[0]))
	if err != nil {
		return nil, fmt.Errorf("list segments: %w", err)
	} else if saved.IsDeleted {
		return nil, nil
	}
	gaps, _, _ := joinSegments(saved.Segments, entries[0].Value.StoredSize())
	location := entries[0].Value.Location()
	for spans := part.spans; len(spans) > 0 && len(gaps) > 0; {
		spanEnd, gapEnd := spans[0].offset+spans[0].length, gaps[0].offset+gaps[0].length
		if start, end := max(spans[0].offset, gaps[0].offset), min(spanEnd, gapEnd); start < end {
			missing = append(missing, newSegmentSource(entries[0], location, byteSpan{start, end - start}))
		}
		if spanEnd < gapEnd {
			spans = spans[1:]
		} else {
			gaps = gaps[1:]
		}
	}
	return missing, nil
}

// saveSegments saves the segments that the groups have copied, and returns the verdict on each of count segments.
func (m *mover) saveSegments(ctx context.Context, groups []*bodyGroup, count int) ([]moveFailure, error) {
	failures := make([]moveFailure, count)
	saves, ctx := errgroup.WithContext(ctx)
	saves.SetLimit(segmentConcurrency)
	for _, g := range groups {
		for _, segment := range g.segments {
			saves.Go(func() (err error) {
				failures[segment.index], err = g.copier.saveSegment(ctx, m.fence, segment.segmentSource, segment.firstRange)
				return cmp.Or(err, m.reportActivity(ctx))
			})
		}
	}
	return failures, saves.Wait()
}
