package clustermap

import (
	"maps"
	"math"
	"slices"
)

const (
	// clusterTolerance bounds the error of one cut, as a fraction of all data.
	// Errors are carried from cut to cut, so they do not accumulate over a pool.
	clusterTolerance = 0.002
	// setTolerance bounds the error of one cut, as a fraction of the average set.
	setTolerance = 0.03
	// maxShareError is the fraction of all data by which a further pass of the planner must improve the balance.
	maxShareError = 0.015
)

// Measurements is the planner's input besides the map. A missing set counts as empty.
type Measurements struct {
	Usage map[SetID]SetUsage
	Space map[DriveID]DriveSpace
	// CatalogSpace is the bytes that each set's catalog has for new records. A missing set has enough.
	CatalogSpace map[SetID]int64
	Catalogs     map[SetID]CatalogUsage
	Unavailable  map[SetID]bool // the sets that do not answer
	// RefusingSet, if not zero, has just refused a write. That outranks its measurements: the body may be larger than
	// any margin, or the set may lack a resource that is not measured.
	RefusingSet SetID
	// RefusedBytes is the size of that write's body if the drives had no room for it, and otherwise zero.
	RefusedBytes int64
	// FullStaging has the sets whose SSDs have no room for bodies. Staging stops earlier than a catalog on the same SSD.
	FullStaging map[SetID]bool
	// RecentRefusals has the sets that have lately done so. They receive no slots.
	RecentRefusals map[SetID]bool
	// Speeds only serves to estimate a run's duration.
	Speeds map[NodeID]NodeSpeeds
}

// planner computes new slot owners. A slot's weight is its stored bytes over all
// sets that do not keep it, because after the walk its owner holds all of those.
type planner struct {
	m        *Map
	measured Measurements
	sets     []SetID // the live sets
	owners   []SetID // by slot; the result
	// weights is indexed by slot. An empty slot weighs 1, so that an empty cluster is divided by slot count.
	weights     []float64
	totalWeight float64
	tolerance   float64
	storedBytes map[SetID]float64 // what each set holds now
	keptBytes   map[SetID]float64 // the part of that which is in slots that the set has diverted
	// These are zero unless allowGroupCuts has set them.
	groupWidth     int
	groupTolerance float64
}

func newPlanner(m *Map, measured Measurements) *planner {
	p := &planner{m: m, measured: measured, sets: m.ListLiveSets(), owners: m.listOwners(),
		weights: slices.Repeat([]float64{1}, SlotCount), totalWeight: SlotCount,
		storedBytes: map[SetID]float64{}, keptBytes: map[SetID]float64{}}
	for _, set := range p.sets {
		for _, counts := range measured.Usage[set].Slots {
			p.storedBytes[set] += float64(max(counts.GetStoredBytes(), 0))
		}
		p.keptBytes[set] = p.storedBytes[set]
		p.totalWeight += p.storedBytes[set]
		for _, counts := range p.listMovableSlots(set) {
			weight := float64(max(counts.GetStoredBytes(), 0))
			p.weights[counts.Slot] += weight
			p.keptBytes[set] -= weight
		}
	}
	p.tolerance = max(p.totalWeight*min(clusterTolerance, setTolerance/float64(len(p.sets))), 1)
	return p
}

// share is an amount of weight that a set should give or receive.
type share struct {
	set    SetID
	weight float64
}

// planInitialAssignments divides the slots among the sets by capacity.
func planInitialAssignments(m *Map) []Assignment {
	unowned := m.Derive(m.Epoch)
	unowned.Assignments = []Assignment{{Slots: SlotRange{First: 0, Last: SlotCount - 1}}}
	p := newPlanner(unowned, Measurements{})
	space := m.ComputeSetSpace(nil)
	var shares []share
	for _, set := range p.sets {
		shares = append(shares, share{set, float64(max(space[set].CapacityBytes, 1))})
	}
	p.distributeSlots(p.groupSlotsByOwner()[0], shares)
	unowned.assignOwners(p.owners)
	return unowned.Assignments
}

func (p *planner) groupSlotsByOwner() map[SetID][]Slot {
	slots := map[SetID][]Slot{}
	for slot, owner := range p.owners {
		slots[owner] = append(slots[owner], Slot(slot))
	}
	return slots
}

// sumWeightsByOwner returns what each set would hold after the walk.
func (p *planner) sumWeightsByOwner() map[SetID]float64 {
	owned := maps.Clone(p.keptBytes)
	for slot, owner := range p.owners {
		owned[owner] += p.weights[slot]
	}
	return owned
}

// computeTargets divides the total weight among sets at one common fill level.
// A set gets at least its minimum and, if the others have room, no more than fits.
func (p *planner) computeTargets(sets []SetID, space map[SetID]SetSpace, minimum map[SetID]float64) map[SetID]float64 {
	targets := map[SetID]float64{}
	fillTo := func(level float64) (sum float64) {
		for _, set := range sets {
			limit := p.storedBytes[set] + float64(space[set].AvailableBytes) + 1
			targets[set] = max(min(level*float64(max(space[set].CapacityBytes, 1)), limit), minimum[set])
			sum += targets[set]
		}
		return sum
	}
	low, high := 0.0, 1.0
	for range 80 {
		if middle := (low + high) / 2; fillTo(middle) < p.totalWeight {
			low = middle
		} else {
			high = middle
		}
	}
	scale := p.totalWeight / fillTo(high)
	for set := range targets {
		targets[set] *= scale
	}
	return targets
}

// equalizeFill plans a rebalance, and reports whether it improves the balance by more than maxShareError.
// It changes nothing if every pool and set is already as close to its target as a plan would bring it.
func (p *planner) equalizeFill() (isImproved bool) {
	targets := p.computeTargets(p.sets, p.limitByCatalogs(p.m.ComputeSetSpace(p.measured.Space), nil), nil)
	owned := p.sumWeightsByOwner()
	poolErrors := map[PoolID]float64{}
	isBalanced := true
	for _, set := range p.sets {
		poolErrors[p.m.GetSet(set).Pool] += owned[set] - targets[set]
		isBalanced = isBalanced && math.Abs(owned[set]-targets[set]) <= 3*p.tolerance && owned[set] > 0
	}
	for _, poolError := range poolErrors {
		isBalanced = isBalanced && math.Abs(poolError) <= 3*clusterTolerance*p.totalWeight
	}
	if isBalanced {
		return false
	}
	isImproved = p.improveBalance(targets)
	// With heavy slots, another pass may find more to move. That belongs in the plan, not in an extension of its run.
	for {
		owners := slices.Clone(p.owners)
		if !p.improveBalance(targets) {
			p.owners = owners
			return isImproved
		}
	}
}

// improveBalance calls moveToTargets, and reports whether the sum of the sets' errors fell by more than maxShareError.
func (p *planner) improveBalance(targets map[SetID]float64) bool {
	before := p.sumWeightsByOwner()
	p.moveToTargets(targets)
	after, gain := p.sumWeightsByOwner(), 0.0
	for _, set := range p.sets {
		gain += math.Abs(before[set]-targets[set]) - math.Abs(after[set]-targets[set])
	}
	return gain > maxShareError*p.totalWeight
}

// drainPools plans a decommission: only the slots of pools move, to the emptiest sets of targetPools first.
func (p *planner) drainPools(pools, targetPools []PoolID) error {
	drained, receivers := p.m.ListPoolSets(pools...), p.m.ListPoolSets(targetPools...)
	driveSpace := p.m.computeSpaceAfterDrain(receivers, drained, p.storedBytes, p.measured.Space)
	space := p.limitByCatalogs(driveSpace, func(set SetID, _ Slot) bool { return slices.Contains(drained, set) })
	p.planDivertedDrain(drained, space)
	owned := p.sumWeightsByOwner()
	// The other sets neither give nor receive, so the plan is that of a cluster without them.
	allSets := p.sets
	p.sets = nil
	for _, set := range allSets {
		if slices.Contains(drained, set) || slices.Contains(receivers, set) {
			p.sets = append(p.sets, set)
		} else {
			p.totalWeight -= owned[set]
		}
	}
	targets := p.computeTargets(receivers, space, owned)
	for _, set := range receivers {
		targets[set] = max(targets[set], owned[set]) // rounding must not turn a receiver into a donor
	}
	p.allowGroupCuts(drained, targets, space)
	p.moveToTargets(targets)
	p.sets = allSets
	return p.checkRoom(pools, drained, driveSpace)
}

// moveToTargets takes slots from the sets above their targets and gives them to
// the sets below. A set without a target loses every slot.
func (p *planner) moveToTargets(targets map[SetID]float64) {
	p.returnSlotsToSources(targets)
	owned, slotsByOwner := p.sumWeightsByOwner(), p.groupSlotsByOwner()
	var released []Slot
	var deficits []share
	var carriedError float64
	for _, set := range p.sets {
		target, staysInUse := targets[set]
		switch surplus := owned[set] - target; {
		case !staysInUse:
			released = append(released, slotsByOwner[set]...)
		case surplus > 0:
			taken, _ := p.cutSlots(slotsByOwner[set], surplus+carriedError)
			carriedError += surplus - p.sumWeights(taken)
			minSlotCount := int(minSlotShare * SlotCount * target / p.totalWeight)
			released = append(released, p.dropLightSlots(taken, minSlotCount-len(slotsByOwner[set])+len(taken))...)
		default:
			deficits = append(deficits, share{set, -surplus})
		}
	}
	if len(deficits) == 0 { // rounding only: slots of a draining set must still get an owner
		for _, set := range p.sets {
			if target, staysInUse := targets[set]; staysInUse {
				deficits = append(deficits, share{set, target})
			}
		}
	}
	p.distributeSlots(released, deficits)
}

// returnSlotsToSources gives a set below its target the sealed slots whose data it
// still holds, from owners above theirs. Such slots need not be copied.
func (p *planner) returnSlotsToSources(targets map[SetID]float64) {
	owned := p.sumWeightsByOwner()
	for _, source := range p.sets {
		if _, staysInUse := targets[source]; !staysInUse {
			continue
		}
		for _, sealed := range p.measured.Usage[source].Sealed {
			var exhaustedOwner SetID // skipping all its further slots keeps the ranges contiguous
			for slot := int(sealed.First); slot <= int(sealed.Last); slot++ {
				owner, weight := p.owners[slot], p.weights[slot]
				if owner == exhaustedOwner || !slices.Contains(p.sets, owner) || min(targets[source]-owned[source], owned[owner]-targets[owner]) < weight {
					exhaustedOwner = owner
					continue
				}
				p.owners[slot] = source
				owned[source] += weight
				owned[owner] -= weight
			}
		}
	}
}

// distributeSlots assigns every slot in slots, in proportion to shares, which must not be empty.
func (p *planner) distributeSlots(slots []Slot, shares []share) {
	var shareSum, carriedError float64
	for _, share := range shares {
		shareSum += share.weight
	}
	scale := p.sumWeights(slots) / max(shareSum, 1e-9)
	for index, share := range shares {
		taken := slots
		if index < len(shares)-1 {
			taken, slots = p.cutSlots(slots, share.weight*scale+carriedError)
			carriedError += share.weight*scale - p.sumWeights(taken)
		}
		for _, slot := range taken {
			p.owners[slot] = share.set
		}
	}
}
