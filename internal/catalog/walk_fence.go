package catalog

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrFenced means that a set's state no longer matches, or does not yet match, the
// Fence of a step of the walk. The step had no effect.
var ErrFenced = rpc.NewError("catalog.fenced", "step of the walk is fenced")

// Fence is the state in which a batch was read. Every step of the walk carries it,
// and each set checks its half when it applies the step, so a step may be repeated
// or arrive arbitrarily late.
type Fence struct {
	Run    clustermap.RunID     `json:"Run"` // zero while no run is active
	Source clustermap.Source    `json:"Source"`
	Target clustermap.SetID     `json:"Target"`
	Slots  clustermap.SlotRange `json:"Slots"` // within one partition
}

// AppendTo appends the encoding of f.
func (f Fence) AppendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(dst, f.Run), f.Source.Set), f.Source.SealEpoch)
	return codec.AppendUint16(codec.AppendUint16(codec.AppendUvarint(dst, f.Target), uint16(f.Slots.First)),
		uint16(f.Slots.Last))
}

// ReadFence reads what Fence.AppendTo wrote.
func ReadFence(r *codec.Reader) Fence {
	fence := Fence{
		Run:    clustermap.RunID(r.Uvarint()),
		Source: clustermap.Source{Set: clustermap.SetID(r.Uvarint()), SealEpoch: clustermap.Epoch(r.Uvarint())},
		Target: clustermap.SetID(r.Uvarint()),
		Slots:  clustermap.SlotRange{First: clustermap.Slot(r.Uint16()), Last: clustermap.Slot(r.Uint16())},
	}
	if err := ValidateSlotRange(fence.Slots); err != nil {
		r.Failf("%v", err)
	}
	return fence
}
