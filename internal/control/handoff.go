package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// handoffID identifies a handoff. Source is zero for the slots of a new cluster.
type handoffID struct {
	Epoch          clustermap.Epoch
	Source, Target clustermap.SetID
}

// handoff is an unfinished transfer of slots between two sets. Its steps are
// seal, log the seal's output, acquire, and log the acquisition, which removes it.
type handoff struct {
	ID     handoffID
	Slots  []clustermap.SlotRange
	Output []catalog.Handoff // of the seal; nil until that is logged
}

// sealOutcome logs the output of a seal.
type sealOutcome struct {
	ID     handoffID
	Output []catalog.Handoff
}

// acquireOutcome logs that a target has acquired its slots.
type acquireOutcome struct{ ID handoffID }

func (o *sealOutcome) applyTo(handoffs []handoff) []handoff {
	handoffs = slices.Clone(handoffs)
	for index := range handoffs {
		if handoffs[index].ID == o.ID && handoffs[index].Output == nil {
			handoffs[index].Output = o.Output
		}
	}
	return handoffs
}

func (o *acquireOutcome) applyTo(handoffs []handoff) []handoff {
	return slices.DeleteFunc(slices.Clone(handoffs), func(h handoff) bool { return h.ID == o.ID })
}

// listHandoffs returns the handoffs that lead from previous, which is nil in a new cluster, to next.
func listHandoffs(previous, next *clustermap.Map) []handoff {
	lost := map[clustermap.SetID][]clustermap.Assignment{0: next.Assignments}
	if previous != nil {
		lost = previous.ListLostSlots(next)
	}
	var builder handoffBuilder
	for _, source := range slices.Sorted(maps.Keys(lost)) {
		for _, assignment := range lost[source] {
			builder.addSlots(handoffID{Epoch: next.Epoch, Source: source, Target: assignment.Owner}, assignment.Slots,
				nil)
		}
	}
	return builder.handoffs
}

// handoffBuilder groups slot ranges by handoff. The zero value is ready.
type handoffBuilder struct {
	handoffs      []handoff
	indexes       map[handoffID]int
	formatVersion clustermap.FormatVersion // of the outputs that no seal returns
}

// addSlots adds slots to the handoff id. If id has no Source, they are acquired with sources.
func (b *handoffBuilder) addSlots(id handoffID, slots clustermap.SlotRange, sources []clustermap.Source) {
	if b.indexes == nil {
		b.indexes = map[handoffID]int{}
	}
	if _, exists := b.indexes[id]; !exists {
		b.indexes[id], b.handoffs = len(b.handoffs), append(b.handoffs, handoff{ID: id})
	}
	h := &b.handoffs[b.indexes[id]]
	if h.Slots = append(h.Slots, slots); id.Source == 0 {
		h.Output = append(h.Output, catalog.Handoff{Slots: slots, Sources: sources, FormatVersion: b.formatVersion})
	}
}

func filterHandoffs(handoffs []handoff, matches func(handoff) bool) []handoff {
	return slices.DeleteFunc(slices.Clone(handoffs), func(h handoff) bool { return !matches(h) })
}

// isOwnershipSettled reports whether each set owns exactly the slots that the map assigns to it.
func (s *state) isOwnershipSettled() bool { return len(s.Handoffs) == 0 && !s.AreHandoffsLost }

func (s *state) listUnsealed(source clustermap.SetID) []handoff {
	return filterHandoffs(s.Handoffs, func(h handoff) bool { return h.ID.Source == source && h.Output == nil })
}

func (s *state) listAcquirable(target clustermap.SetID) []handoff {
	return filterHandoffs(s.Handoffs, func(h handoff) bool { return h.ID.Target == target && h.Output != nil })
}

// advanceHandoffs takes the next step of each handoff at once. Writes to a slot
// wait between its seal and its acquisition, so no step queues behind another.
func (u *setUpdater) advanceHandoffs(ctx context.Context, handoffs []handoff) error {
	_, errs := mapConcurrently(handoffs, func(h handoff) (struct{}, error) {
		return struct{}{}, u.advanceHandoff(ctx, h)
	})
	return cmp.Or(errs...)
}

func (u *setUpdater) advanceHandoff(ctx context.Context, h handoff) error {
	if h.Output != nil {
		if err := u.catalogs.Acquire(ctx, h.ID.Target, h.ID.Epoch, h.Output); err != nil {
			return fmt.Errorf("acquire slots: %w", err)
		}
		return u.commitCommand(command{Acquired: &acquireOutcome{ID: h.ID}})
	}
	output, err := u.catalogs.Seal(ctx, h.ID.Source, h.ID.Epoch, h.Slots)
	if err != nil {
		return fmt.Errorf("seal slots: %w", err)
	}
	return u.commitCommand(command{Sealed: &sealOutcome{ID: h.ID, Output: output}})
}
