package migration

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/bufferpool"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

type recordSize struct{ encodedBytes, bodyBytes int64 }

func measureRecord(key record.Key, value record.Value) recordSize {
	return recordSize{int64(len(key) + len(value.Bytes())), value.VersionCounts(key.Kind()).Bytes}
}

type batchSize struct {
	work         throttle.Work
	encodedBytes int64
}

func (s *batchSize) add(size recordSize) {
	s.work.Records++
	s.work.Bytes += size.encodedBytes + size.bodyBytes
	s.encodedBytes += size.encodedBytes
}

func (s *batchSize) getBodyBytes() int64 { return s.work.Bytes - s.encodedBytes }

// batchLimit says where a batch ends.
type batchLimit struct {
	bytes, records int64
	// The batch takes at most duration at the rate of limiter.
	limiter  *throttle.Limiter
	duration time.Duration
	// segmentBytes is the size of the segments of a body that is too large for a batch.
	segmentBytes int64
}

func (l batchLimit) needsSegments(bodyBytes int64) bool {
	return bodyBytes > l.segmentBytes+l.segmentBytes/2
}

// hasSpace reports whether a batch of size, which is not empty, takes the next record.
// A body that needs segments is alone in its batch.
func (l batchLimit) hasSpace(size batchSize, next recordSize) bool {
	return l.hasSpaceInReadRange(size, next) && !l.needsSegments(next.bodyBytes) && !l.needsSegments(size.getBodyBytes())
}

// hasSpaceInReadRange is hasSpace for a reference that needs no segments of its own.
func (l batchLimit) hasSpaceInReadRange(size batchSize, next recordSize) bool {
	return size.work.Records < l.records && size.encodedBytes < maxBatchEncodedBytes &&
		size.work.Bytes+next.bodyBytes/2 < l.bytes && l.limiter.EstimateDuration(size.work) < l.duration
}

// spreadEvenly divides totalBytes into equal batches. A short last one would cost the target's disks as many seeks as a long one.
func (l batchLimit) spreadEvenly(totalBytes int64) batchLimit {
	if evenBytes := divideEvenly(totalBytes, l.bytes); evenBytes < totalBytes {
		l.bytes = evenBytes
	} else {
		l.bytes += l.bytes / 2
	}
	return l
}

// batchHeader is what a worker needs besides the records.
type batchHeader struct {
	fence catalog.Fence
	// isScattered means that other records of the range may lie between those of the batch.
	isScattered bool
	// groupSlots is the width of the aligned slot groups whose bodies may share an extent on the target.
	groupSlots int
}

func (h *batchHeader) getSlotGroup(slot clustermap.Slot) clustermap.SlotRange {
	mask := clustermap.Slot(h.groupSlots - 1)
	return clustermap.SlotRange{First: max(slot&^mask, h.fence.Slots.First), Last: min(slot|mask, h.fence.Slots.Last)}
}

// batch is some records of one range, in key order.
type batch struct {
	batchHeader
	batchSize
	// A scattered batch holds the records of keys, any other every record of the range in (after, last].
	keys               []record.Key
	after, first, last record.Key
	encoded            []byte
}

func (b *batch) addRecord(key record.Key, value record.Value, size recordSize) {
	if b.first == nil {
		b.first = bytes.Clone(key)
	}
	b.last = append(b.last[:0], key...)
	if neededBytes := int(size.encodedBytes) + 8; cap(b.encoded)-len(b.encoded) < neededBytes {
		b.encoded = slices.Grow(b.encoded, len(b.encoded)+neededBytes) // append alone would grow it by a quarter
	}
	b.encoded = catalog.AppendWalkEntry(b.encoded, key, value)
	b.add(size)
}

// scanBufferPool holds the buffers in which batches grow. Each batch keeps only a copy of the exact size.
var scanBufferPool bufferpool.Pool

// readBatch reads the range's records in (after, through] while hasSpace, if not nil, returns true.
// A nil key is no bound. It returns nil if there is no such record.
func readBatch(
	set *catalogserver.Set, fence catalog.Fence, after, through record.Key, hasSpace func(batchSize, recordSize) bool,
) (*batch, error) {
	return readBatchInSteps(set, fence, after, through, hasSpace, func(time.Time) error { return nil })
}

// readBatchInSteps is readBatch that calls afterStep, without an iterator, with the start time of each step but the last.
func readBatchInSteps(
	set *catalogserver.Set, fence catalog.Fence, after, through record.Key, hasSpace func(batchSize, recordSize) bool,
	afterStep func(startTime time.Time) error,
) (_ *batch, err error) {
	b := &batch{batchHeader: batchHeader{fence, false, record.PartitionSlots}, after: after, encoded: scanBufferPool.Get()[:0]}
	var stepEndCount int64
	visitRecord := func(key record.Key, value record.Value) bool {
		if through != nil && bytes.Compare(key, through) > 0 {
			return false
		}
		size := measureRecord(key, value)
		if b.first != nil && hasSpace != nil && !hasSpace(b.batchSize, size) {
			return false
		}
		b.addRecord(key, value, size)
		return b.work.Records < stepEndCount
	}
	for cursor := after; err == nil; cursor = bytes.Clone(b.last) {
		startTime := time.Now()
		stepEndCount += recordsPerBatchScanStep
		if err = set.ScanRecords(fence.Slots, cursor, visitRecord); err != nil || b.work.Records < stepEndCount {
			break
		}
		err = afterStep(startTime)
	}
	scanBuffer := b.encoded
	b.encoded = bytes.Clone(scanBuffer)
	scanBufferPool.Put(scanBuffer)
	if err != nil || b.first == nil {
		return nil, err
	}
	return b, nil
}

// readScatteredBatch reads the records of the sorted keys, of which there must be one, or those
// of an earlier batch. It returns nil if none exists.
func readScatteredBatch(set *catalogserver.Set, fence catalog.Fence, keys []record.Key) (*batch, error) {
	return readFirstRecords(set, fence, keys, math.MaxInt64)
}

// readFirstRecords reads the records of the sorted keys until they have limitBytes. It returns nil if none exists.
func readFirstRecords(set *catalogserver.Set, fence catalog.Fence, keys []record.Key, limitBytes int64) (*batch, error) {
	b := &batch{batchHeader: batchHeader{fence, true, record.PartitionSlots}}
	err := set.VisitRecords(keys, func(key record.Key, value record.Value) bool {
		b.keys = append(b.keys, bytes.Clone(key))
		b.addRecord(key, value, measureRecord(key, value))
		return b.encodedBytes < limitBytes
	})
	if err != nil || b.first == nil {
		return nil, err
	}
	return b, nil
}

// readRemainder returns the records of b that the source still stores, or nil.
func (b *batch) readRemainder(set *catalogserver.Set) (remainder *batch, err error) {
	if b.isScattered {
		remainder, err = readScatteredBatch(set, b.fence, b.keys)
	} else {
		remainder, err = readBatch(set, b.fence, b.after, b.last, nil)
	}
	if remainder != nil {
		remainder.batchHeader = b.batchHeader
	}
	return remainder, err
}

// appendHeader appends what precedes b.encoded in the input of decodeBatch.
func (b *batch) appendHeader(dst []byte) []byte {
	dst = codec.AppendUvarint(codec.AppendBool(b.fence.AppendTo(dst), b.isScattered), b.groupSlots)
	return codec.AppendUvarint(dst, b.work.Records)
}

func readGroupSlots(r *codec.Reader) int {
	groupSlots := r.Size()
	if groupSlots < 1 || record.PartitionSlots%groupSlots != 0 {
		r.Failf("slot groups of %d slots do not divide a partition", groupSlots)
	}
	return int(groupSlots)
}

func decodeBatch(r *codec.Reader) (batchHeader, []catalog.WalkEntry, error) {
	header := batchHeader{catalog.ReadFence(r), r.Bool(), readGroupSlots(r)}
	entries := catalog.ReadWalkEntries(r, header.fence)
	return header, entries, r.Finish()
}

func (b *batch) decodeEntries() ([]catalog.WalkEntry, error) {
	_, entries, err := decodeBatch(codec.NewReader(append(b.appendHeader(nil), b.encoded...)))
	return entries, err
}

// listSpans returns the spans that cover exactly the records of b.
func (b *batch) listSpans(cause moveFailure) (spans []catalog.FailedSpan) {
	if !b.isScattered {
		return []catalog.FailedSpan{cause.newSpan(b.fence, b.first, b.last, int(b.work.Records))}
	}
	for _, key := range b.keys {
		spans = append(spans, cause.newSpan(b.fence, key, key, 1))
	}
	return spans
}
