package extent

import (
	"math/bits"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// maxSlotGroupWidth is one partition, the largest range that a walk releases as a whole.
	maxSlotGroupWidth = 1024
	// minSlotGroupCount lets a small set give up a sixteenth of its slots without splitting an extent.
	minSlotGroupCount = 16
)

// GetSlotGroup returns the slots whose bodies share an extent with those of slot in set.
func GetSlotGroup(clusterMap *clustermap.Map, set clustermap.SetID, slot clustermap.Slot) clustermap.SlotRange {
	return alignSlot(slot, chooseSlotGroupWidth(clusterMap, set))
}

func chooseSlotGroupWidth(clusterMap *clustermap.Map, set clustermap.SetID) int {
	owned := countOwnedSlots(clusterMap, set, clustermap.SlotRange{Last: clustermap.SlotCount - 1})
	return min(1<<(bits.Len(uint(max(owned/minSlotGroupCount, 1)))-1), maxSlotGroupWidth)
}

func alignSlot(slot clustermap.Slot, width int) clustermap.SlotRange {
	mask := clustermap.Slot(width - 1)
	return clustermap.SlotRange{First: slot &^ mask, Last: slot | mask}
}

func countOwnedSlots(clusterMap *clustermap.Map, set clustermap.SetID, slots clustermap.SlotRange) (count int) {
	for _, assignment := range clusterMap.Assignments {
		if assignment.Owner == set {
			count += max(0, int(min(assignment.Slots.Last, slots.Last))-int(max(assignment.Slots.First, slots.First))+1)
		}
	}
	return count
}
