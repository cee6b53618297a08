package statemachine

import (
	"cmp"
	"fmt"
	"slices"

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
	if slices.ContainsFunc(command.outcomes, func(outcome byte) bool { return outcome > catalog.OutcomeDeleted }) {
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

// EstimateRemoveCost returns the replica.BackgroundCommand.Cost of a Remove.
func (s *Store) EstimateRemoveCost(op catalog.Opcode, payload []byte) int {
	decode := decodeRemove
	if op == catalog.OpRemoveWithSequence {
		decode = decodeRemoveWithSequence
	}
	command, err := decode(payload)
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
	entries, hasOtherRecords, err := a.readVerifiedSpan(&command)
	if err != nil {
		return nil, err
	}
	var moved, deleted clustermap.Tally
	var sourceDigest uint64
	for i, outcome := range command.outcomes {
		key, value := entries[i].Key, entries[i].Value
		tally := a.getTally(key, value)
		if a.state.isKept(value.Slot()) {
			tally = clustermap.Tally{} // it was never part of the run's total
		}
		switch outcome {
		case catalog.OutcomeMoved:
			moved.Add(tally)
			sourceDigest += record.ComputeDigest(key, value)
		case catalog.OutcomeDeleted:
			deleted.Add(tally)
		default:
			continue
		}
		a.accountRecord(key, value, record.Value{})
		if hasOtherRecords {
			a.delete(key)
		}
	}
	if !hasOtherRecords {
		a.deleteRange(command.lower, command.upper)
	}
	a.recordRemoval(catalog.ReceiptBound{Slots: command.fence.Slots, Sequence: command.receiptSequence},
		command.lower, command.upper)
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
func (a *applyContext) readVerifiedSpan(
	command *removeCommand,
) (entries []catalog.WalkEntry, hasOtherRecords bool, err error) {
	var spanDigest uint64
	entries, arena := a.spanEntries[:0], a.spanArena[:0]
	defer func() { a.spanEntries, a.spanArena = entries, arena }()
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
		a.scanStored(command.lower, command.upper, visit)
	} else {
		a.visitStored(command.keys, visit)
	}
	if skippedCount > maxSkippedRecords {
		return nil, false, catalog.ErrSpanTooSparse
	}
	if len(entries) != len(command.outcomes) || spanDigest != command.spanDigest {
		return nil, false, fmt.Errorf("%w: set %d, %d records verified", catalog.ErrSpanChanged, a.store.set,
			len(command.outcomes))
	}
	hasOtherRecords = skippedCount > 0 || len(command.keys) > 0
	for _, outcome := range command.outcomes {
		hasOtherRecords = hasOtherRecords || outcome != catalog.OutcomeMoved && outcome != catalog.OutcomeDeleted
	}
	return entries, hasOtherRecords, nil
}
