package migration

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/repair"
)

const (
	// scannedRecordOverhead is the size of a scannedRecord without its key.
	scannedRecordOverhead = 64
)

// position is where a body starts on the source. It is zero for a record without a body.
type position struct {
	extent record.ExtentID
	offset int64
}

func getPosition(location record.Location) position {
	if len(location) == 0 {
		return position{}
	}
	return position{location[0].Extent, location[0].Offset}
}

func (p position) compare(other position) int {
	if p.extent != other.extent {
		return cmp.Compare(p.extent, other.extent)
	}
	return cmp.Compare(p.offset, other.offset)
}

// scannedRecord is a record's rank in extent order, and its share of a batch.
type scannedRecord struct {
	position
	key  record.Key
	size recordSize
}

func compareScannedRecords(a, b scannedRecord) int {
	if order := a.compare(b.position); order != 0 {
		return order
	}
	return bytes.Compare(a.key, b.key)
}

// extentOrderScanner cuts a range into batches in extent order, so that the source's drives read
// sequentially. The catalog has no index by extent. Instead, each scan reads the range's partition and
// keeps the next records in that order: limitBytes of them, and half as much again while it runs.
//
// A compaction that was already running at the seal can make the scans miss a record
// or meet it twice. The next walk moves the first kind; Remove refuses the second.
type extentOrderScanner struct {
	set        *catalogserver.Set
	fence      catalog.Fence
	limitBytes int
	pace       extent.Pace // follows each step of a scan

	// A record without a body takes a pseudo-random extent ID up to lastExtent, so that every batch has its share.
	lastExtent record.ExtentID

	pending []scannedRecord
	cursor  scannedRecord // the last record of the last batch
	isLast  bool          // no record follows pending
}

// cutBatch returns the next records, while hasSpace returns true, or nil after the last.
func (s *extentOrderScanner) cutBatch(
	ctx context.Context, hasSpace func(batchSize, recordSize) bool,
) (b *batch, err error) {
	for b == nil && err == nil {
		if len(s.pending) == 0 && !s.isLast {
			err = s.scanNextRecords(ctx)
		}
		if len(s.pending) == 0 || err != nil {
			return nil, err
		}
		var keys []record.Key
		var size batchSize
		for len(s.pending) > 0 && (len(keys) == 0 || hasSpace(size, s.pending[0].size)) {
			s.cursor, s.pending = s.pending[0], s.pending[1:]
			keys = append(keys, s.cursor.key)
			size.add(s.cursor.size)
		}
		slices.SortFunc(keys, func(a, b record.Key) int { return bytes.Compare(a, b) })
		b, err = readScatteredBatch(s.set, s.fence, keys)
	}
	return b, err
}

func (s *extentOrderScanner) scanNextRecords(ctx context.Context) error {
	s.pending, s.isLast = nil, true
	var location record.Location
	var bound scannedRecord // unless isLast, the records above it are left to a later scan
	keptBytes := 0
	err := s.scanRange(ctx, func(key record.Key, value record.Value) {
		location = value.AppendRanges(location[:0])
		found := scannedRecord{position: getPosition(location), key: key}
		if len(location) == 0 {
			found.extent = record.ExtentID(xxh3.Hash(key) % uint64(s.lastExtent+1))
		}
		if compareScannedRecords(found, s.cursor) <= 0 || !s.isLast && compareScannedRecords(found, bound) > 0 {
			return
		}
		found.key, found.size = bytes.Clone(key), measureRecord(key, value)
		s.pending = append(s.pending, found)
		if keptBytes += len(key) + scannedRecordOverhead; keptBytes > s.limitBytes+s.limitBytes/2 {
			keptBytes = s.trimPending(keptBytes)
			bound, s.isLast = s.pending[len(s.pending)-1], false
		}
	})
	slices.SortFunc(s.pending, compareScannedRecords)
	return err
}

// trimPending keeps the first records that fit in limitBytes, at least one, and returns their size.
func (s *extentOrderScanner) trimPending(keptBytes int) int {
	slices.SortFunc(s.pending, compareScannedRecords)
	count := len(s.pending)
	for ; count > 1 && keptBytes > s.limitBytes; count-- {
		keptBytes -= len(s.pending[count-1].key) + scannedRecordOverhead
	}
	s.pending = slices.Delete(s.pending, count, len(s.pending))
	return keptBytes
}

func (s *extentOrderScanner) scanRange(ctx context.Context, visit func(record.Key, record.Value)) error {
	partition := record.GetPartition(s.fence.Slots.First).Slots()
	for after, count := record.Key(nil), repair.RecordsPerScanStep; count == repair.RecordsPerScanStep; {
		count = 0
		err := s.set.ScanRecords(partition, after, func(key record.Key, value record.Value) bool {
			if s.fence.Slots.Contains(value.Slot()) {
				visit(key, value)
			}
			if count++; count == repair.RecordsPerScanStep {
				after = bytes.Clone(key)
			}
			return count < repair.RecordsPerScanStep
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
