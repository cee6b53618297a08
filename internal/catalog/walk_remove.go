package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrSpanChanged means that the source no longer stores exactly the entries of a
// Remove, because an earlier attempt has removed some. Read the span again.
var ErrSpanChanged = rpc.NewError("catalog.span_changed", "source records differ from those that were verified")

// maxSkippedRecords bounds the records of other slots that one Remove scans, and so the
// time for which it blocks the log. The span of a few slots can cover a whole partition.
const maxSkippedRecords = 32 << 10

var errSpanTooSparse = rpc.NewError("catalog.span_too_sparse", "span of a removal has too many records of other slots")

// What a Remove does with each record of its span.
const (
	verdictKeep byte = iota
	verdictMoved
	verdictDeleted
)

// removeCommand names records by their position in a span instead of by key, which
// takes one byte of log for each. spanDigest binds the positions to the records.
type removeCommand struct {
	fence        Fence
	lower, upper []byte
	verdicts     []byte
	spanDigest   uint64
	targetDigest uint64 // the sum of the digests in the receipts of the moved records
	// keys is empty unless the records are scattered, or their span is too sparse to scan.
	keys []record.Key
}

// extendSpanDigest depends on the order of the records and on all of their bytes
// except the location, which compaction may change.
func extendSpanDigest(digest uint64, key record.Key, value record.Value) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return (digest*oddMultiplier+record.ComputeDigest(key, value))*oddMultiplier + value.ComputeMutableDigest()
}

// Remove removes from the source, in one log entry, exactly those entries that their
// receipt covers. entries must be consecutive records of the fence's slots.
func (c *Client) Remove(ctx context.Context, fence Fence, entries []WalkEntry, receipts []Receipt) error {
	payload := encodeRemove(fence, entries, receipts)
	if payload == nil {
		return nil
	}
	_, err := c.callSet(ctx, fence.Source.Set, rpc.ClassInteractive, opRemove, payload)
	if errors.Is(err, errSpanTooSparse) {
		_, err = c.callSet(ctx, fence.Source.Set, rpc.ClassInteractive, opRemove, appendKeys(payload, entries))
	}
	return err
}

// RemoveScattered is Remove for sorted entries that need not be consecutive.
func (c *Client) RemoveScattered(ctx context.Context, fence Fence, entries []WalkEntry, receipts []Receipt) (err error) {
	if payload := encodeRemove(fence, entries, receipts); payload != nil {
		_, err = c.callSet(ctx, fence.Source.Set, rpc.ClassInteractive, opRemove, appendKeys(payload, entries))
	}
	return err
}

// encodeRemove returns nil if no receipt covers its entry.
func encodeRemove(fence Fence, entries []WalkEntry, receipts []Receipt) []byte {
	var spanDigest, targetDigest uint64
	verdicts, removesAny := make([]byte, len(entries)), false
	for i := range entries {
		spanDigest = extendSpanDigest(spanDigest, entries[i].Key, entries[i].Value)
		switch receipt := &receipts[i]; {
		case receipt.IsTombstone():
			verdicts[i], removesAny = verdictDeleted, true
		case fence.Run != 0 && receipt.CheckCovers(&entries[i]) == nil:
			verdicts[i], removesAny = verdictMoved, true
			targetDigest += receipt.digest
		}
	}
	if !removesAny {
		return nil
	}
	payload := codec.AppendBytes(codec.AppendBytes(fence.AppendTo(nil), entries[0].Key), getSuccessor(entries[len(entries)-1].Key))
	return codec.AppendUint64(codec.AppendUint64(codec.AppendBytes(payload, verdicts), spanDigest), targetDigest)
}

func appendKeys(dst []byte, entries []WalkEntry) []byte {
	for i := range entries {
		dst = codec.AppendBytes(dst, entries[i].Key)
	}
	return dst
}

func applyRemove(a *applyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	command := removeCommand{ReadFence(r), r.Bytes(), r.Bytes(), r.Bytes(), r.Uint64(), r.Uint64(), nil}
	for r.Len() > 0 {
		command.keys = append(command.keys, r.Bytes())
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if err := a.state.checkRun(command.fence.Run); err != nil {
		return nil, err
	}
	if err := a.state.checkSealed(command.fence); err != nil {
		return nil, err
	}
	entries, hasOtherRecords, err := a.readVerifiedSpan(&command)
	if err != nil {
		return nil, err
	}
	var moved, deleted clustermap.Tally
	var sourceDigest uint64
	for i, verdict := range command.verdicts {
		key, value := entries[i].Key, entries[i].Value
		switch verdict {
		case verdictMoved:
			moved.Add(value.Tally(key.Kind()))
			sourceDigest += record.ComputeDigest(key, value)
		case verdictDeleted:
			deleted.Add(value.Tally(key.Kind()))
		default:
			continue
		}
		if a.accountRecord(key, value, record.Value{}); hasOtherRecords {
			a.delete(key)
		}
	}
	if !hasOtherRecords {
		a.deleteRange(command.lower, command.upper)
	}
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		report.Moved.Add(moved)
		report.Deleted.Add(deleted)
		report.Remaining.Subtract(moved)
		report.Remaining.Subtract(deleted)
		report.SourceDigest += sourceDigest
		report.TargetDigest += command.targetDigest
	})
	return nil, nil
}

// readVerifiedSpan returns the stored record for each verdict of a command.
// hasOtherRecords is set if the span may hold a record that must stay.
func (a *applyContext) readVerifiedSpan(command *removeCommand) (entries []WalkEntry, hasOtherRecords bool, err error) {
	var spanDigest uint64
	entries, arena := a.spanEntries[:0], a.spanArena[:0]
	defer func() { a.spanEntries, a.spanArena = entries, arena }()
	skippedCount := 0
	visit := func(key record.Key, value record.Value) bool {
		if !command.fence.Slots.Contains(value.Slot()) {
			skippedCount++
			return skippedCount <= maxSkippedRecords
		}
		spanDigest = extendSpanDigest(spanDigest, key, value)
		arena = append(arena, key...)
		key = arena[len(arena)-len(key):]
		arena, value = value.CloneInto(arena)
		entries = append(entries, WalkEntry{key, value})
		return len(entries) <= len(command.verdicts)
	}
	if len(command.keys) == 0 {
		a.scanStored(command.lower, command.upper, visit)
	} else {
		a.visitStored(command.keys, visit)
	}
	if skippedCount > maxSkippedRecords {
		return nil, false, errSpanTooSparse
	}
	if len(entries) != len(command.verdicts) || spanDigest != command.spanDigest {
		return nil, false, fmt.Errorf("%w: set %d, %d records verified", ErrSpanChanged, a.store.set, len(command.verdicts))
	}
	hasOtherRecords = skippedCount > 0 || len(command.keys) > 0
	for _, verdict := range command.verdicts {
		hasOtherRecords = hasOtherRecords || verdict != verdictMoved && verdict != verdictDeleted
	}
	return entries, hasOtherRecords, nil
}
