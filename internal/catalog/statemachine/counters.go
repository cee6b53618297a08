package statemachine

import (
	"fmt"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// counterJournalBytes is the journal size at which the counters are checkpointed.
const counterJournalBytes = 2 << 20

// counters holds the values that nearly every write changes. Each batch stores the
// new values under one journal key, and a checkpoint occasionally moves them to
// their own keys. Only the applying goroutine modifies it, so it reads without mu.
type counters struct {
	mu              sync.Mutex
	slots           [record.PartitionCount]*[record.PartitionSlots]catalog.SlotCounters // allocated on first use
	dirtyPartitions [record.PartitionCount]bool
	dirtyExtents    map[record.ExtentID]extent.Descriptor // changed since the checkpoint
}

// counterChanges holds the new values of the counters that a batch has changed.
type counterChanges struct {
	slots   changeList[uint32, catalog.SlotCounters]       // by slot, in a type for which maps have a fast path
	extents changeList[record.ExtentID, extent.Descriptor] // a zero descriptor means dropped
	// previousExtents has, in the order of extents, the descriptors from before the batch.
	previousExtents []extent.Descriptor
}

// changeList is a map with addressable values, insertion order and reusable memory.
type changeList[Key comparable, Value any] struct {
	indexes map[Key]int
	keys    []Key
	values  []Value
}

// find returns a pointer that is valid until the next insert, or nil.
func (l *changeList[Key, Value]) find(key Key) *Value {
	if index, found := l.indexes[key]; found {
		return &l.values[index]
	}
	return nil
}

func (l *changeList[Key, Value]) insert(key Key, value Value) *Value {
	l.indexes[key] = len(l.keys)
	l.keys, l.values = append(l.keys, key), append(l.values, value)
	return &l.values[len(l.values)-1]
}

func (l *changeList[Key, Value]) reset() {
	clear(l.indexes)
	l.keys, l.values = l.keys[:0], l.values[:0]
}

func newCounterChanges() (changes counterChanges) {
	changes.slots.indexes = map[uint32]int{}
	changes.extents.indexes = map[record.ExtentID]int{}
	return changes
}

func (c *counters) getSlot(slot clustermap.Slot) catalog.SlotCounters {
	if partition := c.slots[record.GetPartition(slot)]; partition != nil {
		return partition[slot%record.PartitionSlots]
	}
	return catalog.SlotCounters{}
}

func (c *counters) setSlot(slot clustermap.Slot, value catalog.SlotCounters) {
	partition := record.GetPartition(slot)
	if c.slots[partition] == nil {
		c.slots[partition] = new([record.PartitionSlots]catalog.SlotCounters)
	}
	c.slots[partition][slot%record.PartitionSlots] = value
	c.dirtyPartitions[partition] = true
}

// visitSlots visits the applied counters of those slots that hold records. visit must not block.
func (c *counters) visitSlots(slots clustermap.SlotRange, visit func(clustermap.Slot, catalog.SlotCounters)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for slot := int(slots.First); slot <= int(slots.Last); slot++ {
		partition := c.slots[slot/record.PartitionSlots]
		if partition == nil {
			slot |= record.PartitionSlots - 1
		} else if value := &partition[slot%record.PartitionSlots]; value.Records != 0 {
			visit(clustermap.Slot(slot), *value)
		}
	}
}

// sumSlots returns the sum of the applied counters of slots.
func (c *counters) sumSlots(slots clustermap.SlotRange) (sum catalog.SlotCounters) {
	c.visitSlots(slots, func(_ clustermap.Slot, value catalog.SlotCounters) { sum.AddCounters(value) })
	return sum
}

// publish moves the changes of a committed batch into c.
func (c *counters) publish(changes *counterChanges, isCheckpoint bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, slot := range changes.slots.keys {
		c.setSlot(clustermap.Slot(slot), changes.slots.values[i])
	}
	for i, id := range changes.extents.keys {
		c.dirtyExtents[id] = changes.extents.values[i]
	}
	changes.slots.reset()
	changes.extents.reset()
	changes.previousExtents = changes.previousExtents[:0]
	if isCheckpoint {
		clear(c.dirtyPartitions[:])
		c.dirtyExtents = map[record.ExtentID]extent.Descriptor{}
	}
}

// load reads the checkpoint and replays the journal.
func (c *counters) load(r *reader) {
	loaded := counters{dirtyExtents: map[record.ExtentID]extent.Descriptor{}}
	loadSlots := func(fields *codec.Reader) bool {
		for fields.Len() > 0 {
			loaded.setSlot(catalog.ReadSlotCounters(fields))
		}
		r.check(fields.Err())
		return true
	}
	r.scanPrefix(prefixSlotCounters, func(_, value []byte) bool { return loadSlots(codec.NewReader(value)) })
	r.scanPrefix(prefixCounterJournal, func(_, value []byte) bool {
		fields := codec.NewReader(value)
		for range fields.Count() {
			id := record.ExtentID(fields.Uvarint())
			descriptor, found := loaded.dirtyExtents[id]
			if !found {
				descriptor = r.getStoredExtent(id)
			}
			descriptor.Length, descriptor.LiveBytes = fields.Size(), fields.Size()
			loaded.dirtyExtents[id] = descriptor
		}
		return loadSlots(fields)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.slots, c.dirtyPartitions, c.dirtyExtents = loaded.slots, loaded.dirtyPartitions, loaded.dirtyExtents
}

// getSlotCounters returns a slot's counters, this batch included.
func (a *applyContext) getSlotCounters(slot clustermap.Slot) catalog.SlotCounters {
	if changed := a.changes.slots.find(uint32(slot)); changed != nil {
		return *changed
	}
	return a.store.counters.getSlot(slot)
}

// editSlotCounters returns the batch's copy of a slot's counters. It is valid until the next call.
func (a *applyContext) editSlotCounters(slot clustermap.Slot) *catalog.SlotCounters {
	if changed := a.changes.slots.find(uint32(slot)); changed != nil {
		return changed
	}
	return a.changes.slots.insert(uint32(slot), a.store.counters.getSlot(slot))
}

// sumSlots returns the sum of the counters of slots, this batch included.
func (a *applyContext) sumSlots(slots clustermap.SlotRange) (sum catalog.SlotCounters) {
	for slot := int(slots.First); slot <= int(slots.Last); slot++ {
		sum.AddCounters(a.getSlotCounters(clustermap.Slot(slot)))
	}
	return sum
}

// countRecord adds a record to the counters and to its bucket's usage if sign is 1, and subtracts it if sign is -1.
func (a *applyContext) countRecord(key record.Key, value record.Value, sign int64) {
	if !value.Exists() {
		return
	}
	counts, slot := a.getCounts(key, value), a.editSlotCounters(value.Slot())
	slot.Records += sign
	if value.IsTiered() {
		a.countTierRecord(value.TierName(), sign)
	}
	switch {
	case value.IsTombstone():
		slot.Tombstones += sign
	case sign > 0:
		slot.Add(counts)
	default:
		slot.Subtract(counts)
	}
	if hasUsage(key.Kind()) {
		addRecordUsage(a.editUsage(key.Bucket()), key.Kind(), value, counts, sign)
	}
	a.ranges = value.AppendRanges(a.ranges[:0])
	a.countReferences(key, a.ranges, sign)
}

// countReferences adds the location that is stored under key to its extents if sign is 1, and subtracts it
// if sign is -1.
func (a *applyContext) countReferences(key []byte, location record.Location, sign int64) {
	for _, span := range location {
		descriptor := a.editExtent(span.Extent)
		descriptor.LiveBytes += sign * span.Length
		descriptor.Length = max(descriptor.Length, span.End())
		if descriptor.ID == 0 || descriptor.LiveBytes < 0 {
			a.check(fmt.Errorf("record %x references extent %d, which is dropped or has no such reference", key,
				span.Extent))
		}
	}
}

// writeCounters adds the batch's counter changes to the batch.
func (a *applyContext) writeCounters() (isCheckpoint bool) {
	slots, extents := &a.changes.slots, &a.changes.extents
	if len(slots.keys)+len(extents.keys) == 0 {
		return false
	}
	if a.journalBytes >= counterJournalBytes {
		a.writeCheckpoint()
		return true
	}
	entry := codec.AppendUvarint(make([]byte, 0, 16*(1+len(slots.keys)+len(extents.keys))), len(extents.keys))
	for i, id := range extents.keys {
		entry = codec.AppendUvarint(codec.AppendUvarint(entry, id), extents.values[i].Length)
		entry = codec.AppendUvarint(entry, extents.values[i].LiveBytes)
	}
	for i, slot := range slots.keys {
		entry = catalog.AppendSlotCounters(entry, clustermap.Slot(slot), &slots.values[i])
	}
	a.set(encodeNumberedKey(prefixCounterJournal, a.position), entry)
	a.journalBytes += int64(len(entry))
	return false
}

func (a *applyContext) writeCheckpoint() {
	dirtyPartitions := a.store.counters.dirtyPartitions
	for _, slot := range a.changes.slots.keys {
		dirtyPartitions[record.GetPartition(clustermap.Slot(slot))] = true
	}
	var data []byte
	for partition := range record.Partition(record.PartitionCount) {
		if !dirtyPartitions[partition] {
			continue
		}
		data = data[:0]
		for offset := range clustermap.Slot(record.PartitionSlots) {
			slot := partition.Slots().First + offset
			if value := a.getSlotCounters(slot); value.Records != 0 {
				data = catalog.AppendSlotCounters(data, slot, &value)
			}
		}
		a.set([]byte{prefixSlotCounters, byte(partition)}, data)
	}
	for id := range a.store.counters.dirtyExtents {
		a.editExtent(id)
	}
	for i := range a.changes.extents.values {
		if descriptor := &a.changes.extents.values[i]; descriptor.ID != 0 {
			a.storeExtent(descriptor)
		}
	}
	a.deleteRange([]byte{prefixCounterJournal}, encodeNumberedKey(prefixCounterJournal, a.position))
	a.journalBytes = 0
}
