package controlstate

import (
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// HandoffID identifies a handoff. Source is zero for the slots of a new cluster.
type HandoffID struct {
	Epoch  clustermap.Epoch `json:"Epoch"`
	Source clustermap.SetID `json:"Source"`
	Target clustermap.SetID `json:"Target"`
}

// Handoff is an unfinished transfer of slots between two sets. Its steps are
// seal, log the seal's output, acquire, and log the acquisition, which removes it.
type Handoff struct {
	ID     HandoffID              `json:"ID"`
	Slots  []clustermap.SlotRange `json:"Slots"`
	Output []catalog.Handoff      `json:"Output"` // of the seal; nil until that is logged
}

// SealOutcome logs the output of a seal.
type SealOutcome struct {
	ID     HandoffID         `json:"ID"`
	Output []catalog.Handoff `json:"Output"`
}

// AcquireOutcome logs that a target has acquired its slots.
type AcquireOutcome struct {
	ID HandoffID `json:"ID"`
}

func (o *SealOutcome) applyTo(handoffs []Handoff) []Handoff {
	handoffs = slices.Clone(handoffs)
	for index := range handoffs {
		if handoffs[index].ID == o.ID && handoffs[index].Output == nil {
			handoffs[index].Output = o.Output
		}
	}
	return handoffs
}

func (o *AcquireOutcome) applyTo(handoffs []Handoff) []Handoff {
	return slices.DeleteFunc(slices.Clone(handoffs), func(h Handoff) bool { return h.ID == o.ID })
}

// listHandoffs returns the handoffs that lead from previous, which is nil in a new cluster, to next.
func listHandoffs(previous, next *clustermap.Map) []Handoff {
	lost := map[clustermap.SetID][]clustermap.Assignment{0: next.Assignments}
	if previous != nil {
		lost = previous.ListLostSlots(next)
	}
	var builder HandoffBuilder
	for _, source := range slices.Sorted(maps.Keys(lost)) {
		for _, assignment := range lost[source] {
			builder.AddSlots(HandoffID{Epoch: next.Epoch, Source: source, Target: assignment.Owner}, assignment.Slots,
				nil)
		}
	}
	return builder.Handoffs
}

// HandoffBuilder groups slot ranges by handoff. The zero value is ready.
type HandoffBuilder struct {
	Handoffs      []Handoff
	indexes       map[HandoffID]int
	FormatVersion clustermap.FormatVersion // of the outputs that no seal returns
}

// AddSlots adds slots to the handoff id. If id has no Source, they are acquired with sources.
func (b *HandoffBuilder) AddSlots(id HandoffID, slots clustermap.SlotRange, sources []clustermap.Source) {
	if b.indexes == nil {
		b.indexes = map[HandoffID]int{}
	}
	if _, exists := b.indexes[id]; !exists {
		b.indexes[id], b.Handoffs = len(b.Handoffs), append(b.Handoffs, Handoff{ID: id})
	}
	h := &b.Handoffs[b.indexes[id]]
	if h.Slots = append(h.Slots, slots); id.Source == 0 {
		h.Output = append(h.Output, catalog.Handoff{Slots: slots, Sources: sources, FormatVersion: b.FormatVersion})
	}
}

func filterHandoffs(handoffs []Handoff, matches func(Handoff) bool) []Handoff {
	return slices.DeleteFunc(slices.Clone(handoffs), func(h Handoff) bool { return !matches(h) })
}

// IsOwnershipSettled reports whether each set owns exactly the slots that the map assigns to it.
func (s *State) IsOwnershipSettled() bool { return len(s.Handoffs) == 0 && !s.AreHandoffsLost }

// ListUnsealed returns the handoffs that wait for source to seal.
func (s *State) ListUnsealed(source clustermap.SetID) []Handoff {
	return filterHandoffs(s.Handoffs, func(h Handoff) bool { return h.ID.Source == source && h.Output == nil })
}

// ListAcquirable returns the handoffs that wait for target to acquire.
func (s *State) ListAcquirable(target clustermap.SetID) []Handoff {
	return filterHandoffs(s.Handoffs, func(h Handoff) bool { return h.ID.Target == target && h.Output != nil })
}
