package migration

import (
	"bytes"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// A batch ends at the first of these limits. Larger batches read their extents more
// densely; smaller ones repeat less work after a failure.
const (
	maxBatchRecords      = 32 << 10
	maxBatchEncodedBytes = 6 << 20
	maxBatchBytes        = 256 << 20
	maxBatchDuration     = time.Second // at the throttle's rate
)

// batch is a run of consecutive records of one unit.
type batch struct {
	fence       catalog.Fence
	after       record.Key // the batch holds every record of the unit in (after, last]
	first, last record.Key
	encoded     []byte
	work        throttle.Work
}

// readBatch reads the unit's records in (after, through] until isFull returns true. A
// nil key is no bound. It returns nil if there is no such record.
func readBatch(set *catalog.Set, fence catalog.Fence, after, through record.Key, isFull func(*batch) bool) (*batch, error) {
	b := &batch{fence: fence, after: after}
	err := set.ScanRecords(fence.Slots, after, func(key record.Key, value record.Value) bool {
		if through != nil && bytes.Compare(key, through) > 0 {
			return false
		}
		if b.first == nil {
			b.first = bytes.Clone(key)
		}
		b.last = append(b.last[:0], key...)
		if size := len(key) + len(value.Bytes()) + 8; cap(b.encoded)-len(b.encoded) < size {
			b.encoded = slices.Grow(b.encoded, len(b.encoded)+size) // append alone would grow it by a quarter
		}
		b.encoded = catalog.AppendWalkEntry(b.encoded, key, value)
		b.work.Records++
		b.work.Bytes += int64(len(key)+len(value.Bytes())) + value.Tally(key.Kind()).Bytes
		return isFull == nil || !isFull(b)
	})
	if err != nil || b.first == nil {
		return nil, err
	}
	return b, nil
}

// readRemainder returns the records of b that the source still stores, or nil.
func (b *batch) readRemainder(set *catalog.Set) (*batch, error) {
	return readBatch(set, b.fence, b.after, b.last, nil)
}

// appendHeader appends what precedes b.encoded in the input of decodeBatch.
func (b *batch) appendHeader(dst []byte) []byte {
	return codec.AppendUvarint(b.fence.AppendTo(dst), b.work.Records)
}

func decodeBatch(r *codec.Reader) (catalog.Fence, []catalog.WalkEntry, error) {
	fence := catalog.ReadFence(r)
	entries := catalog.ReadWalkEntries(r, fence)
	return fence, entries, r.Finish()
}

func newFailedSpan(fence catalog.Fence, first, last record.Key, recordCount int, cause error) catalog.FailedSpan {
	const maxCauseBytes = 300
	text := cause.Error()
	return catalog.FailedSpan{
		Slots: fence.Slots, Target: fence.Target, First: first, Last: last, RecordCount: recordCount, Cause: text[:min(len(text), maxCauseBytes)],
	}
}
