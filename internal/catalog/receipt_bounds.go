package catalog

import (
	"math"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// A reader that asks an owner and its source at the same time could miss a record that moves between the two
// reads. So a receipt names the state from which the owner read it, by ownership epoch and log position, and the
// source keeps the highest such sequence among its removals. An owner's view that has reached that sequence holds
// everything that the source has removed. models/sourceread checks this.

// ReceiptBound is the highest sequence among the receipts for which a source has removed records of Slots.
type ReceiptBound struct {
	Slots    clustermap.SlotRange
	Sequence record.Sequence
}

// ReceiptBounds may overlap. It is never modified in place.
type ReceiptBounds []ReceiptBound

// GetUnknownReceiptSequence returns a sequence that no owner reaches.
func GetUnknownReceiptSequence() record.Sequence { return record.Sequence{Epoch: math.MaxUint32} }

// HasReachedReceipt reports whether an owner's view includes the state from which a receipt was read. reached
// has the slot's epoch in the view, and the owner's position before the view was opened.
// A replica of the last release reports position zero until it has raised its log, which proves nothing.
func HasReachedReceipt(reached, receipt record.Sequence) bool {
	return reached.Position != 0 && reached.Compare(receipt) >= 0
}

// AddBound returns bounds that are at least added.Sequence for added.Slots.
func (b ReceiptBounds) AddBound(added ReceiptBound) ReceiptBounds {
	index := slices.IndexFunc(b, func(bound ReceiptBound) bool { return bound.Slots == added.Slots })
	if index < 0 {
		return append(slices.Clip(b), added)
	}
	if added.Sequence.Compare(b[index].Sequence) > 0 {
		b = slices.Clone(b)
		b[index] = added
	}
	return b
}

// FindHighestSequence returns the highest sequence of the bounds that overlap slots, or zero.
func (b ReceiptBounds) FindHighestSequence(slots clustermap.SlotRange) (highest record.Sequence) {
	for _, bound := range b {
		if bound.Slots.First <= slots.Last && slots.First <= bound.Slots.Last && bound.Sequence.Compare(highest) > 0 {
			highest = bound.Sequence
		}
	}
	return highest
}

// AppendTo appends the encoding of b.
func (b ReceiptBounds) AppendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(dst, len(b))
	for _, bound := range b {
		dst = codec.AppendUint16(codec.AppendUint16(dst, uint16(bound.Slots.First)), uint16(bound.Slots.Last))
		dst = record.AppendSequence(dst, bound.Sequence)
	}
	return dst
}

// ReadReceiptBounds reads what ReceiptBounds.AppendTo wrote.
func ReadReceiptBounds(r *codec.Reader) (bounds ReceiptBounds) {
	for range r.Count() {
		slots := clustermap.SlotRange{First: clustermap.Slot(r.Uint16()), Last: clustermap.Slot(r.Uint16())}
		bounds = append(bounds, ReceiptBound{slots, record.ReadSequence(r)})
	}
	return bounds
}
