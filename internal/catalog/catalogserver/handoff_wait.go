package catalogserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/queuewait"
)

// maxHandoffWait covers the three commits of a handoff on hard disks. A longer handoff waits for a set that
// is down, and its requests return to their gateways, which retry them.
const maxHandoffWait = 500 * time.Millisecond

var handoffQueue = queuewait.NewQueue("handoff")

// isAcquiring reports whether assignment gives this set slots that it has not acquired yet.
func (s *Set) isAcquiring(assignment clustermap.Assignment) bool {
	return assignment.Owner == s.ID() && slices.ContainsFunc(
		catalog.SlotTable(s.GetSlotStates()).GetStates(assignment.Slots),
		func(state catalog.SlotState) bool {
			return state.Status != catalog.SlotOwned && state.Epoch <= assignment.Epoch
		})
}

func (s *Set) isAcquiringAnySlot() bool {
	clusterMap := s.server.config.View.GetMap()
	return clusterMap != nil && slices.ContainsFunc(clusterMap.Assignments, s.isAcquiring)
}

func (q *keyRequest) isSlotBeingAcquired() bool {
	clusterMap, slot := q.set.server.config.View.GetMap(), q.Header.Slot
	if clusterMap == nil || q.set.store.GetSlotState(slot).Status == catalog.SlotOwned {
		return false
	}
	assignment := clusterMap.GetAssignment(slot)
	assignment.Slots = clustermap.SlotRange{First: slot, Last: slot}
	return q.set.isAcquiring(assignment)
}

// waitForHandoff waits while isPending holds, for at most maxHandoffWait. The request then continues as soon
// as the slots are acquired, and not at the end of its gateway's backoff. It checks the ownership itself.
func (s *Set) waitForHandoff(ctx context.Context, isPending func() bool) {
	defer handoffQueue.ObserveSince(time.Now())
	ctx, cancel := context.WithTimeout(ctx, maxHandoffWait)
	defer cancel()
	for stateChanged := s.StateChanged(); ctx.Err() == nil && isPending(); stateChanged = s.StateChanged() {
		select {
		case <-stateChanged:
		case <-ctx.Done():
		}
	}
}

// checkSlotKept refuses a write of a slot that the node's map has taken from the set, or may have, although no seal is logged.
// The command that changed the map can have returned, and a partition can keep the seal away for any time.
func (s *Set) checkSlotKept(slot clustermap.Slot) error {
	config := &s.server.config
	// A pending map becomes the active one, so it is checked first.
	if config.IsSlotUndecided != nil && config.IsSlotUndecided(s.ID(), slot) {
		return fmt.Errorf("%w: the map change that moves slot %d is undecided", catalog.ErrUnavailable, slot)
	}
	if clusterMap := config.View.GetMap(); clusterMap != nil {
		if assignment := clusterMap.GetAssignment(slot); assignment.Owner != s.ID() && assignment.Epoch > s.store.GetSlotState(slot).Epoch {
			return fmt.Errorf("%w: the map of epoch %d gives slot %d to set %d", catalog.ErrNotOwner, clusterMap.Epoch, slot, assignment.Owner)
		}
	}
	return nil
}
