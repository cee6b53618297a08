package migration

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// minUnitsPerSet matches the number of slot groups by which extents are packed, so
// that a batch reads few extents and writes one that a later run can empty whole.
const minUnitsPerSet = 16

// planUnits divides a set's sealed slots into units: aligned ranges within one
// partition that have one seal epoch and one owner. A unit is walked and released
// as a whole. Consecutive units have different targets where possible, so that all
// targets work at once.
func planUnits(clusterMap *clustermap.Map, source clustermap.SetID, run clustermap.RunID, states []catalog.SlotState) ([]catalog.Fence, error) {
	width := computeUnitWidth(states)
	var rounds [][]catalog.Fence
	unitCounts := map[clustermap.SetID]int{}
	for _, state := range states {
		for first := int(state.Slots.First); state.Status == catalog.SlotSealed && first <= int(state.Slots.Last); {
			assignment := clusterMap.GetAssignment(clustermap.Slot(first))
			if assignment.Epoch < state.Epoch || assignment.Owner == source {
				return nil, fmt.Errorf("map epoch %d names no other owner of slot %d, which is sealed at epoch %d", clusterMap.Epoch, first, state.Epoch)
			}
			slots := clustermap.SlotRange{First: clustermap.Slot(first), Last: min(clustermap.Slot(first|(width-1)), state.Slots.Last, assignment.Slots.Last)}
			round := unitCounts[assignment.Owner]
			if unitCounts[assignment.Owner]++; round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round] = append(rounds[round], catalog.Fence{
				Run: run, Source: clustermap.Source{Set: source, SealEpoch: state.Epoch}, Target: assignment.Owner, Slots: slots,
			})
			first = int(slots.Last) + 1
		}
	}
	var units []catalog.Fence
	for _, round := range rounds {
		units = append(units, round...)
	}
	return units, nil
}

// advanceBorderUnits moves the units that adjoin an owned slot to the front, and returns their
// number. They may share extents with that slot, which can be rewritten only after they have moved.
func advanceBorderUnits(units []catalog.Fence, states []catalog.SlotState) int {
	var borders, others []catalog.Fence
	for _, unit := range units {
		if slices.ContainsFunc(states, func(state catalog.SlotState) bool {
			return state.Status == catalog.SlotOwned &&
				(int(state.Slots.Last)+1 == int(unit.Slots.First) || int(unit.Slots.Last)+1 == int(state.Slots.First))
		}) {
			borders = append(borders, unit)
		} else {
			others = append(others, unit)
		}
	}
	copy(units, append(borders, others...))
	return len(borders)
}

func countTargetPoolSets(clusterMap *clustermap.Map, units []catalog.Fence) (count int) {
	isCounted := map[clustermap.PoolID]bool{}
	for _, unit := range units {
		if pool := clusterMap.GetSet(unit.Target).Pool; !isCounted[pool] {
			isCounted[pool] = true
			count += len(clusterMap.ListPoolSets(pool))
		}
	}
	return count
}

func computeUnitWidth(states []catalog.SlotState) int {
	slotCount := 0
	for _, state := range states {
		if state.Epoch != 0 { // owned now or in the past
			slotCount += state.Slots.Len()
		}
	}
	return min(1<<bits.Len(uint(slotCount/minUnitsPerSet/2)), record.PartitionSlots)
}
