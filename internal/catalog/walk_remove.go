package catalog

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrSpanChanged means that the source no longer stores exactly the entries of a
// Remove, because an earlier attempt has removed some. Read the span again.
var ErrSpanChanged = rpc.NewError("catalog.span_changed", "source records differ from those that were verified")

// ErrSpanTooSparse means that a Remove must list its keys, because a scan of its span is too long.
var ErrSpanTooSparse = rpc.NewError("catalog.span_too_sparse", "span of a removal has too many records of other slots")

// ErrScanOutdated refuses an OpRemoveUnread whose span may have changed since the leader's scan.
var ErrScanOutdated = rpc.NewError("catalog.scan_outdated", "source records have changed since the leader's scan")

// MayRemoveUnread reports whether a leader can compute the effects of a record's removal for the other voters.
// A later kind of record may have counters of its own.
func MayRemoveUnread(entry WalkEntry) bool {
	return entry.Key.Kind() <= record.KindAlias && entry.Value.IsIntact()
}

// What a Remove does with each record of its span.
const (
	OutcomeKeep byte = iota
	OutcomeMoved
	OutcomeDeleted
	OutcomeBodyLost // OutcomeMoved on a receipt that only an owner at format version 6 gives
)

// ExtendSpanDigest depends on the order of the records and on all of their bytes
// except the location, which compaction may change.
func ExtendSpanDigest(digest uint64, key record.Key, value record.Value) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return (digest*oddMultiplier+record.ComputeDigest(key, value))*oddMultiplier + value.ComputeMutableDigest()
}

// EncodeRemove returns nil if no receipt covers its entry.
func EncodeRemove(fence Fence, entries []WalkEntry, receipts []Receipt) []byte {
	var spanDigest, targetDigest uint64
	outcomes, removesAny := make([]byte, len(entries)), false
	for i := range entries {
		spanDigest = ExtendSpanDigest(spanDigest, entries[i].Key, entries[i].Value)
		switch receipt := &receipts[i]; {
		case receipt.IsTombstone():
			outcomes[i], removesAny = OutcomeDeleted, true
		case fence.Run != 0 && receipt.CheckCovers(&entries[i]) == nil || receipt.Supersedes(&entries[i]):
			outcomes[i], removesAny = OutcomeMoved, true
			targetDigest += receipt.digest
			if receipt.isBodyLost {
				outcomes[i] = OutcomeBodyLost
			}
		}
	}
	if !removesAny {
		return nil
	}
	payload := codec.AppendBytes(codec.AppendBytes(fence.AppendTo(nil), entries[0].Key),
		record.GetSuccessor(entries[len(entries)-1].Key))
	return codec.AppendUint64(codec.AppendUint64(codec.AppendBytes(payload, outcomes), spanDigest), targetDigest)
}

// AddReceiptSequence returns the opcode and the payload of a Remove, given the result of EncodeRemove for receipts.
func AddReceiptSequence(payload []byte, receipts []Receipt) (Opcode, []byte) {
	highest := slices.MaxFunc(receipts, func(a, b Receipt) int { return a.sequence.Compare(b.sequence) }).sequence
	if highest.IsZero() {
		return OpRemove, payload
	}
	return OpRemoveWithSequence, append(record.AppendSequence(nil, highest), payload...)
}

// AppendKeys appends the keys of entries to the payload of a Remove.
func AppendKeys(dst []byte, entries []WalkEntry) []byte {
	for i := range entries {
		dst = codec.AppendBytes(dst, entries[i].Key)
	}
	return dst
}

// DecodeKeys reads valid database keys, each with its length. They alias payload.
func DecodeKeys(payload []byte) (keys []record.Key, err error) {
	r := codec.NewReader(payload)
	for r.Len() > 0 && r.Err() == nil {
		key := record.Key(r.Bytes())
		if err := key.Validate(); err != nil {
			r.Failf("key %d: %v", len(keys), err)
		}
		keys = append(keys, key)
	}
	return keys, r.Finish()
}

const (
	// SeekCost is the time to look a record up and change it, as a multiple of that for one of a sorted run.
	SeekCost = 4
	// skippedRecordsPerCost is the number of records that a scan steps over in the time in which it changes one.
	skippedRecordsPerCost = 4
)

// EstimateRecordCost returns the replica.BackgroundCommand.Cost of removing one record of slots.
// It assumes that the source stores the whole partition, and so is an upper bound.
func EstimateRecordCost(slots clustermap.SlotRange, isListed bool) int {
	if isListed {
		return SeekCost
	}
	return EstimateScanCost(slots, record.PartitionSlots)
}

// EstimateScanCost is EstimateRecordCost for a record whose key is not listed, at a source
// that stores storedSlotCount slots of the partition. The scan reads the records of all of them.
func EstimateScanCost(slots clustermap.SlotRange, storedSlotCount int) int {
	return 1 + max(storedSlotCount-slots.Len(), 0)/slots.Len()/skippedRecordsPerCost
}

// AreSlotsSparse reports whether a Remove in slots costs less if it lists its keys.
func AreSlotsSparse(slots clustermap.SlotRange) bool {
	return EstimateRecordCost(slots, false) > SeekCost
}
