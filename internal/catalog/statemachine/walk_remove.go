package statemachine

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// maxSkippedRecords bounds the records of other slots that one Remove scans, and so the
// time for which it blocks the log. The span of a few slots can cover a whole partition.
const maxSkippedRecords = 32 << 10

// removeCommand names records by their position in a span instead of by key, which
// takes one byte of log for each. spanDigest binds the positions to the records.
type removeCommand struct {
	fence        catalog.Fence
	lower, upper []byte
	outcomes     []byte
	spanDigest   uint64
	targetDigest uint64 // the sum of the digests in the receipts of the moved records
	// keys is empty unless the records are scattered, or their span is too sparse to scan.
	keys            []record.Key
	receiptSequence record.Sequence // zero in OpRemove
}

func decodeRemove(payload []byte) (removeCommand, error) {
	r := codec.NewReader(payload)
	command := removeCommand{
		fence: catalog.ReadFence(r), lower: r.Bytes(), upper: r.Bytes(), outcomes: r.Bytes(),
		spanDigest: r.Uint64(), targetDigest: r.Uint64(),
	}
	for r.Len() > 0 {
		command.keys = append(command.keys, r.Bytes())
	}
	if slices.ContainsFunc(command.outcomes, func(outcome byte) bool { return outcome > catalog.OutcomeBodyLost }) {
		r.Failf("a verdict is unknown")
	}
	return command, r.Finish()
}

func decodeRemoveWithSequence(payload []byte) (removeCommand, error) {
	r := codec.NewReader(payload)
	sequence := record.ReadSequence(r)
	command, err := decodeRemove(r.Rest())
	command.receiptSequence = sequence
	return command, cmp.Or(r.Err(), err)
}

func getRemoveDecoder(op catalog.Opcode) func([]byte) (removeCommand, error) {
	if op == catalog.OpRemoveWithSequence {
		return decodeRemoveWithSequence
	}
	return decodeRemove
}

// EstimateRemoveCost returns the replica.BackgroundCommand.Cost of a Remove.
func (s *Store) EstimateRemoveCost(op catalog.Opcode, payload []byte) int {
	command, err := getRemoveDecoder(op)(payload)
	if err != nil {
		return 0 // it will be refused
	}
	if len(command.keys) > 0 {
		return len(command.outcomes) * catalog.SeekCost
	}
	storedSlotCount := 0
	for _, state := range s.state.Load().Slots.GetStates(record.GetPartition(command.fence.Slots.First).Slots()) {
		if state.Status != catalog.SlotAbsent {
			storedSlotCount += state.Slots.Len()
		}
	}
	return len(command.outcomes) * catalog.EstimateScanCost(command.fence.Slots, storedSlotCount)
}

func applyRemove(a *applyContext, command removeCommand) ([]byte, error) {
	if err := a.state.checkRun(command.fence.Run); err != nil {
		return nil, err
	}
	if err := a.state.checkSealed(command.fence); err != nil {
		return nil, err
	}
	entries, hasOtherRecords, err := a.readVerifiedSpan(&command, &a.span)
	if err != nil {
		return nil, err
	}
	account := removalAccount{targetDigest: command.targetDigest}
	a.isBulk = true
	for i, entry := range entries {
		if command.outcomes[i] == catalog.OutcomeKeep {
			continue
		}
		counts := account.addRecord(a.state, entry, a.getCounts(entry.Key, entry.Value), command.outcomes[i])
		if a.formatVersion >= clustermap.FormatVersion6 && isBodilessMove(entry, command.outcomes[i]) {
			account.bodiless.Add(counts)
		} else if a.formatVersion >= clustermap.FormatVersion6 && isDeletedPart(entry, command.outcomes[i]) {
			account.deletedPartBytes += counts.Bytes
		}
		a.accountRecord(entry.Key, entry.Value, record.Value{})
		if hasOtherRecords {
			a.delete(entry.Key)
		}
	}
	if !hasOtherRecords {
		a.deleteRange(command.lower, command.upper)
	}
	a.finishRemoval(catalog.ReceiptBound{Slots: command.fence.Slots, Sequence: command.receiptSequence},
		command.lower, command.upper, &account)
	return nil, nil
}

// removalAccount is what a removal adds to the account of the run.
type removalAccount struct {
	moved, deleted             clustermap.VersionCounts
	sourceDigest, targetDigest uint64
	// These are parts of moved and of deleted. They have no encoding, so no unread removal has such a record.
	bodiless         clustermap.VersionCounts
	deletedPartBytes int64
}

func isBodilessMove(entry catalog.WalkEntry, outcome byte) bool {
	return outcome == catalog.OutcomeBodyLost || outcome == catalog.OutcomeMoved && entry.Value.IsBodyLost()
}

func isDeletedPart(entry catalog.WalkEntry, outcome byte) bool {
	return outcome == catalog.OutcomeDeleted && entry.Key.Kind() == record.KindPart
}

// addRecord returns what it has counted.
func (c *removalAccount) addRecord(state *setState, entry catalog.WalkEntry, counts clustermap.VersionCounts, outcome byte) clustermap.VersionCounts {
	if state.isKept(entry.Value.Slot()) {
		counts = clustermap.VersionCounts{} // it was never part of the run's total
	}
	if outcome != catalog.OutcomeDeleted {
		c.moved.Add(counts)
		c.sourceDigest += record.ComputeDigest(entry.Key, entry.Value)
	} else {
		c.deleted.Add(counts)
	}
	return counts
}

func (c *removalAccount) appendTo(dst []byte) []byte {
	for _, counts := range [...]clustermap.VersionCounts{c.moved, c.deleted} {
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, counts.Versions), counts.Markers)
		dst = codec.AppendUvarint(codec.AppendUvarint(dst, counts.Tiered), counts.Bytes)
	}
	return codec.AppendUint64(codec.AppendUint64(dst, c.sourceDigest), c.targetDigest)
}

func readRemovalAccount(r *codec.Reader) removalAccount {
	readCounts := func() clustermap.VersionCounts {
		return clustermap.VersionCounts{Versions: r.Size(), Markers: r.Size(), Tiered: r.Size(), Bytes: r.Size()}
	}
	return removalAccount{moved: readCounts(), deleted: readCounts(), sourceDigest: r.Uint64(), targetDigest: r.Uint64()}
}

// finishRemoval follows the deletion of records in [lower, upper), for receipts up to bound.
func (a *applyContext) finishRemoval(bound catalog.ReceiptBound, lower, upper []byte, account *removalAccount) {
	a.recordSpanChange(bound.Slots, lower, upper)
	a.recordRemoval(bound, lower, upper)
	if a.state.Run != 0 {
		a.store.scheduler.deferOptionalCompactions()
	}
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		report.Moved.Add(account.moved)
		report.Deleted.Add(account.deleted)
		report.Bodiless.Add(account.bodiless)
		report.DeletedPartBytes += account.deletedPartBytes
		report.Remaining.Subtract(account.moved)
		report.Remaining.Subtract(account.deleted)
		report.SourceDigest += account.sourceDigest
		report.TargetDigest += account.targetDigest
	})
}

// spanBuffer is the memory of the result of readVerifiedSpan.
type spanBuffer struct {
	entries []catalog.WalkEntry
	arena   []byte
}

// spanBufferPool serves the plans of unread removals, which run outside the applier.
var spanBufferPool = sync.Pool{New: func() any { return new(spanBuffer) }}

// readVerifiedSpan returns the stored record for each verdict of a command.
// hasOtherRecords is set if the span may hold a record that must stay.
func (r *reader) readVerifiedSpan(
	command *removeCommand, buffer *spanBuffer,
) (entries []catalog.WalkEntry, hasOtherRecords bool, err error) {
	var spanDigest uint64
	entries, arena := buffer.entries[:0], buffer.arena[:0]
	defer func() { buffer.entries, buffer.arena = entries, arena }()
	skippedCount := 0
	visit := func(key record.Key, value record.Value) bool {
		if !command.fence.Slots.Contains(value.Slot()) {
			skippedCount++
			return skippedCount <= maxSkippedRecords
		}
		spanDigest = catalog.ExtendSpanDigest(spanDigest, key, value)
		arena = append(arena, key...)
		key = arena[len(arena)-len(key):]
		arena, value = value.CloneInto(arena)
		entries = append(entries, catalog.WalkEntry{Key: key, Value: value})
		return len(entries) <= len(command.outcomes)
	}
	if len(command.keys) == 0 {
		r.scanStored(command.lower, command.upper, visit)
	} else {
		r.visitStored(command.keys, visit)
	}
	if skippedCount > maxSkippedRecords {
		return nil, false, catalog.ErrSpanTooSparse
	}
	if len(entries) != len(command.outcomes) || spanDigest != command.spanDigest {
		return nil, false, fmt.Errorf("%w: set %d, %d records verified", catalog.ErrSpanChanged, r.store.set,
			len(command.outcomes))
	}
	hasOtherRecords = skippedCount > 0 || len(command.keys) > 0
	for _, outcome := range command.outcomes {
		hasOtherRecords = hasOtherRecords || outcome == catalog.OutcomeKeep
	}
	return entries, hasOtherRecords, nil
}
