package catalogserver

import (
	"context"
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
