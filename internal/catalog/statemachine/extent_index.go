package statemachine

import (
	"encoding/binary"
	"math"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// The extent index lets maintenance find its work without a scan of the extent table. It is derived from that
// table by each replica, and no command depends on it.
//
// Invariant: the totals and the lists cover exactly the extents with IDs up to indexedID. A catalog that has no
// index starts at 0, and each batch raises indexedID until it passes the last extent. It then becomes allIndexed.
const (
	prefixExtentTotals = 0x70 + iota
	prefixExtentIndex
)

const (
	extentIndexVersion = 1
	allIndexed         = record.ExtentID(math.MaxUint64)
	// extentsIndexedPerBatch adds about 3 ms to a batch.
	extentsIndexedPerBatch = 1024
)

type extentTotals struct {
	catalog.ExtentTotals
	indexedID record.ExtentID
}

func (t *extentTotals) listSums() [5]*int64 {
	return [...]*int64{&t.Count, &t.OpenCount, &t.StoredBytes, &t.LiveBytes, &t.DeadBytes}
}

func (t *extentTotals) encode() []byte {
	data := codec.AppendUvarint(append(make([]byte, 0, 64), extentIndexVersion), t.indexedID)
	for _, sum := range t.listSums() {
		data = codec.AppendVarint(data, *sum)
	}
	for width, count := range t.CountByWidth {
		if count != 0 {
			data = codec.AppendVarint(append(data, byte(width)), count)
		}
	}
	return data
}

func (r *reader) getExtentTotals() (totals extentTotals) {
	data := r.get([]byte{prefixExtentTotals})
	if data == nil {
		return totals
	}
	fields := codec.NewReader(data)
	fields.ExpectVersion("extent index", extentIndexVersion)
	totals.indexedID = record.ExtentID(fields.Uvarint())
	for _, sum := range totals.listSums() {
		*sum = fields.Varint()
	}
	for fields.Len() > 0 && fields.Err() == nil {
		width := min(int(fields.Byte()), len(totals.CountByWidth)-1)
		totals.CountByWidth[width] = fields.Varint()
	}
	r.check(fields.Finish())
	totals.IsComplete = totals.indexedID == allIndexed
	return totals
}

// addExtent counts an extent if sign is 1, and subtracts it if sign is -1.
func (t *extentTotals) addExtent(d *extent.Descriptor, sign int64) {
	if d.ID == 0 {
		return
	}
	t.Count += sign
	t.StoredBytes += sign * d.Length
	t.LiveBytes += sign * d.LiveBytes
	t.CountByWidth[min(len(d.Layout.Members), len(t.CountByWidth)-1)] += sign
	if d.Closed {
		t.DeadBytes += sign * d.GetDeadBytes()
	} else {
		t.OpenCount += sign
	}
}

func encodeExtentIndexKey(class catalog.ExtentClass, entry catalog.ExtentIndexEntry) []byte {
	key := append(make([]byte, 0, 12), prefixExtentIndex, byte(class))
	return codec.AppendUint64(codec.AppendUint16(key, entry.Rank), uint64(entry.ID))
}

// indexExtent accounts for an extent that changes from previous to current. Either may be the zero descriptor.
func (a *applyContext) indexExtent(totals *extentTotals, id record.ExtentID, previous, current *extent.Descriptor) {
	totals.addExtent(previous, -1)
	totals.addExtent(current, 1)
	previousRanks, ranks := catalog.RankExtent(previous), catalog.RankExtent(current)
	for class := range catalog.ExtentClassCount {
		if rank := previousRanks[class]; rank != ranks[class] && rank != catalog.NoRank {
			a.delete(encodeExtentIndexKey(class, catalog.ExtentIndexEntry{Rank: uint16(rank), ID: id}))
		}
		if rank := ranks[class]; rank != previousRanks[class] && rank != catalog.NoRank {
			a.set(encodeExtentIndexKey(class, catalog.ExtentIndexEntry{Rank: uint16(rank), ID: id}), nil)
		}
	}
}

// writeExtentIndex adds the batch's changes of extents to the index.
func (a *applyContext) writeExtentIndex() {
	changes := &a.changes
	if len(changes.extents.keys) == 0 {
		return
	}
	totals := &a.extentTotals
	for index, id := range changes.extents.keys {
		if id <= totals.indexedID {
			a.indexExtent(totals, id, &changes.previousExtents[index], &changes.extents.values[index])
		}
	}
	if !totals.IsComplete {
		a.extendExtentIndex(totals)
	}
	a.set([]byte{prefixExtentTotals}, totals.encode())
}

func (a *applyContext) extendExtentIndex(totals *extentTotals) {
	var descriptors []extent.Descriptor
	a.scan(encodeNumberedKey(prefixExtent, uint64(totals.indexedID)+1), []byte{prefixExtent + 1},
		func(key, value []byte) bool {
			descriptors = append(descriptors, a.decodeExtent(record.ExtentID(decodeKeyNumber(key)), value))
			return len(descriptors) < extentsIndexedPerBatch
		})
	for _, descriptor := range descriptors {
		totals.indexedID = descriptor.ID
		if changed := a.changes.extents.find(descriptor.ID); changed != nil {
			descriptor = *changed
		} else if dirty, isDirty := a.store.counters.dirtyExtents[descriptor.ID]; isDirty {
			descriptor = dirty
		}
		a.indexExtent(totals, totals.indexedID, &extent.Descriptor{}, &descriptor)
	}
	if len(descriptors) < extentsIndexedPerBatch {
		totals.indexedID, totals.IsComplete = allIndexed, true
	}
}

// GetExtentTotals returns the locally applied totals. While they are incomplete, each
// entry that names an extent extends them, such as a drop of the ID 0, which no extent has.
func (s LocalReader) GetExtentTotals() (totals catalog.ExtentTotals, err error) {
	err = s.store.readView(func(view *reader) error {
		totals = view.getExtentTotals().ExtentTotals
		stored, err := decodeProgress(view.get([]byte{prefixProgress}))
		totals.NextID, totals.IsComplete = stored.nextExtent, totals.IsComplete || stored.nextExtent == 1
		return err
	})
	return totals, err
}

// ListIndexedExtents returns up to limit locally applied entries of one list, from the position first on.
func (s LocalReader) ListIndexedExtents(
	class catalog.ExtentClass, first catalog.ExtentIndexEntry, limit int,
) (entries []catalog.ExtentIndexEntry, err error) {
	err = s.store.readView(func(view *reader) error {
		view.scan(encodeExtentIndexKey(class, first), []byte{prefixExtentIndex, byte(class) + 1},
			func(key, _ []byte) bool {
				rank, id := binary.BigEndian.Uint16(key[2:]), record.ExtentID(binary.BigEndian.Uint64(key[4:]))
				entries = append(entries, catalog.ExtentIndexEntry{Rank: rank, ID: id})
				return len(entries) < limit
			})
		return nil
	})
	return entries, err
}

// ListOpenExtents returns the IDs of the locally applied open extents, in order.
func (s LocalReader) ListOpenExtents() ([]record.ExtentID, error) { return s.store.ListOpenExtents() }

// VisitPrefixes visits the locally applied records and tombstones under each of prefixes, which must be sorted and
// distinct results of record.Identity.AppendObjectPrefix. The arguments of visit are valid only during the call.
func (s LocalReader) VisitPrefixes(prefixes [][]byte, visit func(record.Key, record.Value)) error {
	if len(prefixes) == 0 {
		return nil
	}
	return s.store.readView(func(view *reader) error {
		iterator := view.openIterator(prefixes[0], record.GetPrefixEnd(prefixes[len(prefixes)-1]))
		defer view.closeIterator(iterator)
		if !iterator.First() { // as for parts, which few objects have
			return nil
		}
		for _, prefix := range prefixes {
			// The Bloom filters then spare all levels that lack the object.
			for valid := iterator.SeekPrefixGE(prefix); valid && view.err == nil; valid = iterator.Next() {
				if value := view.parseStored(iterator.Key(), iterator.Value()); view.err == nil {
					visit(iterator.Key(), value)
				}
			}
			if iterator.Error() != nil { // the next seek would clear it
				break
			}
		}
		return nil
	})
}
