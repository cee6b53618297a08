package migration

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// planRanges divides a set's sealed slots into aligned ranges within one partition that have one
// seal epoch and one owner. A range is walked and released as a whole.
func planRanges(
	clusterMap *clustermap.Map, source clustermap.SetID, run clustermap.RunID, states []catalog.SlotState,
) (ranges []catalog.Fence, err error) {
	width := computeRangeWidth(states)
	for _, state := range states {
		for first := int(state.Slots.First); state.Status == catalog.SlotSealed && first <= int(state.Slots.Last); {
			assignment := clusterMap.GetAssignment(clustermap.Slot(first))
			if assignment.Epoch < state.Epoch || assignment.Owner == source {
				return nil, fmt.Errorf("map epoch %d names no other owner of slot %d, which is sealed at epoch %d",
					clusterMap.Epoch, first, state.Epoch)
			}
			last := min(clustermap.Slot(first|(width-1)), state.Slots.Last, assignment.Slots.Last)
			ranges = append(ranges, catalog.Fence{
				Run:    run,
				Source: clustermap.Source{Set: source, SealEpoch: state.Epoch},
				Target: assignment.Owner,
				Slots:  clustermap.SlotRange{First: clustermap.Slot(first), Last: last},
			})
			first = int(last) + 1
		}
	}
	return ranges, nil
}

// joinRanges joins the neighbouring ranges of small bodies in each partition. Their records are interleaved in
// key order, so each narrow range would make every voter read the others' records again, and delete its own one by one.
func joinRanges(ranges []catalog.Fence, hasLargeBodies func(clustermap.SlotRange) bool) (joined []catalog.Fence) {
	for _, next := range ranges {
		if len(joined) > 0 {
			last := &joined[len(joined)-1]
			isNeighbour := last.Slots.Last+1 == next.Slots.First && next.Slots.First%record.PartitionSlots != 0
			if isNeighbour && last.Source == next.Source && last.Target == next.Target &&
				!hasLargeBodies(last.Slots) && !hasLargeBodies(next.Slots) {
				last.Slots.Last = next.Slots.Last
				continue
			}
		}
		joined = append(joined, next)
	}
	return joined
}

// adjoinsOwnedSlot reports whether slots may share extents with a slot that the set keeps.
func adjoinsOwnedSlot(slots clustermap.SlotRange, states []catalog.SlotState) bool {
	return slices.ContainsFunc(states, func(state catalog.SlotState) bool {
		return state.Status == catalog.SlotOwned &&
			(int(state.Slots.Last)+1 == int(slots.First) || int(slots.Last)+1 == int(state.Slots.First))
	})
}

func computeRangeWidth(states []catalog.SlotState) int {
	slotCount := 0
	for _, state := range states {
		if state.Epoch != 0 { // owned now or in the past
			slotCount += state.Slots.Len()
		}
	}
	return min(1<<bits.Len(uint(slotCount/minRangesPerSet/2)), record.PartitionSlots)
}
