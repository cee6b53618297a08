package clustermap

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Derive returns a copy of the map with a new epoch. Transitions modify their
// receiver, so they are called on a derived map, which is discarded after an error.
func (m *Map) Derive(epoch Epoch) *Map {
	next := *m
	next.Epoch = epoch
	next.Nodes = slices.Clone(m.Nodes)
	next.Pools = slices.Clone(m.Pools)
	next.Drives = slices.Clone(m.Drives)
	next.Sets = slices.Clone(m.Sets)
	for index := range next.Sets {
		next.Sets[index].Members = slices.Clone(next.Sets[index].Members)
	}
	return &next
}

// AcceptsSlots reports whether the pool's sets may be given slots.
func (p *Pool) AcceptsSlots() bool { return p.State == PoolActive || p.State == PoolRebalancing }

// FindPool returns the named pool, or an error that lists the existing pools.
func (m *Map) FindPool(name string) (*Pool, error) {
	if pool := m.GetPoolByName(name); pool != nil {
		return pool, nil
	}
	names := make([]string, len(m.Pools))
	for index, pool := range m.Pools {
		names[index] = pool.Name
	}
	return nil, fmt.Errorf("pool %q does not exist; the pools are %s", name, strings.Join(names, ", "))
}

// checkNoOtherRun refuses a start while a run is active or a pool other than
// resumedPools is left draining by a failed run.
func (m *Map) checkNoOtherRun(resumedPools []PoolID) error {
	if m.Run != nil && m.Run.Kind == RunRebalance {
		return fmt.Errorf("rebalance run %d is active; wait for it with `poolstore rebalance status --wait` or end "+
			"it with `poolstore rebalance stop`", m.Run.ID)
	}
	for _, pool := range m.Pools {
		switch {
		case pool.State != PoolDraining:
		case m.Run != nil:
			return fmt.Errorf("decommission run %d of %[2]s is active; "+
				"wait for it with `poolstore decommission status %[2]s --wait` or end it with `poolstore "+
				"decommission stop %[2]s`", m.Run.ID, pool.Name)
		case !slices.Contains(resumedPools, pool.ID):
			return fmt.Errorf("%[1]s is draining after a failed run; retry with `poolstore decommission start %[2]s` or cancel with "+
				"`poolstore decommission stop %[1]s`", pool.Name, strings.Join(m.ListDrainingPoolNames(), " "))
		}
	}
	return nil
}

func (m *Map) startRun(kind RunKind, pool PoolID, startTime time.Time) {
	m.LastIDs.Run++
	m.Run = &Run{ID: m.LastIDs.Run, Kind: kind, Pool: pool, Epoch: m.Epoch, StartTime: startTime}
}

// StartRebalance reassigns slots to equalize fill and starts a run.
func (m *Map) StartRebalance(measured Measurements, startTime time.Time) (Plan, error) {
	if err := m.checkNoOtherRun(nil); err != nil {
		return Plan{}, err
	}
	m.startRun(RunRebalance, 0, startTime)
	plan, _ := m.equalizeFill(measured)
	return plan, nil
}

// equalizeFill decides anew where the data of every slot belongs. A diverted slot whose data is
// to stay where it is remains diverted until that set has room.
func (m *Map) equalizeFill(measured Measurements) (_ Plan, isImproved bool) {
	diversions, currentOwners := m.Diversions, m.listOwners()
	m.Diversions = nil
	planner := newPlanner(m, measured)
	planner.startFromLargestSources(diversions)
	isImproved = planner.equalizeFill()
	plan, owners := planner.describePlan(), planner.owners
	m.Diversions = filterDiversions(diversions, func(set SetID, slot Slot) bool { return owners[slot] == set })
	planner = newPlanner(m, measured)
	planner.owners = owners
	for _, diversion := range m.Diversions {
		copy(owners[diversion.Slots.First:int(diversion.Slots.Last)+1], currentOwners[diversion.Slots.First:])
	}
	planner.returnDivertedSlots()
	m.assignOwners(owners)
	m.keepDivertedSlotsOnSources(measured)
	for _, flow := range plan.Flows {
		m.GetPool(flow.From).State = PoolRebalancing
		m.GetPool(flow.To).State = PoolRebalancing
	}
	return plan, isImproved
}

// CorrectRebalance extends a rebalance whose walk is finished, if writes to hot keys
// have meanwhile taken a pool too far from its share. If it returns false, the map
// must be discarded.
func (m *Map) CorrectRebalance(measured Measurements) bool {
	const maxCorrectionCount = 2
	run := *m.Run
	run.CorrectionCount++
	m.Run = &run
	var totalBytes, largestChange int64
	plan, isImproved := m.equalizeFill(measured)
	for _, fill := range plan.Fill {
		totalBytes += fill.BeforeBytes
		largestChange = max(largestChange, fill.BeforeBytes-fill.AfterBytes, fill.AfterBytes-fill.BeforeBytes)
	}
	return run.CorrectionCount <= maxCorrectionCount && isImproved &&
		float64(largestChange) > maxShareError*float64(totalBytes)
}

// StopRebalance halts the walk. Ownership is unchanged, so a later start resumes.
func (m *Map) StopRebalance() error {
	if m.Run == nil || m.Run.Kind != RunRebalance {
		return errors.New("no rebalance is running; `poolstore rebalance status` shows the last one")
	}
	m.EndRun(false)
	return nil
}

// Drain names the pools of a decommission.
type Drain struct {
	Pools []string `json:"pools,omitempty"`
	// Targets receive the slots of Pools. If it is empty, all other active pools do.
	Targets []string `json:"to,omitempty"`
}

// ListPools returns the pools that a decommission drains, and nothing for a rebalance.
func (r *Run) ListPools() []PoolID {
	if r.Pool == 0 {
		return nil
	}
	return append([]PoolID{r.Pool}, r.OtherPools...)
}

// ListDrainingPoolNames returns the names of the pools that are draining, with or without a run.
func (m *Map) ListDrainingPoolNames() (names []string) {
	for _, pool := range m.Pools {
		if pool.State == PoolDraining {
			names = append(names, pool.Name)
		}
	}
	return names
}

// findUnretiredPools returns the distinct pools with the given names, in the order of their IDs.
func (m *Map) findUnretiredPools(names []string) (ids []PoolID, err error) {
	for _, name := range names {
		pool, err := m.FindPool(name)
		if err != nil {
			return nil, err
		}
		if pool.State == PoolRetired {
			return nil, fmt.Errorf("%[1]s is already retired; `poolstore pool remove %[1]s` deletes it from the pool list", pool.Name)
		}
		ids = append(ids, pool.ID)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

func (m *Map) formatPoolNames(ids []PoolID) string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = m.GetPool(id).Name
	}
	return strings.Join(names, ", ")
}

// StartDecommission gives every slot of the drained pools to the targets, and starts a run.
func (m *Map) StartDecommission(drain Drain, measured Measurements, startTime time.Time) (Plan, error) {
	pools, err := m.findUnretiredPools(drain.Pools)
	if err != nil {
		return Plan{}, err
	}
	if len(pools) == 0 {
		return Plan{}, errors.New("name at least one pool to decommission")
	}
	if err := m.checkNoOtherRun(pools); err != nil {
		return Plan{}, err
	}
	for _, id := range pools {
		if pool := m.GetPool(id); pool.State != PoolDraining {
			pool.State, pool.FormerAssignments = PoolDraining, m.listOwnAssignments(id)
		}
	}
	targets, err := m.resolveDrainTargets(pools, drain.Targets)
	if err != nil {
		return Plan{}, err
	}
	planner := newPlanner(m, measured)
	if err := planner.drainPools(pools, targets); err != nil {
		return Plan{}, err
	}
	m.assignOwners(planner.owners)
	m.startRun(RunDecommission, pools[0], startTime)
	if len(pools) > 1 {
		m.Run.OtherPools = pools[1:]
	}
	return planner.describePlan(), nil
}

// listOwnAssignments returns the assignments to the sets of pool, without the slots that it has from a draining pool.
func (m *Map) listOwnAssignments(pool PoolID) (own []Assignment) {
	isInherited := make([]bool, SlotCount)
	for _, other := range m.Pools {
		for _, former := range other.FormerAssignments {
			fillSlots(isInherited, former.Slots, true)
		}
	}
	for _, assignment := range m.Assignments {
		for slot := int(assignment.Slots.First); slot <= int(assignment.Slots.Last) && m.GetSet(assignment.Owner).Pool == pool; slot++ {
			if isInherited[slot] {
				continue
			}
			if slot == int(assignment.Slots.First) || isInherited[slot-1] {
				own = append(own, assignment)
				own[len(own)-1].Slots.First = Slot(slot)
			}
			own[len(own)-1].Slots.Last = Slot(slot)
		}
	}
	return own
}

// resolveDrainTargets returns the pools that receive the slots of drained, which are draining.
func (m *Map) resolveDrainTargets(drained []PoolID, names []string) (targets []PoolID, err error) {
	if targets, err = m.findUnretiredPools(names); err != nil {
		return nil, err
	}
	for _, pool := range m.Pools {
		if slices.Contains(targets, pool.ID) && !pool.AcceptsSlots() {
			return nil, fmt.Errorf("%s cannot be both drained and a target", pool.Name)
		}
		if len(names) == 0 && pool.AcceptsSlots() {
			targets = append(targets, pool.ID)
		}
	}
	if len(targets) == 0 && len(drained) == 1 {
		return nil, fmt.Errorf("%s is the only active pool; add another with `poolstore pool add` first", m.formatPoolNames(drained))
	} else if len(targets) == 0 {
		return nil, errors.New("no active pool would remain; add another with `poolstore pool add` first")
	}
	owners := m.listOwners()
	for _, id := range drained {
		for _, former := range m.GetPool(id).FormerAssignments {
			for _, owner := range slices.Compact(slices.Clone(owners[former.Slots.First : int(former.Slots.Last)+1])) {
				if pool := m.GetSetPool(owner); pool.AcceptsSlots() && !slices.Contains(targets, pool.ID) {
					return nil, fmt.Errorf("an earlier run has given keys of %[1]s to %[2]s, which --to leaves out; name it too, "+
						"or first run `poolstore decommission stop %[1]s`", m.GetPool(id).Name, pool.Name)
				}
			}
		}
	}
	return targets, nil
}

// StopDecommission halts the walk and gives every draining pool its slots back. The named pools must be among those.
func (m *Map) StopDecommission(poolNames ...string) error {
	for _, name := range poolNames {
		pool, err := m.FindPool(name)
		if err != nil {
			return err
		}
		if pool.State != PoolDraining {
			return fmt.Errorf("%[1]s is %[2]s, not draining; `poolstore decommission status %[1]s` shows its last run",
				pool.Name, pool.State)
		}
	}
	m.reactivateDrainingPools()
	m.Run = nil
	return nil
}

// reactivateDrainingPools gives every draining pool its slots back.
func (m *Map) reactivateDrainingPools() {
	owners := m.listOwners()
	for index := range m.Pools {
		if pool := &m.Pools[index]; pool.State == PoolDraining {
			for _, assignment := range pool.FormerAssignments {
				fillSlots(owners, assignment.Slots, assignment.Owner)
			}
			pool.State, pool.FormerAssignments = PoolActive, nil
		}
	}
	m.assignOwners(owners)
}

// EndRun ends the active run. A draining pool is retired only if the run is complete.
func (m *Map) EndRun(isComplete bool) {
	for index := range m.Pools {
		switch pool := &m.Pools[index]; {
		case pool.State == PoolRebalancing:
			pool.State = PoolActive
		case pool.State == PoolDraining && isComplete:
			pool.State, pool.FormerAssignments = PoolRetired, nil
		}
	}
	m.Diversions = filterDiversions(m.Diversions, func(set SetID, _ Slot) bool {
		return m.GetSetPool(set).State != PoolRetired
	})
	m.Run = nil
}

// listOwners returns the owner of every slot, indexed by slot.
func (m *Map) listOwners() []SetID {
	owners := make([]SetID, SlotCount)
	for _, assignment := range m.Assignments {
		fillSlots(owners, assignment.Slots, assignment.Owner)
	}
	return owners
}

func fillSlots[T any](values []T, slots SlotRange, value T) {
	for slot := int(slots.First); slot <= int(slots.Last); slot++ {
		values[slot] = value
	}
}

// assignOwners replaces the assignments. A slot whose owner changes gets the map's epoch.
func (m *Map) assignOwners(owners []SetID) {
	var assignments []Assignment
	for index, owner := range owners {
		slot, epoch := Slot(index), m.Epoch
		if previous := m.GetAssignment(slot); previous.Owner == owner {
			epoch = previous.Epoch
		}
		if last := len(assignments) - 1; last >= 0 && assignments[last].Owner == owner &&
			assignments[last].Epoch == epoch {
			assignments[last].Slots.Last = slot
			continue
		}
		assignments = append(assignments, Assignment{Slots: SlotRange{First: slot, Last: slot}, Owner: owner,
			Epoch: epoch})
	}
	m.Assignments = assignments
	m.Diversions = filterDiversions(m.Diversions, func(set SetID, slot Slot) bool { return owners[slot] != set })
}

// ListLostSlots returns, for each set that loses slots from m to next, the
// assignments of those slots in next.
func (m *Map) ListLostSlots(next *Map) map[SetID][]Assignment {
	lost := map[SetID][]Assignment{}
	for first := 0; first < SlotCount; {
		before, after := m.GetAssignment(Slot(first)), next.GetAssignment(Slot(first))
		after.Slots = SlotRange{First: Slot(first), Last: min(before.Slots.Last, after.Slots.Last)}
		if before.Owner != after.Owner {
			lost[before.Owner] = append(lost[before.Owner], after)
		}
		first += after.Slots.Len()
	}
	return lost
}
