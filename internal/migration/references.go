package migration

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/repair"
)

const (
	// referenceOverhead is the size of a reference without its key, and typicalReferenceBytes that with a key.
	referenceOverhead     = 64
	typicalReferenceBytes = referenceOverhead + 48
	// typicalPartBytes is the part size of the aws CLI. Each part of a body has a reference.
	typicalPartBytes = 8 << 20
	// listedExtentsAhead hides the time for which the read of a record list waits behind the copies of a hard disk.
	listedExtentsAhead = 8
	// referenceBytesPerListByte converts limitBytes into the size of the record lists that are resolved at a time.
	referenceBytesPerListByte = 3
	// hintsPerStep lookups take about as long as a step of a scan.
	hintsPerStep = repair.RecordsPerScanStep / 4
	// extentPageSize keeps each read of the extent table below a millisecond.
	extentPageSize = 1024
)

// reference says that the record of key has bytes at a position of the source.
type reference struct {
	// Range is one of the body's ranges if isPart is set. Otherwise it has the first one's position and the body's length.
	record.Range
	key          record.Key
	bodyCRC      uint64
	encodedBytes int32           // its share of the record's size
	group        clustermap.Slot // the first slot of the record's slot group
	isPart       bool
}

// compareReferences keeps the slot groups apart, because each has its own extents on the target.
func compareReferences(a, b reference) int {
	if a.group != b.group {
		return cmp.Compare(a.group, b.group)
	}
	if order := a.Compare(b.Range); order != 0 {
		return order
	}
	return bytes.Compare(a.key, b.key)
}

// referenceFinder lists the references of a range by position, so that the source's drives read sequentially.
//
// The catalog has no index by extent. If the range's references fit in limitBytes, one scan of its partition finds
// them. Otherwise each extent's record list names the objects to look up. A list is only a hint, and counts if its
// records add up to the extent's live bytes. The extents without such a list are left to scans, each of which
// keeps the next limitBytes of references, and half as much again while it runs.
//
// A compaction that was already running at the start of the run can make it miss a record
// or meet it twice. The next walk moves the first kind; Remove refuses the second.
type referenceFinder struct {
	*walk
	slotRange  *slotRange
	limitBytes int
	// The scans cover the keys in (after, through], where nil is no bound. If maxRecordCount is not zero,
	// the first scan sets through after so many records of the range.
	after, through record.Key
	maxRecordCount int64
	// appendReferences appends those of a record that has a location. It sets Range, bodyCRC and isPart.
	appendReferences func(dst []reference, value record.Value, location record.Location) []reference

	isListed map[record.ExtentID]bool // the extents whose references were found through their lists
}

// listedExtent is the result of one extent's record list.
type listedExtent struct {
	id         record.ExtentID
	listBytes  int64
	isResolved chan struct{}

	references   []reference
	isComplete   bool
	visitedCount int64 // of records
	err          error
}

// visitReferences calls visit for all references, in sorted slices that it may keep.
func (f *referenceFinder) visitReferences(visit func([]reference) error) error {
	estimatedCount := f.set.CountRecords(f.slotRange.Slots) + f.set.CountBytes(f.slotRange.Slots)/typicalPartBytes
	if estimatedCount*typicalReferenceBytes > int64(f.limitBytes+f.limitBytes/2) {
		if isComplete, err := f.visitListedReferences(visit); isComplete || err != nil {
			return err
		}
	}
	return f.visitScannedReferences(visit)
}

// visitScannedReferences is visitReferences for the extents that are not in isListed.
func (f *referenceFinder) visitScannedReferences(visit func([]reference) error) error {
	for cursor, isLast := (reference{}), false; !isLast; {
		var found []reference
		var err error
		if found, isLast, err = f.scanReferences(cursor); err != nil || len(found) == 0 {
			return err
		}
		cursor = found[len(found)-1]
		if err := visit(found); err != nil {
			return err
		}
	}
	return nil
}

// describeRecord appends the references of a record of the range that are selected. They share one copy of key.
func (f *referenceFinder) describeRecord(
	dst []reference, key record.Key, value record.Value, location record.Location, isSelected func(*reference) bool,
) []reference {
	if len(location) == 0 || !f.slotRange.Slots.Contains(value.Slot()) || bytes.Compare(key, f.after) <= 0 {
		return dst
	}
	count, described := len(dst), f.appendReferences(dst, value, location)
	var ownKey record.Key
	encodedBytes := (len(key)+len(value.Bytes()))/max(len(described)-count, 1) + 1
	for index := count; index < len(described); index++ {
		found := &described[index]
		found.key, found.group = key, value.Slot()&^clustermap.Slot(f.groupSlots-1)
		if !isSelected(found) {
			continue
		}
		if ownKey == nil {
			ownKey = bytes.Clone(key)
		}
		found.key, found.encodedBytes = ownKey, int32(encodedBytes)
		described[count], count = *found, count+1
	}
	return described[:count]
}

// listExtents returns the extents that may hold bodies of the range, by slot group and then by age.
func (f *referenceFinder) listExtents() (extents []*listedExtent, err error) {
	slots, byGroup := f.slotRange.Slots, make([][]*listedExtent, record.PartitionSlots/f.groupSlots)
	for after, count := record.ExtentID(0), extentPageSize; count == extentPageSize; {
		page, err := f.set.ListExtents(after, extentPageSize)
		if err := cmp.Or(err, f.admitScanStep(f.ctx)); err != nil {
			return nil, err
		}
		for _, descriptor := range page {
			if shared := descriptor.Layout.Slots; descriptor.LiveBytes > 0 && shared.First <= slots.Last && slots.First <= shared.Last {
				index := int(max(shared.First, slots.First)) % record.PartitionSlots / f.groupSlots
				byGroup[index] = append(byGroup[index], &listedExtent{id: descriptor.ID, listBytes: descriptor.ListBytes})
			}
			after = descriptor.ID
		}
		count = len(page)
	}
	return slices.Concat(byGroup...), nil
}

// visitListedReferences fills isListed, and reports whether it has every extent of the range.
func (f *referenceFinder) visitListedReferences(visit func([]reference) error) (isComplete bool, err error) {
	extents, err := f.listExtents()
	if err != nil {
		return false, err
	}
	var lookups sync.WaitGroup
	defer lookups.Wait()
	limitBytes := int64(max(f.limitBytes/referenceBytesPerListByte, 1))
	listBytes, startedCount := semaphore.NewWeighted(limitBytes), 0
	partitionCount := f.set.CountRecords(record.GetPartition(f.slotRange.Slots.First).Slots())
	var visitedCount, foundCount int64
	f.isListed = make(map[record.ExtentID]bool, len(extents))
	for index, next := range extents {
		for ; startedCount < min(index+listedExtentsAhead, len(extents)) &&
			listBytes.TryAcquire(min(extents[startedCount].listBytes, limitBytes)); startedCount++ {
			started := extents[startedCount]
			started.isResolved = make(chan struct{})
			lookups.Go(func() {
				defer close(started.isResolved)
				started.err = f.resolveList(started)
			})
		}
		<-next.isResolved
		if listBytes.Release(min(next.listBytes, limitBytes)); next.err == nil && next.isComplete {
			f.isListed[next.id], foundCount = true, foundCount+int64(len(next.references))
			next.err = visit(next.references)
		}
		if next.references = nil; next.err != nil {
			return false, next.err
		}
		// Each list names objects, not versions. Objects with versions in all extents make the lookups cost more than scans.
		scanCount := 2 + foundCount*typicalReferenceBytes/int64(f.limitBytes)
		if visitedCount += next.visitedCount; visitedCount > scanCount*partitionCount {
			break
		}
	}
	return len(f.isListed) == len(extents), nil
}

// getExtent returns the zero descriptor for a dropped extent.
func (f *referenceFinder) getExtent(id record.ExtentID) (extent.Descriptor, error) {
	page, err := f.set.ListExtents(id-1, 1)
	if err != nil || len(page) == 0 || page[0].ID != id {
		return extent.Descriptor{}, err
	}
	return page[0], nil
}

// readHints returns none if the extent has no list that can ever be read.
func (f *referenceFinder) readHints(id record.ExtentID) (hints []extent.RecordHint, err error) {
	err = f.runTask(&task{slotRange: f.slotRange}, func(a *attempt) error {
		defer f.tasks.recordRequest(a, 0)() // each block of the list has its own timeout
		descriptor, err := f.getExtent(id)
		if err == nil {
			hints, err = f.config.Extents.ReadRecordHints(a.ctx, f.set.ID(), descriptor)
		}
		if err == nil || errors.Is(err, extent.ErrDropped) || errors.Is(err, extent.ErrUnrecoverable) || errors.Is(err, codec.ErrMalformed) {
			return nil
		}
		return fmt.Errorf("read the record list of extent %d: %w", id, err)
	})
	return hints, err
}

func (f *referenceFinder) resolveList(listed *listedExtent) error {
	startTime := time.Now()
	hints, err := f.readHints(listed.id)
	if err != nil {
		return err
	}
	readTime := time.Since(startTime)
	var location record.Location
	var referencedBytes int64
	listed.references = make([]reference, 0, len(hints))
	isSelected := func(found *reference) bool { return found.Extent == listed.id }
	for step := range slices.Chunk(hints, hintsPerStep) {
		err := f.set.VisitHintedRecords(step, func(key record.Key, value record.Value) {
			listed.visitedCount++
			location = value.AppendRanges(location[:0])
			previousBytes := referencedBytes
			for _, span := range location {
				if span.Extent == listed.id {
					referencedBytes += span.Length
				}
			}
			if referencedBytes > previousBytes {
				listed.references = f.describeRecord(listed.references, key, value, location, isSelected)
			}
		})
		if err := cmp.Or(err, f.admitScanStep(f.ctx)); err != nil {
			return err
		}
	}
	f.metrics.scannedRecords.Add(float64(listed.visitedCount))
	slices.SortFunc(listed.references, compareReferences)
	descriptor, err := f.getExtent(listed.id) // Removals may have lowered its live bytes meanwhile.
	listed.isComplete = referencedBytes >= descriptor.LiveBytes
	f.config.Logger.Debug("resolved a record list", "set", f.set.ID(), "extent", listed.id, "list_bytes", listed.listBytes, "hints", len(hints),
		"is_complete", listed.isComplete, "read_time", readTime, "lookup_time", time.Since(startTime)-readTime)
	return err
}

// scanReferences returns the next references after cursor that are in no listed extent. isLast means that none follows.
func (f *referenceFinder) scanReferences(cursor reference) (found []reference, isLast bool, err error) {
	var location record.Location
	var bound reference // unless isLast, the references above it are left to a later scan
	isLast, keptBytes := true, 0
	if len(f.isListed) == 0 {
		found = make([]reference, 0, min(int(cmp.Or(f.maxRecordCount, f.set.CountRecords(f.slotRange.Slots))), 2*f.limitBytes/typicalReferenceBytes))
	}
	isSelected := func(next *reference) bool {
		return !f.isListed[next.Extent] && compareReferences(*next, cursor) > 0 && (isLast || compareReferences(*next, bound) <= 0)
	}
	var recordCount int64
	stepStart := time.Now()
	pauseScan := func() error {
		defer func() { stepStart = time.Now() }()
		return f.slotRange.target.pacer.pauseScan(f.ctx, stepStart)
	}
	err = f.scanPartition(f.slotRange.Slots, f.after, pauseScan, func(key record.Key, value record.Value) bool {
		if f.through != nil && bytes.Compare(key, f.through) > 0 {
			return false
		}
		if recordCount++; recordCount == f.maxRecordCount && f.through == nil {
			f.through = bytes.Clone(key)
		}
		location = value.AppendRanges(location[:0])
		previousCount := len(found)
		found = f.describeRecord(found, key, value, location, isSelected)
		if keptBytes += (len(found) - previousCount) * (len(key) + referenceOverhead); keptBytes > f.limitBytes+f.limitBytes/2 {
			found, keptBytes = trimReferences(found, keptBytes, f.limitBytes)
			bound, isLast = found[len(found)-1], false
		}
		return true
	})
	slices.SortFunc(found, compareReferences)
	return found, isLast, err
}

// trimReferences returns the first references that fit in limitBytes, at least one, and their size.
func trimReferences(references []reference, totalBytes, limitBytes int) ([]reference, int) {
	slices.SortFunc(references, compareReferences)
	count := len(references)
	for ; count > 1 && totalBytes > limitBytes; count-- {
		totalBytes -= len(references[count-1].key) + referenceOverhead
	}
	return slices.Delete(references, count, len(references)), totalBytes
}

// scanPartition visits the records of slots that follow the key after in paced steps, until visit returns false.
// after and afterStep may be nil, and afterStep may block.
func (w *walk) scanPartition(
	slots clustermap.SlotRange, after record.Key, afterStep func() error, visit func(record.Key, record.Value) bool,
) error {
	partition := record.GetPartition(slots.First).Slots()
	for count := repair.RecordsPerScanStep; count == repair.RecordsPerScanStep; {
		count = 0
		err := w.set.ScanRecords(partition, after, func(key record.Key, value record.Value) bool {
			if slots.Contains(value.Slot()) && !visit(key, value) {
				return false
			}
			if count++; count == repair.RecordsPerScanStep {
				after = bytes.Clone(key)
			}
			return count < repair.RecordsPerScanStep
		})
		w.metrics.scannedRecords.Add(float64(count))
		if err == nil && afterStep != nil {
			err = afterStep()
		}
		if err := cmp.Or(err, w.admitScanStep(w.ctx)); err != nil {
			return err
		}
	}
	return nil
}
