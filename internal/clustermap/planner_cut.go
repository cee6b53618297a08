package clustermap

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// maxAlignmentBits is log2 of the widest slot group that shares an extent. A cut
// inside a group leaves extents partly live, which compaction must then rewrite.
const maxAlignmentBits = 10

const (
	// minSlotGroupCount lets a small set give up a sixteenth of its slots without splitting an extent.
	minSlotGroupCount = 16
	// A drain cuts between slot groups if that is within groupCutTolerance of all data, which covers half a group
	// in a cluster of three sets, and within setGroupCutTolerance of the average set.
	groupCutTolerance    = 0.009
	setGroupCutTolerance = 0.04
	// maxSlotShareError bounds the difference between such a cut's share of the slots, and so of new writes, and of the bytes.
	maxSlotShareError = 0.15
	// A set that holds heavy slots keeps minSlotShare of the slots, and so of the new writes, that its share of the bytes stands for.
	minSlotShare = 0.5
)

// ChooseSlotGroupWidth returns how many neighbouring slots share an extent in a set that owns slotCount slots.
func ChooseSlotGroupWidth(slotCount int) int {
	return 1 << min(bits.Len(uint(max(slotCount/minSlotGroupCount, 1)))-1, maxAlignmentBits)
}

// allowGroupCuts makes cutSlots cut between the slot groups of pool, if each set has room for the error of that
// beside its target. Each target of a divided group would read all of the group's extents, with gaps.
func (p *planner) allowGroupCuts(drained []SetID, targets map[SetID]float64, space map[SetID]SetSpace) {
	tolerance := p.totalWeight * min(groupCutTolerance, setGroupCutTolerance/float64(len(targets)))
	for set, target := range targets {
		if (target+2*tolerance-p.storedBytes[set])*(1+fullFraction) > float64(space[set].AvailableBytes) {
			return
		}
	}
	slotsByOwner := p.groupSlotsByOwner()
	for _, set := range drained {
		p.groupWidth = max(p.groupWidth, ChooseSlotGroupWidth(len(slotsByOwner[set])))
	}
	p.groupTolerance = tolerance
}

// findGroupCut returns the length of the prefix of slots that ends between two slot groups and is nearest to target.
func (p *planner) findGroupCut(slots []Slot, target float64) (length int, isAcceptable bool) {
	bestError, sum := target, 0.0
	for index, slot := range slots {
		sum += p.weights[slot]
		isBoundary := index+1 == len(slots) || int(slots[index+1])/p.groupWidth != int(slot)/p.groupWidth
		if isBoundary && math.Abs(sum-target) < bestError {
			length, bestError = index+1, math.Abs(sum-target)
		}
	}
	shareError := math.Abs(float64(length)/float64(len(slots)) - min(target/sum, 1))
	return length, bestError <= p.groupTolerance && shareError <= maxSlotShareError
}

func (p *planner) sumWeights(slots []Slot) (sum float64) {
	for _, slot := range slots {
		sum += p.weights[slot]
	}
	return sum
}

func (p *planner) isHeavy(slot Slot) bool { return p.weights[slot] > 2*p.tolerance }

// dropLightSlots returns slots without the last count light ones. It may reuse slots.
func (p *planner) dropLightSlots(slots []Slot, count int) []Slot {
	if count <= 0 {
		return slots
	}
	slices.Reverse(slots)
	slots = slices.DeleteFunc(slots, func(slot Slot) bool {
		if count == 0 || p.isHeavy(slot) {
			return false
		}
		count--
		return true
	})
	slices.Reverse(slots)
	return slots
}

// cutSlots splits slots into a part that weighs about target and the rest.
//
// New writes follow slot counts, while fill follows weights, so a cut should be
// proportional in both. Slots heavier than the tolerance (huge objects, hot keys)
// are therefore picked one by one, and the light slots are cut once, at the most
// aligned boundary within the tolerance.
func (p *planner) cutSlots(slots []Slot, target float64) (taken, rest []Slot) {
	if target <= 0 || len(slots) == 0 {
		return nil, slots
	}
	if p.groupWidth > 0 {
		if length, isAcceptable := p.findGroupCut(slots, target); isAcceptable {
			return slots[:length], slots[length:]
		}
	}
	var heavy, light []Slot
	for _, slot := range slots {
		if p.isHeavy(slot) {
			heavy = append(heavy, slot)
		} else {
			light = append(light, slot)
		}
	}
	fraction, lightWeight := min(target/p.sumWeights(slots), 1), p.sumWeights(light)
	heavyDeficit := fraction * p.sumWeights(heavy)
	isTaken := map[Slot]bool{}
	slices.SortStableFunc(heavy, func(a, b Slot) int { return cmp.Compare(p.weights[b], p.weights[a]) })
	for index, slot := range heavy {
		// Only the lightest slot may overshoot, if that ends closer to the target.
		if weight := p.weights[slot]; weight <= heavyDeficit+p.tolerance || index == len(heavy)-1 &&
			weight < 2*heavyDeficit {
			isTaken[slot] = true
			heavyDeficit -= weight
		}
	}
	// The light slots make up for the heavy ones' error, up to half of the smaller side.
	correction := 0.0
	if limit := min(fraction, 1-fraction) * lightWeight / 2; lightWeight > p.tolerance {
		correction = max(-limit, min(heavyDeficit, limit))
	}
	tolerance := min(p.tolerance, setTolerance*lightWeight)
	for _, slot := range light[:p.findAlignedCut(light, fraction*lightWeight+correction, tolerance)] {
		isTaken[slot] = true
	}
	for _, slot := range slots {
		if isTaken[slot] {
			taken = append(taken, slot)
		} else {
			rest = append(rest, slot)
		}
	}
	return taken, rest
}

// findAlignedCut returns the length of the prefix of slots that ends at the most
// aligned boundary within tolerance of target, or else the closest one.
func (p *planner) findAlignedCut(slots []Slot, target, tolerance float64) int {
	bestLength, bestAlignment, bestError := 0, -1, math.Inf(1)
	var sum float64
	for length := 0; ; length++ {
		cutError, alignment := math.Abs(sum-target), -1
		if cutError <= tolerance {
			alignment = getCutAlignment(slots, length)
		}
		if alignment > bestAlignment || alignment == bestAlignment && cutError < bestError {
			bestLength, bestAlignment, bestError = length, alignment, cutError
		}
		if length == len(slots) || sum > target+tolerance {
			return bestLength
		}
		sum += p.weights[slots[length]]
	}
}

// getCutAlignment returns log2 of the widest aligned slot group that a cut before
// slots[index] leaves whole.
func getCutAlignment(slots []Slot, index int) int {
	if index == 0 || index == len(slots) {
		return maxAlignmentBits
	}
	return min(bits.Len16(uint16(slots[index-1]^slots[index]))-1, maxAlignmentBits)
}
