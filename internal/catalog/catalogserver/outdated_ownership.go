package catalogserver

import (
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica"
)

// An override can remove handoffs from a set's log. Until the control leader has repeated them, the set owns slots at
// an epoch below the map's. It lacks their later versions and sources, and what it stores for them may be discarded.

func (s *Set) wasOverridden() bool { return s.group.GetStatus().Generation > 1 }

// isOwnershipOutdated exempts the slots that the set has kept serving since an override of an earlier release.
// The control leader discards nothing of those.
func (s *Set) isOwnershipOutdated(state *catalog.SlotState, assignment clustermap.Assignment) bool {
	if assignment.Owner == s.ID() && replica.IsCountedOverride(s.group.GetStatus().Generation) {
		return false
	}
	return state.Status == catalog.SlotOwned && state.Epoch < assignment.Epoch
}

// checkSlotCurrent refuses a key operation on a slot whose ownership is outdated.
func (s *Set) checkSlotCurrent(slot clustermap.Slot) error {
	clusterMap := s.server.config.View.GetMap()
	if clusterMap == nil || !s.wasOverridden() || !s.isOwnershipOutdated(s.store.GetSlotState(slot), clusterMap.GetAssignment(slot)) {
		return nil
	}
	return fmt.Errorf("%w: overridden set %d has not applied the last handoff of slot %d", catalog.ErrNotOwner, s.ID(), slot)
}

// checkAllSlotsCurrent refuses a listing while the ownership of any slot is outdated.
func (s *Set) checkAllSlotsCurrent() error {
	clusterMap := s.server.config.View.GetMap()
	if clusterMap == nil || !s.wasOverridden() {
		return nil
	}
	table := catalog.SlotTable(s.GetSlotStates())
	for _, assignment := range clusterMap.Assignments {
		isOutdated := func(state catalog.SlotState) bool { return s.isOwnershipOutdated(&state, assignment) }
		if slices.ContainsFunc(table.GetStates(assignment.Slots), isOutdated) {
			return fmt.Errorf("%w: overridden set %d has not applied the last handoff of slots %v", catalog.ErrReplicaBehind,
				s.ID(), assignment.Slots)
		}
	}
	return nil
}

// serveSealInGeneration refuses a seal that was decided before an override. An override that keeps a quorum
// starts its generation only after the election, but before it is logged.
func serveSealInGeneration(ctx context.Context, s *Set, request catalog.SealRequest) ([]catalog.Handoff, error) {
	if err := s.checkOverrideLogged(); err != nil {
		return nil, err
	}
	if err := request.CheckGeneration(s.ID(), s.group.GetStatus().Generation); err != nil {
		return nil, err
	}
	if s.store.SummarizeState().UnheldLoss != nil { // The next owner would delete without the hold.
		return nil, fmt.Errorf("%w: set %d has lost changes, and its deletion hold is not confirmed yet", catalog.ErrFenced, s.ID())
	}
	return proposeJSON[[]catalog.Handoff](ctx, s, catalog.OpSeal, request.Command)
}
