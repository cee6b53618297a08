package clustermap

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Abandonment records a set that an operator has given up. The set and its drives have left the map.
type Abandonment struct {
	Set      SetID     `json:"Set"`
	PoolName string    `json:"PoolName"`
	Epoch    Epoch     `json:"Epoch"` // of the map that removed the set
	Time     time.Time `json:"Time"`
	// Slots are those that the set owned, or was a source of. Only their keys can have lost a change.
	Slots []SlotRange `json:"Slots,omitempty"`
	// Stored is what the set last reported, at StoredTime. That is zero if it never reported.
	Stored     VersionCounts `json:"Stored,omitzero"`
	StoredTime time.Time     `json:"StoredTime,omitzero"`
	// Position is the highest position that the set is known to have committed, as in CommitMark.
	Position uint64 `json:"Position,omitempty"`
	// IsPending is set until every other set has fenced this one, and the handoffs of its slots are logged.
	IsPending bool `json:"IsPending,omitempty"`
}

// FindAbandonment returns the record of an abandoned set, or nil.
func (m *Map) FindAbandonment(set SetID) *Abandonment {
	return findFirst(m.Abandonments, func(abandonment *Abandonment) bool { return abandonment.Set == set })
}

// GetAbandonmentEpoch returns the epoch of the last abandonment, or zero.
func (m *Map) GetAbandonmentEpoch() Epoch {
	if len(m.Abandonments) == 0 {
		return 0
	}
	return m.Abandonments[len(m.Abandonments)-1].Epoch
}

// HasPendingAbandonment reports whether any Abandonment has IsPending set.
func (m *Map) HasPendingAbandonment() bool {
	return slices.ContainsFunc(m.Abandonments, func(abandonment Abandonment) bool { return abandonment.IsPending })
}

// CompleteAbandonments clears every Abandonment.IsPending.
func (m *Map) CompleteAbandonments() {
	m.Abandonments = slices.Clone(m.Abandonments)
	for index := range m.Abandonments {
		m.Abandonments[index].IsPending = false
	}
}

// ListNodesWithoutOtherSets returns the nodes that have drives in sets and in no other set, unless they are evicted.
func (m *Map) ListNodesWithoutOtherSets(sets []SetID) (nodes []NodeID) {
	hasListedSet, hasOtherSet := map[NodeID]bool{}, map[NodeID]bool{}
	for _, drive := range m.Drives {
		if slices.Contains(sets, drive.Set) {
			hasListedSet[drive.Node] = true
		} else {
			hasOtherSet[drive.Node] = true
		}
	}
	for _, node := range m.Nodes {
		if hasListedSet[node.ID] && !hasOtherSet[node.ID] && !node.Evicted {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// AbandonSets removes live sets, evicts the nodes evicted, ends the run, and gives the sets' slots to other sets.
// If an abandoned set was the target of a decommission, that is stopped, and its pools get their slots back.
// measured describes the other sets, and isHealthy reports whether a drive works now.
func (m *Map) AbandonSets(abandonments []Abandonment, evicted []NodeID, measured Measurements, isHealthy func(Member) bool) error {
	isAbandoned := map[SetID]bool{}
	for _, abandonment := range abandonments {
		isAbandoned[abandonment.Set] = true
		abandonment.PoolName, abandonment.Epoch, abandonment.IsPending = m.GetSetPool(abandonment.Set).Name, m.Epoch, true
		m.Abandonments = append(slices.Clip(m.Abandonments), abandonment)
	}
	for _, node := range evicted {
		m.GetNode(node).Evicted = true
	}
	m.EndRun(false)
	m.removeSets(isAbandoned)
	if len(m.ListLiveSets()) == 0 {
		return errors.New("no set would remain; add a pool first, or create a new cluster")
	}
	for _, set := range m.ListLiveSets() {
		if slices.ContainsFunc(m.GetSet(set).Members, func(member Member) bool { return slices.Contains(evicted, member.Node) }) {
			if err := m.CheckSetSurvives(set, isHealthy); err != nil {
				return fmt.Errorf("without the evicted nodes, %w", err)
			}
		}
	}
	if findFirst(m.Pools, (*Pool).AcceptsSlots) == nil || m.ownsDrainedSlots(isAbandoned) {
		m.reactivateDrainingPools()
	}
	planner := newPlanner(m, measured)
	planner.assignOrphanedSlots(isAbandoned)
	m.assignOwners(planner.owners)
	m.ControlVoters = m.ChooseControlVoters(isHealthy, m.isControlVoter, 0)
	return nil
}

// removeSets retires each pool that has no set left.
func (m *Map) removeSets(isRemoved map[SetID]bool) {
	for _, set := range m.Sets {
		for index, member := range set.Members {
			if isRemoved[set.ID] && m.IsMember(member.Node) { // Its node shows the drive as a spare, whose files must stay.
				m.FormerDrives = append(slices.Clip(m.FormerDrives),
					FormerDrive{UUID: m.GetDrive(member.Drive).UUID, Set: set.ID, MemberIndex: index})
			}
		}
	}
	m.Sets = slices.DeleteFunc(m.Sets, func(set Set) bool { return isRemoved[set.ID] })
	m.Drives = slices.DeleteFunc(m.Drives, func(drive Drive) bool { return isRemoved[drive.Set] })
	m.Diversions = filterDiversions(m.Diversions, func(set SetID, _ Slot) bool { return !isRemoved[set] })
	for index := range m.Pools {
		pool := &m.Pools[index]
		pool.FormerAssignments = slices.DeleteFunc(slices.Clone(pool.FormerAssignments), func(assignment Assignment) bool {
			return isRemoved[assignment.Owner]
		})
		if pool.State != PoolRetired && len(m.ListPoolSets(pool.ID)) == 0 {
			pool.State, pool.IsAbandoned, pool.FormerAssignments = PoolRetired, true, nil
		}
	}
}

// ownsDrainedSlots reports whether one of sets owns a slot that a draining pool has given up.
func (m *Map) ownsDrainedSlots(sets map[SetID]bool) bool {
	owners := m.listOwners()
	for _, pool := range m.Pools {
		for _, former := range pool.FormerAssignments {
			if slices.ContainsFunc(owners[former.Slots.First:int(former.Slots.Last)+1], func(owner SetID) bool { return sets[owner] }) {
				return true
			}
		}
	}
	return false
}

// assignOrphanedSlots gives each slot of a removed set to a set that still stores it, so that nothing need be copied.
// The remaining slots are divided by free space.
func (p *planner) assignOrphanedSlots(isRemoved map[SetID]bool) {
	receivers := slices.DeleteFunc(slices.Clone(p.sets), func(set SetID) bool { return !p.m.GetSetPool(set).AcceptsSlots() })
	for _, set := range receivers {
		for _, sealed := range p.measured.Usage[set].Sealed {
			for slot := int(sealed.First); slot <= int(sealed.Last); slot++ {
				if isRemoved[p.owners[slot]] {
					p.owners[slot] = set
				}
			}
		}
	}
	var orphaned []Slot
	for slot, owner := range p.owners {
		if isRemoved[owner] {
			orphaned = append(orphaned, Slot(slot))
		}
	}
	// An orphaned slot is empty now, but takes its share of the new writes.
	var shares []share
	space := p.m.ComputeSetSpace(p.measured.Space)
	for _, set := range receivers {
		shares = append(shares, share{set, float64(max(space[set].AvailableBytes, 1))})
	}
	for _, slot := range orphaned {
		p.weights[slot] = 1
	}
	p.tolerance = max(1, float64(len(orphaned))*setTolerance/float64(len(receivers)))
	p.distributeSlots(orphaned, shares)
}

// RequireFormatVersion5 returns the refusal of action, which needs that version, or nil.
func (m *Map) RequireFormatVersion5(action string) error {
	if active := m.GetFormatVersion(); active < FormatVersion5 {
		return fmt.Errorf("%s needs format version %d, and the cluster has %d; install this release on every node, "+
			"and run `poolstore cluster upgrade`", action, FormatVersion5, active)
	}
	return nil
}
