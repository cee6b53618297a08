package clustermap

import (
	"math"
	"slices"
)

// A full set diverts its slots: other sets become their owners and take the new writes, but its
// stored versions stay. Invariants:
//
//   - Only an operator's command makes stored data move. A diversion adds no work to a run, and
//     a return adds only what was bound for that set anyway, so every run ends.
//   - In a rebalance, a slot's first Diversion names its home: the set for which the plan has destined it.
//     Its data moves only to that set, so nothing moves twice. Until it returns there, every source keeps its part.
//   - A set has no Diversion of a slot that it owns.
//   - A set diverts only to sets without a recent refusal. They have more than twice its room, unless it refuses writes. So slots cannot oscillate.
//   - A set that only lacks room for one large body diverts only to sets that have room for it.

const (
	// In a run, sets fill and empty on purpose, so one diverts only this close to its reserve.
	minRunMarginFraction = 0.01
	// minMarginBytes is what a set can receive between two measurements.
	minMarginBytes = 256 << 20
	// catalogMarginBytes is the same for its catalog: a second of 40,000 records.
	catalogMarginBytes = 8 << 20
	// returnMargins is the room, in margins, that a set must be left with to get its slots back.
	returnMargins = 2
)

// Diversion records that Set keeps what it stores of Slots, because it or their home was too full to own them.
type Diversion struct {
	Set   SetID     `json:"Set"`
	Slots SlotRange `json:"Slots"`
}

// ListDivertedSlots returns the slots that set has diverted, and that a run must therefore not walk.
func (m *Map) ListDivertedSlots(set SetID) (kept []SlotRange) {
	for _, diversion := range m.Diversions {
		if diversion.Set == set && m.GetSetPool(set).AcceptsSlots() {
			kept = append(kept, diversion.Slots)
		}
	}
	return kept
}

// filterDiversions returns the parts of diversions for whose slots isKept holds.
func filterDiversions(diversions []Diversion, isKept func(SetID, Slot) bool) (parts []Diversion) {
	for _, diversion := range diversions {
		for slot := int(diversion.Slots.First); slot <= int(diversion.Slots.Last); slot++ {
			if isKept(diversion.Set, Slot(slot)) {
				parts = appendDivertedSlot(parts, diversion.Set, Slot(slot))
			}
		}
	}
	return parts
}

func appendDivertedSlot(diversions []Diversion, set SetID, slot Slot) []Diversion {
	if last := len(diversions) - 1; last >= 0 && diversions[last].Set == set &&
		int(diversions[last].Slots.Last)+1 == int(slot) {
		diversions[last].Slots.Last = slot
		return diversions
	}
	return append(diversions, Diversion{set, SlotRange{slot, slot}})
}

// listHomes returns the set of each slot's first Diversion, or zero, indexed by slot.
func (m *Map) listHomes() []SetID {
	homes := make([]SetID, SlotCount)
	for _, diversion := range slices.Backward(m.Diversions) {
		fillSlots(homes, diversion.Slots, diversion.Set)
	}
	return homes
}

// listHomeDiversions returns the first Diversion of each slot.
func (m *Map) listHomeDiversions() []Diversion {
	homes := m.listHomes()
	return filterDiversions(m.Diversions, func(set SetID, slot Slot) bool { return homes[slot] == set })
}

// keepDivertedSlotsOnSources keeps a rebalance from copying a diverted slot to its temporary owner.
// It must follow assignOwners, after which m does not share its Diversions with the previous map.
func (m *Map) keepDivertedSlotsOnSources(measured Measurements) {
	homes, owners := m.listHomes(), m.listOwners()
	isKept := make([]bool, SlotCount)
	for _, source := range m.ListLiveSets() {
		clear(isKept)
		for _, slots := range m.ListDivertedSlots(source) {
			fillSlots(isKept, slots, true)
		}
		for _, sealed := range measured.Usage[source].Sealed {
			for slot := int(sealed.First); slot <= int(sealed.Last); slot++ {
				if homes[slot] != 0 && owners[slot] != source && !isKept[slot] {
					m.Diversions = appendDivertedSlot(m.Diversions, source, Slot(slot))
				}
			}
		}
	}
}

// setHeadroom is the space of a set in units of the margin below which it diverts its slots.
type setHeadroom struct {
	SetSpace
	marginBytes            float64
	catalogMargins         float64
	isRefusing, hasRefused bool
	refusedBytes           int64 // Measurements.RefusedBytes, if isRefusing
}

// getMargins returns the room that is left after the set has received incomingBytes.
func (r setHeadroom) getMargins(incomingBytes float64) float64 {
	return min((float64(r.AvailableBytes)-incomingBytes)/r.marginBytes, r.catalogMargins)
}

func (r setHeadroom) isLow() bool { return r.isRefusing || r.getMargins(0) < 1 }

// canReceiveFrom also requires an absolute difference, so that two full sets do not trade slots over a few bytes.
func (r setHeadroom) canReceiveFrom(donor setHeadroom) bool {
	const maxMinDifference = 0.2
	if donor.getMargins(0) >= 1 && r.AvailableBytes < donor.refusedBytes {
		return false
	}
	return !r.hasRefused && (donor.isRefusing && !r.isLow() ||
		r.getMargins(0) > 2*donor.getMargins(0)+min(maxMinDifference, minMarginBytes/r.marginBytes))
}

// measureHeadroom returns the room of the available sets that may own slots.
func (m *Map) measureHeadroom(measured Measurements) map[SetID]setHeadroom {
	headrooms := map[SetID]setHeadroom{}
	for set, space := range m.ComputeSetSpace(measured.Space) {
		if measured.Unavailable[set] || !m.GetSetPool(set).AcceptsSlots() {
			continue
		}
		capacity := float64(max(space.CapacityBytes, 1))
		headroom := setHeadroom{SetSpace: space, marginBytes: fullFraction * capacity, catalogMargins: math.Inf(1),
			isRefusing: set == measured.RefusingSet, hasRefused: measured.RecentRefusals[set]}
		if headroom.isRefusing {
			headroom.refusedBytes = measured.RefusedBytes
		}
		if m.Run != nil {
			headroom.marginBytes = min(headroom.marginBytes, max(minRunMarginFraction*capacity, minMarginBytes))
		}
		if availableBytes, isMeasured := measured.CatalogSpace[set]; isMeasured {
			headroom.catalogMargins = float64(availableBytes) / catalogMarginBytes
		}
		headrooms[set] = headroom
	}
	return headrooms
}

// IsRefusedBodyOversized reports whether no available set has room for measured.RefusedBytes.
// Such a refusal does not show that its set is full.
func (m *Map) IsRefusedBodyOversized(measured Measurements) bool {
	for _, headroom := range m.measureHeadroom(measured) {
		if headroom.AvailableBytes >= measured.RefusedBytes {
			return false
		}
	}
	return measured.RefusedBytes > 0
}

// MayChangeDiversions is a cheap test, without measured.Usage, of whether DivertFullSets or
// ReturnDivertedSlots may change anything.
func (m *Map) MayChangeDiversions(measured Measurements) bool {
	headrooms := m.measureHeadroom(measured)
	return slices.ContainsFunc(m.Assignments, func(assignment Assignment) bool {
		return len(listReceivers(headrooms, assignment.Owner)) > 0
	}) || m.MayReturnSlots(measured, nil)
}

// MayReturnSlots reports whether a set could get its slots back once its drives have released freedBytes more.
func (m *Map) MayReturnSlots(measured Measurements, freedBytes map[SetID]int64) bool {
	if !m.isRebalancing() || len(m.Diversions) == 0 {
		return false
	}
	headrooms := m.measureHeadroom(measured)
	return slices.ContainsFunc(m.listHomeDiversions(), func(diversion Diversion) bool {
		headroom, isAvailable := headrooms[diversion.Set]
		return isAvailable && !measured.FullStaging[diversion.Set] && headroom.getMargins(-float64(freedBytes[diversion.Set])) >= returnMargins
	})
}

func (m *Map) isRebalancing() bool { return m.Run != nil && m.Run.Kind == RunRebalance }

// listReceivers returns the sets to which donor should divert its slots, if any.
func listReceivers(headrooms map[SetID]setHeadroom, donor SetID) (receivers []SetID) {
	if donorHeadroom, isAvailable := headrooms[donor]; isAvailable && donorHeadroom.isLow() {
		for set, headroom := range headrooms {
			if headroom.canReceiveFrom(donorHeadroom) {
				receivers = append(receivers, set)
			}
		}
	}
	slices.Sort(receivers)
	return receivers
}

// DivertFullSets gives all slots of each set without room to other sets, because any slot can
// receive writes. It returns the sets that lost their slots.
func (m *Map) DivertFullSets(measured Measurements) (donors []SetID) {
	// New writes follow slot counts, so the slots are divided by count and not by what they store.
	p, headrooms := newPlanner(m, Measurements{Space: measured.Space}), m.measureHeadroom(measured)
	slotsByOwner := p.groupSlotsByOwner()
	var inflow map[SetID]float64
	if m.Run != nil {
		inflow = newPlanner(m, measured).sumInflowsByOwner()
	}
	m.Diversions = slices.Clone(m.Diversions)
	for _, donor := range p.sets {
		var shares []share
		for _, set := range listReceivers(headrooms, donor) {
			// A set that the run is going to fill gets next to nothing, unless there is no other.
			const minShareFraction = 0.001
			availableBytes := float64(headrooms[set].AvailableBytes)
			shares = append(shares, share{set, max(availableBytes-inflow[set], minShareFraction*availableBytes)})
		}
		if len(shares) == 0 || len(slotsByOwner[donor]) == 0 {
			continue
		}
		p.distributeSlots(slotsByOwner[donor], shares)
		for _, slot := range slotsByOwner[donor] {
			m.Diversions = appendDivertedSlot(m.Diversions, donor, slot)
		}
		donors = append(donors, donor)
	}
	if !m.isRebalancing() || len(donors) == 0 {
		m.assignOwners(p.owners)
		return donors
	}
	m.endReturnedDiversions(p.owners) // a temporary owner may have diverted slots to their home
	m.assignOwners(p.owners)
	m.keepDivertedSlotsOnSources(measured)
	return donors
}

// endReturnedDiversions lets all sets walk the slots that owners assigns to their homes.
func (m *Map) endReturnedDiversions(owners []SetID) {
	homes := m.listHomes()
	m.Diversions = filterDiversions(m.Diversions, func(_ SetID, slot Slot) bool { return owners[slot] != homes[slot] })
}

// ReturnDivertedSlots gives slots back to the sets for which a rebalance has made room, and
// returns those sets. The run then moves what the sources have kept, and what clients wrote meanwhile.
func (m *Map) ReturnDivertedSlots(measured Measurements) []SetID {
	if !m.isRebalancing() {
		return nil
	}
	p := newPlanner(m, measured)
	keepers := p.returnDivertedSlots()
	m.assignOwners(p.owners)
	return keepers
}

func (p *planner) returnDivertedSlots() (keepers []SetID) {
	headrooms, inflow := p.m.measureHeadroom(p.measured), p.sumInflowsByOwner()
	for _, diversion := range p.m.listHomeDiversions() {
		headroom, canReturn := headrooms[diversion.Set]
		incomingBytes := inflow[diversion.Set] + p.sumBytesOnOtherSets(diversion)
		for slot := int(diversion.Slots.First); slot <= int(diversion.Slots.Last); slot++ {
			canReturn = canReturn && !p.measured.Unavailable[p.owners[slot]]
		}
		if canReturn && !p.measured.FullStaging[diversion.Set] && headroom.getMargins(incomingBytes) >= returnMargins {
			fillSlots(p.owners, diversion.Slots, diversion.Set)
			inflow[diversion.Set], keepers = incomingBytes, append(keepers, diversion.Set)
		}
	}
	p.m.endReturnedDiversions(p.owners)
	return slices.Compact(keepers)
}

// sumBytesOnOtherSets returns what diversion.Set would receive if it got diversion.Slots back.
func (p *planner) sumBytesOnOtherSets(diversion Diversion) (byteCount float64) {
	for _, set := range p.sets {
		if set == diversion.Set {
			continue
		}
		for _, counts := range p.measured.Usage[set].listSlots(diversion.Slots) {
			byteCount += float64(counts.GetStoredBytes())
		}
	}
	return byteCount
}

// sumInflowsByOwner returns the bytes that a walk would copy to each set.
func (p *planner) sumInflowsByOwner() map[SetID]float64 {
	inflow := map[SetID]float64{}
	for _, set := range p.sets {
		for _, counts := range p.listMovableSlots(set) {
			if owner := p.owners[counts.Slot]; owner != set {
				inflow[owner] += float64(counts.GetStoredBytes())
			}
		}
	}
	return inflow
}

// listMovableSlots returns what set stores, except what it keeps of diverted slots.
func (p *planner) listMovableSlots(set SetID) []SlotCounts {
	kept := p.m.ListDivertedSlots(set)
	if len(kept) == 0 {
		return p.measured.Usage[set].Slots
	}
	return slices.DeleteFunc(slices.Clone(p.measured.Usage[set].Slots), func(counts SlotCounts) bool {
		return slices.ContainsFunc(kept, func(slots SlotRange) bool { return slots.Contains(counts.Slot) })
	})
}

// startFromLargestSources lets a plan start from where the data of diverted slots is, not from who takes their writes.
func (p *planner) startFromLargestSources(diversions []Diversion) {
	for _, diversion := range diversions {
		var surplusBytes int64 // of the keeper over the owners
		for _, set := range p.sets {
			for _, counts := range p.measured.Usage[set].listSlots(diversion.Slots) {
				switch set {
				case diversion.Set:
					surplusBytes += counts.GetStoredBytes()
				case p.owners[counts.Slot]:
					surplusBytes -= counts.GetStoredBytes()
				}
			}
		}
		if surplusBytes > 0 {
			fillSlots(p.owners, diversion.Slots, diversion.Set)
		}
	}
}

// planDivertedDrain plans anew the slots that the draining pool has diverted, unless their owners have room
// for its data.
func (p *planner) planDivertedDrain(drained []SetID, space map[SetID]SetSpace) {
	inflow := p.sumInflowsByOwner()
	if !slices.ContainsFunc(p.sets, func(set SetID) bool {
		return inflow[set]*(1+fullFraction) > float64(space[set].AvailableBytes)
	}) {
		return
	}
	for _, diversion := range p.m.Diversions {
		if slices.Contains(drained, diversion.Set) {
			fillSlots(p.owners, diversion.Slots, diversion.Set)
		}
	}
}
