package catalog

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrSpanChanged means that the source no longer stores exactly the entries of a
// Remove, because an earlier attempt has removed some. Read the span again.
var ErrSpanChanged = rpc.NewError("catalog.span_changed", "source records differ from those that were verified")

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
	payload = codec.AppendUint64(codec.AppendUint64(codec.AppendBytes(payload, verdicts), spanDigest), targetDigest)
	_, err := c.callSet(ctx, fence.Source.Set, rpc.ClassInteractive, opRemove, payload)
	return err
}

func applyRemove(a *applyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	command := removeCommand{ReadFence(r), r.Bytes(), r.Bytes(), r.Bytes(), r.Uint64(), r.Uint64()}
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
// hasOtherRecords is set if the span holds any record that must stay.
func (a *applyContext) readVerifiedSpan(command *removeCommand) (entries []WalkEntry, hasOtherRecords bool, err error) {
	var spanDigest uint64
	entries, arena := a.spanEntries[:0], a.spanArena[:0]
	defer func() { a.spanEntries, a.spanArena = entries, arena }()
	a.scanStored(command.lower, command.upper, func(key record.Key, value record.Value) bool {
		if !command.fence.Slots.Contains(value.Slot()) {
			hasOtherRecords = true
			return true
		}
		spanDigest = extendSpanDigest(spanDigest, key, value)
		arena = append(arena, key...)
		key = arena[len(arena)-len(key):]
		arena, value = value.CloneInto(arena)
		entries = append(entries, WalkEntry{key, value})
		return len(entries) <= len(command.verdicts)
	})
	if len(entries) != len(command.verdicts) || spanDigest != command.spanDigest {
		return nil, false, fmt.Errorf("%w: set %d, %d records verified", ErrSpanChanged, a.store.set, len(command.verdicts))
	}
	for _, verdict := range command.verdicts {
		hasOtherRecords = hasOtherRecords || verdict != verdictMoved && verdict != verdictDeleted
	}
	return entries, hasOtherRecords, nil
}
