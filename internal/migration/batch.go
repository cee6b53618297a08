package migration

import (
	"bytes"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// A batch ends at the first of these limits. Larger batches read their extents more
// densely and sync less often; smaller ones repeat less work after a failure.
const (
	maxBatchRecords      = 32 << 10
	maxBatchEncodedBytes = 6 << 20
	maxBatchShardBytes   = 48 << 20    // for each data shard of the target
	maxBatchDuration     = time.Second // at the throttle's rate
	// minBatchBytes is the lowest limit of the first and last batches of a pass.
	minBatchBytes = 48 << 20
)

type recordSize struct{ encodedBytes, bodyBytes int64 }

func measureRecord(key record.Key, value record.Value) recordSize {
	return recordSize{int64(len(key) + len(value.Bytes())), value.Tally(key.Kind()).Bytes}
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

type batchLimit struct {
	limiter *throttle.Limiter
	bytes   int64
}

func (l batchLimit) isReached(size batchSize) bool {
	return size.work.Records >= maxBatchRecords || size.encodedBytes >= maxBatchEncodedBytes || size.work.Bytes >= l.bytes ||
		l.limiter.EstimateDuration(size.work) >= maxBatchDuration
}

// batchHeader is what a worker needs besides the records.
type batchHeader struct {
	fence catalog.Fence
	// isScattered means that other records of the unit may lie between those of the batch.
	isScattered  bool
	segmentBytes int64
}

// batch is some records of one unit, in key order.
type batch struct {
	batchHeader
	batchSize
	// A scattered batch holds the records of keys, any other every record of the unit in (after, last].
	keys               []record.Key
	after, first, last record.Key
	encoded            []byte
}

func (b *batch) addRecord(key record.Key, value record.Value) {
	if b.first == nil {
		b.first = bytes.Clone(key)
	}
	b.last = append(b.last[:0], key...)
	if size := len(key) + len(value.Bytes()) + 8; cap(b.encoded)-len(b.encoded) < size {
		b.encoded = slices.Grow(b.encoded, len(b.encoded)+size) // append alone would grow it by a quarter
	}
	b.encoded = catalog.AppendWalkEntry(b.encoded, key, value)
	b.add(measureRecord(key, value))
}

// readBatch reads the unit's records in (after, through] until isFull returns true. A
// nil key is no bound. It returns nil if there is no such record.
func readBatch(set *catalogserver.Set, fence catalog.Fence, after, through record.Key, isFull func(batchSize) bool) (*batch, error) {
	b := &batch{batchHeader: batchHeader{fence: fence}, after: after}
	err := set.ScanRecords(fence.Slots, after, func(key record.Key, value record.Value) bool {
		if through != nil && bytes.Compare(key, through) > 0 {
			return false
		}
		b.addRecord(key, value)
		return isFull == nil || !isFull(b.batchSize)
	})
	if err != nil || b.first == nil {
		return nil, err
	}
	return b, nil
}

// readScatteredBatch reads the records of the sorted keys. It returns nil if none exists.
func readScatteredBatch(set *catalogserver.Set, fence catalog.Fence, keys []record.Key) (*batch, error) {
	b := &batch{batchHeader: batchHeader{fence: fence, isScattered: true}}
	err := set.VisitRecords(keys, func(key record.Key, value record.Value) bool {
		b.keys = append(b.keys, bytes.Clone(key))
		b.addRecord(key, value)
		return true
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
	dst = codec.AppendUvarint(codec.AppendBool(b.fence.AppendTo(dst), b.isScattered), b.segmentBytes)
	return codec.AppendUvarint(dst, b.work.Records)
}

func decodeBatch(r *codec.Reader) (batchHeader, []catalog.WalkEntry, error) {
	header := batchHeader{catalog.ReadFence(r), r.Bool(), r.Size()}
	entries := catalog.ReadWalkEntries(r, header.fence)
	return header, entries, r.Finish()
}

// countSegments returns the number of segments for byteCount bytes of bodies.
func (h *batchHeader) countSegments(byteCount int64) int {
	return int(min(max((byteCount+h.segmentBytes/2)/max(h.segmentBytes, 1), 1), maxSegments))
}

// listFailedSpans returns the spans that cover exactly the records of b.
func (b *batch) listFailedSpans(cause error) (spans []catalog.FailedSpan) {
	if !b.isScattered {
		return []catalog.FailedSpan{newFailedSpan(b.fence, b.first, b.last, int(b.work.Records), cause)}
	}
	for _, key := range b.keys {
		spans = append(spans, newFailedSpan(b.fence, key, key, 1, cause))
	}
	return spans
}

func newFailedSpan(fence catalog.Fence, first, last record.Key, recordCount int, cause error) catalog.FailedSpan {
	const maxCauseBytes = 300
	text := cause.Error()
	return catalog.FailedSpan{
		Slots: fence.Slots, Target: fence.Target, First: first, Last: last, RecordCount: recordCount, Cause: text[:min(len(text), maxCauseBytes)],
	}
}
