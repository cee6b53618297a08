package statemachine

import (
	"bytes"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// maxSpanChanges is four times the removals that the workers of a set of 16 members have in flight.
const maxSpanChanges = 512

// spanChange is a command that has changed or removed sealed records of slots in [lower, upper).
//
// The latest ones fence unread removals. They are stored in the database, because every replica must refuse the same
// entries. The oldest one stands for all that are forgotten, and so counts as a change of everything.
type spanChange struct {
	position     uint64
	slots        clustermap.SlotRange
	lower, upper []byte
}

func encodeSpanChangeKey(position uint64) []byte {
	return codec.AppendUint64([]byte{prefixWalk, walkKeySpanChange}, position)
}

func loadSpanChanges(r *reader) (changes []spanChange) {
	r.scan([]byte{prefixWalk, walkKeySpanChange}, []byte{prefixWalk, walkKeySpanChange + 1}, func(key, value []byte) bool {
		fields := codec.NewReader(bytes.Clone(value))
		slots := clustermap.SlotRange{First: clustermap.Slot(fields.Uint16()), Last: clustermap.Slot(fields.Uint16())}
		changes = append(changes, spanChange{decodeKeyNumber(key[1:]), slots, fields.Bytes(), fields.Bytes()})
		r.check(fields.Finish())
		return true
	})
	return changes
}

// recordSpanChange must be called by each command that changes a record of a sealed slot without putRecord or deleteRecord.
// The calls of one command are joined.
func (a *applyContext) recordSpanChange(slots clustermap.SlotRange, lower, upper []byte) {
	if a.formatVersion < clustermap.FormatVersion5 {
		return
	}
	if count := len(a.spanChanges); count == 0 || a.spanChanges[count-1].position != a.position {
		a.forgetSpanChanges(count + 1 - maxSpanChanges)
		a.spanChanges = append(a.spanChanges, spanChange{a.position, slots, bytes.Clone(lower), bytes.Clone(upper)})
	}
	change := &a.spanChanges[len(a.spanChanges)-1]
	change.slots = clustermap.SlotRange{First: min(change.slots.First, slots.First), Last: max(change.slots.Last, slots.Last)}
	if bytes.Compare(lower, change.lower) < 0 {
		change.lower = bytes.Clone(lower)
	}
	if bytes.Compare(upper, change.upper) > 0 {
		change.upper = bytes.Clone(upper)
	}
	value := codec.AppendUint16(codec.AppendUint16(nil, uint16(change.slots.First)), uint16(change.slots.Last))
	a.set(encodeSpanChangeKey(a.position), codec.AppendBytes(codec.AppendBytes(value, change.lower), change.upper))
}

// recordKeyChange is recordSpanChange for one record, whose slot may be owned.
func (a *applyContext) recordKeyChange(slot clustermap.Slot, key record.Key) {
	if a.state.Slots.GetState(slot).Status == catalog.SlotSealed {
		a.recordSpanChange(clustermap.SlotRange{First: slot, Last: slot}, key, record.GetSuccessor(key))
	}
}

// invalidateAllScans makes the present command the oldest change.
func (a *applyContext) invalidateAllScans() {
	a.forgetSpanChanges(len(a.spanChanges))
	a.recordSpanChange(clustermap.SlotRange{}, nil, nil)
}

func (a *applyContext) forgetSpanChanges(count int) {
	for ; count > 0; count-- {
		a.delete(encodeSpanChangeKey(a.spanChanges[0].position))
		a.spanChanges = a.spanChanges[1:]
	}
}

// hasSpanChanged reports whether a command after position may have changed a record of slots in [lower, upper).
func (a *applyContext) hasSpanChanged(position uint64, slots clustermap.SlotRange, lower, upper []byte) bool {
	for index, change := range slices.Backward(a.spanChanges) {
		if change.position <= position {
			break
		}
		if index == 0 || change.slots.First <= slots.Last && slots.First <= change.slots.Last &&
			bytes.Compare(change.lower, upper) < 0 && bytes.Compare(lower, change.upper) < 0 {
			return true
		}
	}
	return false
}
