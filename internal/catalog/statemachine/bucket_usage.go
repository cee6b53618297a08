package statemachine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// The key prefixBucketUsage alone states that the counters exist. With a bucket ID it holds that bucket's.
const (
	prefixBucketUsage = 0x60 + iota
	prefixProperty
)

func getReportOperation(op catalog.Opcode) operation {
	switch op {
	case catalog.OpListBucketUsage:
		return operation{query: newJSONQuery(serveListBucketUsage)}
	case catalog.OpSetProperty:
		return operation{command: newJSONCommand(applySetProperty)}
	case catalog.OpListBodilessVersions:
		return operation{query: newJSONQuery(serveListBodilessVersions)}
	case catalog.OpListProperties:
		return operation{query: newJSONQuery(serveListProperties)}
	}
	return operation{}
}

// usageCounters holds the usage of every bucket that the applier has changed since the store was loaded.
// A batch writes each bucket that it changed once.
type usageCounters struct {
	buckets map[clustermap.BucketID]*usageEntry
	changed []*usageEntry
}

type usageEntry struct {
	catalog.BucketUsage
	isChanged bool
}

func hasUsage(kind record.Kind) bool { return kind == record.KindVersion || kind == record.KindPart }

// editUsage returns the usage of a bucket, and marks it as changed by the present command.
func (a *applyContext) editUsage(bucket clustermap.BucketID) *catalog.BucketUsage {
	entry := a.usage.buckets[bucket]
	if entry == nil {
		entry = &usageEntry{BucketUsage: a.decodeBucketUsage(bucket, a.getFromDatabase(encodeUsageKey(bucket)))}
		a.usage.buckets[bucket] = entry
	}
	if !entry.isChanged {
		entry.isChanged, a.usage.changed = true, append(a.usage.changed, entry)
	}
	entry.ChangePosition = a.position
	return &entry.BucketUsage
}

func addRecordUsage(usage *catalog.BucketUsage, kind record.Kind, value record.Value, counts clustermap.VersionCounts, sign int64) {
	if kind == record.KindPart && counts.Bytes > 0 {
		usage.UploadBytes += sign * value.PlainSize()
	}
	if counts.Versions == 0 {
		return
	}
	var tier []byte
	if value.IsTiered() {
		tier = value.TierName()
	}
	counted := editTierUsage(usage, tier, value.IsTransformed())
	counted.Versions += sign
	counted.Markers += sign * counts.Markers
	counted.Bytes += sign * value.PlainSize()
}

func editTierUsage(usage *catalog.BucketUsage, tier []byte, isEncrypted bool) *catalog.TierUsage {
	index := slices.IndexFunc(usage.Tiers, func(counted catalog.TierUsage) bool {
		return counted.IsEncrypted == isEncrypted && counted.Tier == string(tier)
	})
	if index < 0 {
		index, usage.Tiers = len(usage.Tiers), append(usage.Tiers, catalog.TierUsage{Tier: string(tier), IsEncrypted: isEncrypted})
	}
	return &usage.Tiers[index]
}

func (a *applyContext) writeUsage() {
	for _, entry := range a.usage.changed {
		entry.isChanged = false
		if data := encodeBucketUsage(&entry.BucketUsage); data != nil {
			a.set(encodeUsageKey(entry.Bucket), data)
		} else {
			a.delete(encodeUsageKey(entry.Bucket))
			delete(a.usage.buckets, entry.Bucket)
		}
	}
	a.usage.changed = a.usage.changed[:0]
}

func encodeUsageKey(bucket clustermap.BucketID) []byte {
	return codec.AppendUint32([]byte{prefixBucketUsage}, uint32(bucket))
}

// encodeBucketUsage normalizes usage.Tiers, so that the result does not depend on how commands were
// batched. It returns nil if the set stores nothing of the bucket.
func encodeBucketUsage(usage *catalog.BucketUsage) []byte {
	usage.Tiers = slices.DeleteFunc(usage.Tiers, func(counted catalog.TierUsage) bool {
		return counted == catalog.TierUsage{Tier: counted.Tier, IsEncrypted: counted.IsEncrypted}
	})
	if len(usage.Tiers) == 0 && usage.UploadBytes == 0 {
		return nil
	}
	slices.SortFunc(usage.Tiers, func(a, b catalog.TierUsage) int { return cmp.Compare(a.FormatClass(), b.FormatClass()) })
	data := codec.AppendVarint(codec.AppendUvarint(make([]byte, 0, 48), usage.ChangePosition), usage.UploadBytes)
	for _, counted := range usage.Tiers {
		data = codec.AppendVarint(codec.AppendString(data, counted.FormatClass()), counted.Versions)
		data = codec.AppendVarint(codec.AppendVarint(data, counted.Markers), counted.Bytes)
	}
	return data
}

func (r *reader) decodeBucketUsage(bucket clustermap.BucketID, data []byte) catalog.BucketUsage {
	usage := catalog.BucketUsage{Bucket: bucket}
	if data == nil {
		return usage
	}
	fields := codec.NewReader(data)
	usage.ChangePosition, usage.UploadBytes = fields.Uvarint(), fields.Varint()
	for fields.Len() > 0 {
		usage.Tiers = append(usage.Tiers, catalog.NewTierUsage(fields.String(), fields.Varint(), fields.Varint(), fields.Varint()))
	}
	r.check(fields.Err())
	return usage
}

// createUsageCounters counts the records of a database that has no usage counters: a new one, or one that
// 0.1.0 wrote. The result depends only on the records, so it needs no log entry, and a crash only repeats it.
func (r *reader) createUsageCounters() {
	if r.get([]byte{prefixBucketUsage}) != nil {
		return
	}
	buckets := map[clustermap.BucketID]*catalog.BucketUsage{}
	r.scan([]byte{0}, []byte{record.PartitionCount}, func(key, data []byte) bool {
		bucket := record.Key(key).Bucket()
		if buckets[bucket] == nil {
			buckets[bucket] = &catalog.BucketUsage{Bucket: bucket}
		}
		value, err := record.ParseValue(data)
		if err == nil { // a request that reads the record reports the damage
			kind := record.Key(key).Kind()
			addRecordUsage(buckets[bucket], kind, value, value.VersionCounts(kind), 1)
		}
		return true
	})
	batch := r.store.db.NewBatch()
	for bucket, usage := range buckets {
		if data := encodeBucketUsage(usage); data != nil {
			r.check(batch.Set(encodeUsageKey(bucket), data, nil))
		}
	}
	r.check(batch.Set([]byte{prefixBucketUsage}, []byte{1}, nil))
	if r.err == nil {
		r.check(batch.Commit(pebble.NoSync))
	}
	r.check(batch.Close())
}

// ListBucketUsage returns the locally applied usage of each bucket of which the set stores anything.
func (s LocalReader) ListBucketUsage() (report catalog.SetUsageReport, err error) {
	err = s.store.readView(func(view *reader) error {
		report.HasSources = view.state.Slots.HasSources()
		view.scanPrefix(prefixBucketUsage, func(key, value []byte) bool {
			if len(key) > 1 {
				bucket := clustermap.BucketID(codec.NewReader(key[1:]).Uint32())
				report.Buckets = append(report.Buckets, view.decodeBucketUsage(bucket, value))
			}
			return true
		})
		return nil
	})
	return report, err
}

func serveListBucketUsage(s *Store, request catalog.UsageRequest) (report catalog.SetUsageReport, err error) {
	if len(request.Buckets) == 0 {
		return s.GetLocalReader().ListBucketUsage()
	}
	err = s.readView(func(view *reader) error {
		report.HasSources = view.state.Slots.HasSources()
		if s.GetFormatVersion() >= clustermap.FormatVersion6 {
			report.OwnedShare, report.SealedShare = view.state.Slots.ComputeShare(catalog.SlotOwned), view.state.Slots.ComputeShare(catalog.SlotSealed)
		}
		for _, bucket := range request.Buckets {
			if data := view.get(encodeUsageKey(bucket)); data != nil {
				report.Buckets = append(report.Buckets, view.decodeBucketUsage(bucket, data))
			}
		}
		return nil
	})
	return report, err
}

func serveMeasureRecords(s *Store, payload []byte) ([]byte, error) {
	keys, err := catalog.DecodeKeys(payload)
	if err != nil {
		return nil, err
	}
	var usage catalog.BucketUsage
	var deletedIndexes []byte
	index := 0
	err = s.GetLocalReader().VisitCountedRecords(keys, func(key record.Key, value record.Value, isCounted bool) {
		if value.IsTombstone() {
			index += slices.IndexFunc(keys[index:], func(requested record.Key) bool { return bytes.Equal(requested, key) })
			deletedIndexes = codec.AppendUvarint(deletedIndexes, index)
		}
		if isCounted || key.Kind() == record.KindPart {
			addRecordUsage(&usage, key.Kind(), value, value.VersionCounts(key.Kind()), 1)
		}
	})
	return append(codec.AppendUvarint(nil, usage.CountBytes()), deletedIndexes...), err
}

func serveFindFirstKeys(s *Store, payload []byte) (reply []byte, err error) {
	fields := codec.NewReader(payload)
	bucket := clustermap.BucketID(fields.Uint32())
	if err := fields.Finish(); err != nil {
		return nil, err
	}
	err = s.readView(func(view *reader) error {
		for partition := range record.Partition(record.PartitionCount) {
			for _, kind := range []record.Kind{record.KindVersion, record.KindPart} {
				prefix := record.AppendBucketPrefix(nil, partition, kind, bucket)
				view.scanStored(prefix, record.GetPrefixEnd(prefix), func(key record.Key, _ record.Value) bool {
					reply = codec.AppendBytes(reply, key)
					return false
				})
			}
		}
		return nil
	})
	return reply, err
}

// ScanCountedRecords visits the records and tombstones in [lower, upper) until visit returns false. isCounted
// means that the record is part of its bucket's usage. The arguments of visit are valid only during the call.
func (s LocalReader) ScanCountedRecords(lower, upper []byte, visit func(key record.Key, value record.Value, isCounted bool) bool) error {
	return s.store.readView(func(view *reader) error {
		view.scanStored(lower, upper, func(key record.Key, value record.Value) bool {
			counts := value.VersionCounts(key.Kind())
			return visit(key, value, key.Kind() == record.KindPart && counts.Bytes > 0 || counts.Versions > 0 && !view.isListedAsUncounted(key, value))
		})
		return nil
	})
}
