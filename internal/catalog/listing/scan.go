package listing

import (
	"bytes"
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// maxSetPageRows lets one set fill S3's page of 1,000 entries, with as many tombstones.
	maxSetPageRows = 2048
	// A page examines at most this many records for each row that it may return, so
	// one set does not scan far past the point at which the others fill the page.
	scannedRecordsPerRow = 32
	// A long history makes a set's part of a page larger than its share. So beyond the
	// square root of that share, a key's rows extend the page, to at most maxPageExtension times its size.
	maxPageExtension = 8
	// A source cannot tell which of its rows the owner has deleted, so its page allows for this fraction of them.
	deletedSourceRowFraction = 0.125
	// stepsBeforeSeek is the history length above which a seek is cheaper than steps.
	stepsBeforeSeek = 8
)

// View is one consistent state of a set's database. Its errors are sticky.
type View interface {
	OpenIterator(lower, upper []byte) *pebble.Iterator
	CloseIterator(*pebble.Iterator)
	ParseStored(key record.Key, data []byte) record.Value
	// GetFirstKey returns a database key below which a partition has no record, or nil.
	GetFirstKey(record.Partition) []byte
	// FindReceiptBounds returns bounds for at least the removals whose range of database keys is relevant.
	FindReceiptBounds(isRelevant func(lower, upper []byte) bool) catalog.ReceiptBounds
	Err() error
}

// ScanPages returns a set's encoded answer to query, and the scope of its owned rows. slots is the slot table
// of view, and position is the set's comparable position before view was opened.
func ScanPages(view View, slots catalog.SlotTable, position uint64, query Query) (reply []byte, scope Scope) {
	defer scanQueue.ObserveSince(time.Now())
	for _, query.roles = range query.listScannedRoles() {
		scan := listScan{Query: query, view: view, slots: slots, delimiterBytes: []byte(query.delimiter)}
		end := scan.scanRows()
		if query.IsForOwner() {
			scope = query.getScope(end)
		}
		reply = scan.page.appendTo(reply, slots, end)
		reply = scan.findReceiptBounds(end).AppendTo(codec.AppendUvarint(reply, position))
	}
	return reply, scope
}

// findReceiptBounds returns the bounds of the removals that may have taken rows from a page that ends at end.
func (s *listScan) findReceiptBounds(end *listPosition) catalog.ReceiptBounds {
	pageLower := s.encodeKeyPrefix(0, max(s.prefix, s.start.key))
	pageUpper := record.GetPrefixEnd(s.encodeKeyPrefix(0, s.prefix))
	if end != nil {
		pageUpper = record.GetPrefixEnd(s.encodeKeyPrefix(0, end.key))
	}
	return s.view.FindReceiptBounds(func(lower, upper []byte) bool {
		// A removal lies in one partition, which is the first byte of its keys.
		copy(pageLower[:1], lower)
		copy(pageUpper[:1], lower)
		return bytes.Compare(lower, pageUpper) < 0 && bytes.Compare(pageLower, upper) < 0
	})
}

// encodeKeyPrefix returns the prefix of the listed database keys in partition whose object key starts with objectKey.
func (s *listScan) encodeKeyPrefix(partition record.Partition, objectKey string) []byte {
	kind := record.KindVersion
	if s.mode == catalog.ListUploads {
		kind = record.KindUpload
	}
	return record.AppendEscaped(record.AppendBucketPrefix(nil, partition, kind, s.Bucket), objectKey)
}

// listScan merges one iterator for each partition. All records of a key are in one partition.
type listScan struct {
	Query
	view            View
	slots           catalog.SlotTable
	delimiterBytes  []byte
	iterators       iteratorHeap
	page            setPageWriter
	rowLimit        int
	keyRowLimit     int // rows of one key that count towards rowLimit
	extensionBudget int
	recordBudget    int
	objectPrefix    []byte // of the key that is being scanned
	seekKey         []byte
}

// scanRows fills the page and returns its end, or nil if no row follows.
func (s *listScan) scanRows() (end *listPosition) {
	// Keys hash uniformly, so a set's part of a page is binomial. With four standard
	// deviations, a page of 125 sets rarely needs a second round.
	sealedShare := s.computeShare(catalog.SlotSealed)
	share := s.computeShare(catalog.SlotOwned) + sealedShare
	expected := share * float64(s.entryCount)
	margin := max(4*math.Sqrt(expected*(1-share)), deletedSourceRowFraction*sealedShare*float64(s.entryCount))
	s.rowLimit = int(min(maxSetPageRows, (expected+margin+2)*float64(max(1, s.growth))))
	s.keyRowLimit = int(math.Sqrt(expected)) + 2
	s.extensionBudget = min(maxPageExtension*s.rowLimit, s.entryCount, maxSetPageRows) - s.rowLimit
	s.recordBudget = s.rowLimit * scannedRecordsPerRow
	s.page = newSetPageWriter(s.rowLimit)
	for _, iterator := range s.openIterators() {
		defer s.view.CloseIterator(iterator)
		if iterator.Valid() {
			s.iterators = append(s.iterators, iterator)
		}
	}
	heap.Init(&s.iterators)
	for len(s.iterators) > 0 && end == nil && s.view.Err() == nil {
		end = s.scanKey(s.iterators[0])
	}
	return end
}

// computeShare returns the fraction of all slots that the scan lists in role.
func (s *listScan) computeShare(role catalog.SlotStatus) float64 {
	if !s.roles.includes(role) {
		return 0
	}
	return s.slots.ComputeShare(role)
}

// extendPage keeps the last row from counting towards rowLimit.
func (s *listScan) extendPage() { s.rowLimit = min(s.rowLimit+1, maxSetPageRows) }

func (s *listScan) openIterators() (iterators []*pebble.Iterator) {
	next := record.Partition(0)
	for _, state := range s.slots {
		if !s.roles.includes(state.Status) {
			continue
		}
		for next = max(next, record.GetPartition(state.Slots.First)); next <= record.GetPartition(
			state.Slots.Last); next++ {
			prefix := s.encodeKeyPrefix(next, s.prefix)
			lower, upper := prefix, record.GetPrefixEnd(prefix)
			if first := s.view.GetFirstKey(next); bytes.Compare(first, upper) >= 0 {
				continue
			} else if bytes.Compare(first, lower) > 0 {
				lower = first
			}
			iterator := s.view.OpenIterator(lower, upper)
			s.seekObjectKey(iterator, prefix, s.start.key)
			iterators = append(iterators, iterator)
		}
	}
	return iterators
}

// seekObjectKey seeks within the partition, kind and bucket with which databaseKey starts.
func (s *listScan) seekObjectKey(iterator *pebble.Iterator, databaseKey []byte, objectKey string) {
	s.seekKey = record.AppendEscaped(append(s.seekKey[:0], databaseKey[:record.BucketPrefixBytes]...), objectKey)
	iterator.SeekGE(s.seekKey)
}

func (s *listScan) isFull() bool { return s.page.rowCount >= s.rowLimit || s.recordBudget <= 0 }

func (s *listScan) isInKey(iterator *pebble.Iterator) bool {
	return iterator.Valid() && bytes.HasPrefix(iterator.Key(), s.objectPrefix)
}

// scanKey appends the rows of the key at whose first record iterator is, and moves
// past the key or its common prefix. It returns the page's end if the page is full.
func (s *listScan) scanKey(iterator *pebble.Iterator) (end *listPosition) {
	key := record.Key(iterator.Key())
	if s.isFull() {
		return &listPosition{key: key.ObjectKey()}
	}
	s.objectPrefix = append(s.objectPrefix[:0], key.ObjectPrefix()...)
	objectKey := s.objectPrefix[record.BucketPrefixBytes:][:len(key.EscapedObjectKey())]
	if bytes.IndexByte(objectKey, 0) >= 0 {
		objectKey = []byte(key.ObjectKey())
	}
	var commonPrefix []byte
	if index := bytes.Index(objectKey[len(s.prefix):], s.delimiterBytes); index >= 0 && s.delimiter != "" {
		commonPrefix = objectKey[:len(s.prefix)+index+len(s.delimiter)]
	}
	value, previousRowCount := s.view.ParseStored(iterator.Key(), iterator.Value()), s.page.rowCount
	if s.view.Err() != nil {
		return nil
	}
	switch state := s.slots.GetState(value.Slot()); {
	case !s.roles.includes(state.Status):
	case s.mode == catalog.ListLatest:
		// A slot at rest has no row for a marker or a tombstone, so those of a move must not shorten the page.
		givesNoEntry := !state.IsAtRest() && (value.IsMarker() || value.IsTombstone())
		if s.appendNewestRow(iterator, objectKey, value, state); givesNoEntry && s.page.rowCount > previousRowCount {
			s.extendPage()
		}
	default:
		end = s.appendHistoryRows(iterator, objectKey, state, commonPrefix != nil)
	}
	s.recordBudget--
	if commonPrefix != nil && s.page.rowCount > previousRowCount {
		s.skipPrefix(string(commonPrefix))
	} else {
		s.skipKey(iterator)
	}
	return end
}

// appendNewestRow appends the newest record of a key, unless it cannot affect the listing.
func (s *listScan) appendNewestRow(
	iterator *pebble.Iterator, objectKey []byte, value record.Value, state *catalog.SlotState,
) {
	sequence := record.Key(iterator.Key()).Sequence()
	// A marker may hide another set's version, but it never proves a common prefix.
	isRolledUp := s.delimiter != "" && bytes.Contains(objectKey[len(s.prefix):], s.delimiterBytes)
	if value.IsMarker() && (state.IsAtRest() || isRolledUp) {
		return
	}
	if isFinal(state, sequence) && value.IsLive() {
		s.page.appendRow(objectKey, sequence, value, rowIsFinal)
		return
	}
	value = value.Clone()
	iterator.Next()
	if hasOlder := s.isInKey(iterator); hasOlder || !state.IsAtRest() {
		s.page.appendRow(objectKey, sequence, value, selectRowFlag(hasOlder, rowHasOlder))
	}
}

// appendHistoryRows appends the records of a key or, if it is rolled up, its first live one.
func (s *listScan) appendHistoryRows(
	iterator *pebble.Iterator, objectKey []byte, state *catalog.SlotState, isRolledUp bool,
) *listPosition {
	advance, countedRows := s.seekHistoryStart(iterator, objectKey), s.page.rowCount+s.keyRowLimit
	for s.isInKey(iterator) && s.view.Err() == nil {
		sequence, value := record.Key(iterator.Key()).Sequence(), s.view.ParseStored(iterator.Key(), iterator.Value())
		if value.IsLive() || value.IsTombstone() && !isRolledUp && !state.IsAtRest() {
			s.page.appendRow(objectKey, sequence, value, selectRowFlag(isFinal(state, sequence), rowIsFinal))
			if isRolledUp {
				break
			}
			if value.IsTombstone() {
				s.extendPage()
			} else if s.page.rowCount > countedRows && s.extensionBudget > 0 {
				s.extensionBudget--
				s.extendPage()
			}
		}
		s.recordBudget--
		advance(iterator)
		if s.isFull() && s.isInKey(iterator) {
			return &listPosition{string(objectKey), sequence}
		}
	}
	if s.mode == catalog.ListUploads {
		iterator.SeekGE(record.GetPrefixEnd(s.objectPrefix))
	}
	return nil
}

// seekHistoryStart moves from a key's first record to the first one to list, and returns the step function.
func (s *listScan) seekHistoryStart(iterator *pebble.Iterator, objectKey []byte) func(*pebble.Iterator) bool {
	isResumed := !s.start.after.IsZero() && string(objectKey) == s.start.key
	switch {
	case s.mode != catalog.ListUploads:
		if isResumed {
			iterator.SeekGE(record.GetSuccessor(record.AppendKeySequence(slices.Clip(s.objectPrefix), s.start.after)))
		}
		return (*pebble.Iterator).Next
	case isResumed:
		iterator.SeekLT(record.AppendKeySequence(slices.Clip(s.objectPrefix), s.start.after))
	default:
		iterator.SeekLT(record.GetPrefixEnd(s.objectPrefix))
	}
	return (*pebble.Iterator).Prev
}

func isFinal(state *catalog.SlotState, sequence record.Sequence) bool {
	return state.Status == catalog.SlotOwned && (len(state.Sources) == 0 || sequence.Epoch == state.Epoch)
}

func (s *listScan) skipKey(iterator *pebble.Iterator) {
	for step := 0; s.isInKey(iterator); step++ {
		if step < stepsBeforeSeek {
			iterator.Next()
		} else {
			iterator.SeekGE(record.GetPrefixEnd(s.objectPrefix))
		}
	}
	s.iterators.fixFirst()
}

func (s *listScan) skipPrefix(commonPrefix string) {
	escaped, end := record.AppendEscaped(nil, commonPrefix), getPositionAfterPrefix(commonPrefix)
	for s.iterators.fixFirst(); len(s.iterators) > 0; s.iterators.fixFirst() {
		iterator := s.iterators[0]
		if !bytes.HasPrefix(iterator.Key()[record.BucketPrefixBytes:], escaped) {
			return
		}
		s.seekObjectKey(iterator, iterator.Key(), end.key)
	}
}

// iteratorHeap orders valid iterators of different partitions by object key.
type iteratorHeap []*pebble.Iterator

func (h *iteratorHeap) Len() int { return len(*h) }

func (h *iteratorHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *iteratorHeap) Push(item any) { *h = append(*h, item.(*pebble.Iterator)) }

func (h *iteratorHeap) Less(i, j int) bool {
	return bytes.Compare((*h)[i].Key()[record.BucketPrefixBytes:], (*h)[j].Key()[record.BucketPrefixBytes:]) < 0
}

func (h *iteratorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// fixFirst restores the heap after its first iterator has moved.
func (h *iteratorHeap) fixFirst() {
	if (*h)[0].Valid() {
		heap.Fix(h, 0)
	} else {
		heap.Pop(h)
	}
}
