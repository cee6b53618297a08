package clustermap

import (
	"cmp"
	"slices"
)

// MergeSlotRanges returns the union of lists, as sorted ranges that neither overlap nor touch.
func MergeSlotRanges(lists ...[]SlotRange) (merged []SlotRange) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b SlotRange) int { return cmp.Compare(a.First, b.First) })
	for _, slots := range all {
		if last := len(merged) - 1; last >= 0 && int(slots.First) <= int(merged[last].Last)+1 {
			merged[last].Last = max(merged[last].Last, slots.Last)
		} else {
			merged = append(merged, slots)
		}
	}
	return merged
}

// ComputeSlotShare returns the fraction of all slots, and so of all keys, that disjoint ranges cover.
func ComputeSlotShare(ranges []SlotRange) (share float64) {
	for _, slots := range ranges {
		share += float64(slots.Len()) / SlotCount
	}
	return share
}
