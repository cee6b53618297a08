package migration

import (
	"bytes"
	"context"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// A sweep keeps maxSweepBytes of keys, and half as much again while it scans.
	maxSweepBytes       = 24 << 20
	sweptRecordOverhead = 64
	recordsPerScanStep  = 4096
)

// sweptRecord is a record's rank in extent order, and its share of a batch.
type sweptRecord struct {
	position
	key  record.Key
	size recordSize
}

func compareSweptRecords(a, b sweptRecord) int {
	if order := a.compare(b.position); order != 0 {
		return order
	}
	return bytes.Compare(a.key, b.key)
}

// sweeper cuts a unit into batches in extent order, so that the source's drives read
// sequentially. The catalog has no index by extent. Instead, each sweep scans the unit's
// partition and keeps the next records in that order, as many as limitBytes allows.
//
// A compaction that was already running at the seal can make the sweeps miss a record
// or meet it twice. The next pass moves the first kind; Remove refuses the second.
type sweeper struct {
	set        *catalogserver.Set
	unit       catalog.Fence
	limitBytes int
	pace       extent.Pace // follows each step of a scan

	pending []sweptRecord
	cursor  sweptRecord // the last record of the last batch
	isLast  bool        // no record follows pending
}

// cutBatch returns the next records, until isFull returns true, or nil after the last.
func (s *sweeper) cutBatch(ctx context.Context, isFull func(batchSize) bool) (b *batch, err error) {
	for b == nil && err == nil {
		if len(s.pending) == 0 && !s.isLast {
			err = s.runSweep(ctx)
		}
		if len(s.pending) == 0 || err != nil {
			return nil, err
		}
		var keys []record.Key
		for size := (batchSize{}); len(s.pending) > 0 && (len(keys) == 0 || !isFull(size)); s.pending = s.pending[1:] {
			s.cursor = s.pending[0]
			keys = append(keys, s.cursor.key)
			size.add(s.cursor.size)
		}
		slices.SortFunc(keys, func(a, b record.Key) int { return bytes.Compare(a, b) })
		b, err = readScatteredBatch(s.set, s.unit, keys)
	}
	return b, err
}

func (s *sweeper) runSweep(ctx context.Context) error {
	s.pending, s.isLast = nil, true
	var location record.Location
	var bound sweptRecord // unless isLast, the records above it are left to a later sweep
	keptBytes := 0
	err := s.scanUnit(ctx, func(key record.Key, value record.Value) {
		location = value.AppendRanges(location[:0])
		found := sweptRecord{position: getPosition(location), key: key}
		if compareSweptRecords(found, s.cursor) <= 0 || !s.isLast && compareSweptRecords(found, bound) > 0 {
			return
		}
		found.key, found.size = bytes.Clone(key), measureRecord(key, value)
		s.pending = append(s.pending, found)
		if keptBytes += len(key) + sweptRecordOverhead; keptBytes > s.limitBytes+s.limitBytes/2 {
			keptBytes = s.trimPending(keptBytes)
			bound, s.isLast = s.pending[len(s.pending)-1], false
		}
	})
	slices.SortFunc(s.pending, compareSweptRecords)
	return err
}

// trimPending keeps the first records that fit in limitBytes, at least one, and returns their size.
func (s *sweeper) trimPending(keptBytes int) int {
	slices.SortFunc(s.pending, compareSweptRecords)
	count := len(s.pending)
	for ; count > 1 && keptBytes > s.limitBytes; count-- {
		keptBytes -= len(s.pending[count-1].key) + sweptRecordOverhead
	}
	s.pending = slices.Delete(s.pending, count, len(s.pending))
	return keptBytes
}

func (s *sweeper) scanUnit(ctx context.Context, visit func(record.Key, record.Value)) error {
	partition := record.GetPartition(s.unit.Slots.First).Slots()
	for after, count := record.Key(nil), recordsPerScanStep; count == recordsPerScanStep; {
		count = 0
		err := s.set.ScanRecords(partition, after, func(key record.Key, value record.Value) bool {
			if s.unit.Slots.Contains(value.Slot()) {
				visit(key, value)
			}
			if count++; count == recordsPerScanStep {
				after = bytes.Clone(key)
			}
			return count < recordsPerScanStep
		})
		if err == nil {
			err = s.pace(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
