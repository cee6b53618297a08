package base

import "github.com/poolstore/poolstore/internal/clustermap"

// MaxSlotGroupWidth is one partition, the largest range that a walk releases as a whole.
const MaxSlotGroupWidth = 1024

// GetSlotGroup returns the slots whose bodies share an extent with those of slot in set.
func GetSlotGroup(clusterMap *clustermap.Map, set clustermap.SetID, slot clustermap.Slot) clustermap.SlotRange {
	return AlignSlot(slot, ChooseSlotGroupWidth(clusterMap, set))
}

// ChooseSlotGroupWidth returns the number of slots in each slot group of set.
func ChooseSlotGroupWidth(clusterMap *clustermap.Map, set clustermap.SetID) int {
	return clustermap.ChooseSlotGroupWidth(CountOwnedSlots(clusterMap, set, clustermap.SlotRange{Last: clustermap.SlotCount - 1}))
}

// AlignSlot returns the group of width slots that contains slot. width is a power of two.
func AlignSlot(slot clustermap.Slot, width int) clustermap.SlotRange {
	mask := clustermap.Slot(width - 1)
	return clustermap.SlotRange{First: slot &^ mask, Last: slot | mask}
}

// CountOwnedSlots returns how many of slots set owns.
func CountOwnedSlots(clusterMap *clustermap.Map, set clustermap.SetID, slots clustermap.SlotRange) (count int) {
	for _, assignment := range clusterMap.Assignments {
		if assignment.Owner == set {
			count += max(0, int(min(assignment.Slots.Last, slots.Last))-int(max(assignment.Slots.First, slots.First))+1)
		}
	}
	return count
}
