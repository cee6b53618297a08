package statemachine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
)

// The leader verifies the span of a Remove once, outside the applier, and logs only its effects: the voters read no
// record. Those effects are right only for the records that the leader saw. So the entry is refused if any command has
// changed its span since, and after any handoff, by which clients could have written into it. The leader then logs the
// Remove itself, which depends on no scan. models/unreadremoval checks these rules.

// The replica.BackgroundCommand.Cost of an unread removal is that of its deletes and of the counters that it changes.
const (
	deletesPerCost = 4
	totalsPerCost  = 16
)

// unreadRemoval is the payload of catalog.OpRemoveUnread.
type unreadRemoval struct {
	fence           catalog.Fence
	receiptSequence record.Sequence
	scanPosition    uint64
	lower, upper    []byte
	// isRange deletes [lower, upper). Otherwise deletedKeys has the records too, and not only their index entries.
	isRange     bool
	deletedKeys keyList
	totals      recordTotals
	account     removalAccount
}

// keyList holds keys as they are logged: each as the length of the prefix that it shares with its predecessor, and the rest.
type keyList struct {
	count   int
	encoded []byte
}

func encodeKeyList(keys [][]byte) keyList {
	const typicalSuffixBytes = 24
	encoded := make([]byte, 0, typicalSuffixBytes*len(keys))
	var previous []byte
	for _, key := range keys {
		sharedBytes := 0
		for sharedBytes < min(len(key), len(previous)) && key[sharedBytes] == previous[sharedBytes] {
			sharedBytes++
		}
		encoded, previous = codec.AppendBytes(codec.AppendUvarint(encoded, sharedBytes), key[sharedBytes:]), key
	}
	return keyList{len(keys), encoded}
}

// visitKeys returns an error if the encoding is invalid. The argument of visit is valid only during the call.
func (l keyList) visitKeys(visit func(key []byte)) error {
	r, key, totalBytes := codec.NewReader(l.encoded), []byte(nil), 0
	for i := range l.count {
		sharedBytes, suffix := r.Size(), r.Bytes()
		if sharedBytes > int64(len(key)) || totalBytes > replica.MaxProposalBytes {
			r.Failf("deleted key %d shares %d bytes with one of %d, after %d bytes of keys", i, sharedBytes, len(key), totalBytes)
		}
		if r.Err() != nil {
			break
		}
		key = append(key[:sharedBytes], suffix...)
		totalBytes += len(key)
		visit(key)
	}
	return r.Finish()
}

// PlanUnreadRemoval returns the payload and the cost of an OpRemoveUnread that has the effect of a Remove with this
// opcode and payload. It returns no payload if the voters have to read the records.
func (s *Store) PlanUnreadRemoval(op catalog.Opcode, payload []byte) (planned replica.BackgroundCommand, err error) {
	command, err := getRemoveDecoder(op)(payload)
	if err != nil {
		return planned, fmt.Errorf("%w: opcode %d: %w", catalog.ErrInvalidRequest, op, err)
	}
	err = s.readView(func(view *reader) error {
		// The position is that of the view itself, so no change lies between the two.
		reached, err := decodeProgress(view.get([]byte{prefixProgress}))
		if err != nil || reached.formatVersion < clustermap.FormatVersion5 || view.state.checkSealed(command.fence) != nil {
			return err
		}
		buffer := spanBufferPool.Get().(*spanBuffer)
		defer spanBufferPool.Put(buffer) // planned.Data is a copy
		entries, hasOtherRecords, err := view.readVerifiedSpan(&command, buffer)
		if err != nil {
			return err
		}
		removal := unreadRemoval{
			fence: command.fence, receiptSequence: command.receiptSequence, scanPosition: reached.position,
			lower: command.lower, upper: command.upper, account: removalAccount{targetDigest: command.targetDigest},
			isRange: !hasOtherRecords && !view.state.ownsNeighbour(command.fence.Slots),
		}
		if removal.addRecords(view, entries, command.outcomes) {
			planned = replica.BackgroundCommand{Data: removal.encode(), Cost: removal.estimateCost()}
		}
		return nil
	})
	return planned, err
}

// addRecords returns false if a removed record needs more than its totals and the deletion of keys.
func (u *unreadRemoval) addRecords(view *reader, entries []catalog.WalkEntry, outcomes []byte) bool {
	var builder totalsBuilder
	var recordKeys, indexKeys [][]byte
	if !u.isRange {
		recordKeys = make([][]byte, 0, len(entries))
	}
	for i, entry := range entries {
		key, value := entry.Key, entry.Value
		if outcomes[i] == catalog.OutcomeKeep {
			continue
		}
		if !catalog.MayRemoveUnread(entry) || view.isListedAsUncounted(key, value) ||
			isBodilessMove(entry, outcomes[i]) || isDeletedPart(entry, outcomes[i]) {
			return false
		}
		u.account.addRecord(view.state, entry, builder.addRecord(key, value), outcomes[i])
		if !u.isRange {
			recordKeys = append(recordKeys, key)
		}
		if value.IsTombstone() {
			indexKeys = append(indexKeys, encodeTombstoneIndexKey(value.Slot(), key))
		}
		if value.IsNull() && key.Kind() == record.KindVersion && view.getNullSequence(key.Prefix()) == key.Sequence() {
			indexKeys = append(indexKeys, encodeNullIndexKey(key.Prefix()))
		}
	}
	slices.SortFunc(indexKeys, bytes.Compare)
	u.deletedKeys, u.totals = encodeKeyList(append(recordKeys, indexKeys...)), builder.buildTotals()
	return true
}

func (u *unreadRemoval) estimateCost() int {
	return 1 + u.deletedKeys.count/deletesPerCost + (len(u.totals.slots)+len(u.totals.extents))/totalsPerCost
}

func (u *unreadRemoval) encode() []byte {
	data := make([]byte, 0, 256+16*len(u.totals.slots)+len(u.deletedKeys.encoded))
	data = codec.AppendUvarint(record.AppendSequence(u.fence.AppendTo(data), u.receiptSequence), u.scanPosition)
	data = codec.AppendBool(codec.AppendBytes(codec.AppendBytes(data, u.lower), u.upper), u.isRange)
	data = codec.AppendUvarint(u.totals.appendTo(u.account.appendTo(data)), u.deletedKeys.count)
	return append(data, u.deletedKeys.encoded...)
}

func decodeUnreadRemoval(payload []byte) (unreadRemoval, error) {
	r := codec.NewReader(payload)
	u := unreadRemoval{
		fence: catalog.ReadFence(r), receiptSequence: record.ReadSequence(r), scanPosition: r.Uvarint(),
		lower: r.Bytes(), upper: r.Bytes(), isRange: r.Bool(), account: readRemovalAccount(r),
	}
	partition := []byte{byte(record.GetPartition(u.fence.Slots.First))}
	if !bytes.HasPrefix(u.lower, partition) || !bytes.HasPrefix(u.upper, partition) || bytes.Compare(u.lower, u.upper) >= 0 {
		r.Failf("span [%x, %x) is empty or outside partition %d", u.lower, u.upper, partition[0])
	}
	u.totals = readRecordTotals(r, u.fence.Slots)
	u.deletedKeys = keyList{count: r.Count(), encoded: r.Rest()}
	err := u.deletedKeys.visitKeys(func(key []byte) {
		if !u.mayDelete(key) {
			r.Failf("deleted key %x is neither in the span nor an index entry", key)
		}
	})
	return u, cmp.Or(r.Err(), err)
}

func (u *unreadRemoval) mayDelete(key []byte) bool {
	return len(key) > 1 && (key[0] == prefixNullIndex || key[0] == prefixTombstoneIndex) ||
		bytes.Compare(u.lower, key) <= 0 && bytes.Compare(key, u.upper) < 0
}

func applyUnreadRemoval(a *applyContext, u unreadRemoval) ([]byte, error) {
	if err := cmp.Or(a.state.checkRun(u.fence.Run), a.state.checkSealed(u.fence)); err != nil {
		return nil, err
	}
	// Totals that exceed the counters come from a record whose location is damaged on the leader.
	if a.hasSpanChanged(u.scanPosition, u.fence.Slots, u.lower, u.upper) || !a.coversTotals(&u.totals) ||
		u.isRange && a.state.ownsNeighbour(u.fence.Slots) {
		return nil, fmt.Errorf("%w: set %d, scan at position %d", catalog.ErrScanOutdated, a.store.set, u.scanPosition)
	}
	a.subtractTotals(&u.totals)
	if u.isRange {
		a.deleteRange(u.lower, u.upper)
	}
	a.isBulk = true
	a.check(u.deletedKeys.visitKeys(a.delete))
	a.finishRemoval(catalog.ReceiptBound{Slots: u.fence.Slots, Sequence: u.receiptSequence}, u.lower, u.upper, &u.account)
	return nil, nil
}

// ownsNeighbour reports whether clients may write between the records of slots.
func (s *setState) ownsNeighbour(slots clustermap.SlotRange) bool {
	return s.hasSlot(record.GetPartition(slots.First).Slots(), catalog.SlotOwned)
}
