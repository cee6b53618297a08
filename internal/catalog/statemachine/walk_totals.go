package statemachine

import (
	"cmp"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// recordTotals is what some records of one partition add to the counters of the set that stores them.
// It must agree with accountRecord for every record for which catalog.MayRemoveUnread holds.
type recordTotals struct {
	slots   []slotTotal   // ascending
	extents []extentTotal // ascending
	buckets []catalog.BucketUsage
	tiers   []tierChange
}

type slotTotal struct {
	slot clustermap.Slot
	catalog.SlotCounters
}

type extentTotal struct {
	id        record.ExtentID
	liveBytes int64
}

// totalsBuilder sums records that arrive in key order. The zero value is empty.
type totalsBuilder struct {
	slots   [record.PartitionSlots]slotTotal
	extents map[record.ExtentID]int64
	buckets []catalog.BucketUsage // a bucket occurs once for each kind of record
	tiers   []tierChange
	ranges  record.Location
}

func (b *totalsBuilder) addRecord(key record.Key, value record.Value) (counts clustermap.VersionCounts) {
	slot := &b.slots[value.Slot()%record.PartitionSlots]
	slot.slot = value.Slot()
	slot.Records++
	if value.IsTombstone() {
		slot.Tombstones++
	}
	counts = value.VersionCounts(key.Kind())
	slot.Add(counts)
	if value.IsTiered() {
		b.tiers = addTierChange(b.tiers, value.TierName(), 1)
	}
	if b.extents == nil {
		b.extents = map[record.ExtentID]int64{}
	}
	b.ranges = value.AppendRanges(b.ranges[:0])
	for _, span := range b.ranges {
		b.extents[span.Extent] += span.Length
	}
	if hasUsage(key.Kind()) {
		if count := len(b.buckets); count == 0 || b.buckets[count-1].Bucket != key.Bucket() {
			b.buckets = append(b.buckets, catalog.BucketUsage{Bucket: key.Bucket()})
		}
		addRecordUsage(&b.buckets[len(b.buckets)-1], key.Kind(), value, counts, 1)
	}
	return counts
}

func (b *totalsBuilder) buildTotals() recordTotals {
	totals := recordTotals{buckets: b.buckets, tiers: b.tiers}
	totals.slots = slices.DeleteFunc(b.slots[:], func(slot slotTotal) bool { return slot.Records == 0 })
	for id, liveBytes := range b.extents {
		totals.extents = append(totals.extents, extentTotal{id, liveBytes})
	}
	slices.SortFunc(totals.extents, func(left, right extentTotal) int { return cmp.Compare(left.id, right.id) })
	return totals
}

func (t *recordTotals) appendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(dst, len(t.slots))
	for i := range t.slots {
		dst = catalog.AppendSlotCounters(dst, t.slots[i].slot, &t.slots[i].SlotCounters)
	}
	dst = codec.AppendUvarint(dst, len(t.extents))
	for _, total := range t.extents {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, total.id), total.liveBytes)
	}
	dst = codec.AppendUvarint(dst, len(t.buckets))
	for _, usage := range t.buckets {
		dst = codec.AppendUvarint(codec.AppendUint32(dst, uint32(usage.Bucket)), usage.UploadBytes)
		dst = codec.AppendUvarint(dst, len(usage.Tiers))
		for _, counted := range usage.Tiers {
			dst = codec.AppendUvarint(codec.AppendString(dst, counted.FormatClass()), counted.Versions)
			dst = codec.AppendUvarint(codec.AppendUvarint(dst, counted.Markers), counted.Bytes)
		}
	}
	dst = codec.AppendUvarint(dst, len(t.tiers))
	for _, change := range t.tiers {
		dst = codec.AppendUvarint(codec.AppendString(dst, change.tier), change.delta)
	}
	return dst
}

// readRecordTotals fails r unless every counted slot is one of slots.
func readRecordTotals(r *codec.Reader, slots clustermap.SlotRange) (t recordTotals) {
	t.slots = make([]slotTotal, r.Count())
	for i := range t.slots {
		total := &t.slots[i]
		total.slot, total.SlotCounters = catalog.ReadSlotCounters(r)
		if !slots.Contains(total.slot) || i > 0 && total.slot <= t.slots[i-1].slot {
			r.Failf("total of slot %d is out of order or outside slots %v", total.slot, slots)
		}
	}
	t.extents = make([]extentTotal, r.Count())
	for i := range t.extents {
		t.extents[i] = extentTotal{record.ExtentID(r.Uvarint()), r.Size()}
		if i > 0 && t.extents[i].id <= t.extents[i-1].id {
			r.Failf("total of extent %d is out of order", t.extents[i].id)
		}
	}
	for range r.Count() {
		usage := catalog.BucketUsage{Bucket: clustermap.BucketID(r.Uint32()), UploadBytes: r.Size()}
		for range r.Count() {
			usage.Tiers = append(usage.Tiers, catalog.NewTierUsage(r.String(), r.Size(), r.Size(), r.Size()))
		}
		t.buckets = append(t.buckets, usage)
	}
	for range r.Count() {
		t.tiers = append(t.tiers, tierChange{r.String(), r.Size()})
	}
	return t
}

// coversTotals reports whether the slots and extents count at least totals.
func (a *applyContext) coversTotals(totals *recordTotals) bool {
	return !slices.ContainsFunc(totals.slots, func(total slotTotal) bool {
		return a.getSlotCounters(total.slot).Records < total.Records
	}) && !slices.ContainsFunc(totals.extents, func(total extentTotal) bool {
		descriptor := a.editExtent(total.id)
		return descriptor.ID == 0 || descriptor.LiveBytes < total.liveBytes
	})
}

// subtractTotals is accountRecord for the removal of the records of totals, without their index entries.
func (a *applyContext) subtractTotals(totals *recordTotals) {
	for _, total := range totals.slots {
		slot := a.editSlotCounters(total.slot)
		slot.Subtract(total.VersionCounts)
		slot.Records, slot.Tombstones = slot.Records-total.Records, slot.Tombstones-total.Tombstones
	}
	for _, total := range totals.extents {
		a.editExtent(total.id).LiveBytes -= total.liveBytes
	}
	for _, total := range totals.buckets {
		usage := a.editUsage(total.Bucket)
		usage.UploadBytes -= total.UploadBytes
		for _, subtracted := range total.Tiers {
			counted := editTierUsage(usage, []byte(subtracted.Tier), subtracted.IsEncrypted)
			counted.Versions -= subtracted.Versions
			counted.Markers -= subtracted.Markers
			counted.Bytes -= subtracted.Bytes
		}
	}
	for _, change := range totals.tiers {
		a.countTierRecord([]byte(change.tier), -change.delta)
	}
}
