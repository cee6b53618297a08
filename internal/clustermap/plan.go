package clustermap

import (
	"cmp"
	"slices"
)

// Flow is the data that a run moves from one pool to another, or between the sets of one pool.
type Flow struct {
	From, To PoolID
	VersionCounts
}

// PoolFill is a pool's stored bytes before and after a run, without parity.
type PoolFill struct {
	Pool                                   PoolID
	CapacityBytes, BeforeBytes, AfterBytes int64
}

// Plan describes what a run will move, including what earlier runs left on sources.
type Plan struct {
	Flows []Flow
	Fill  []PoolFill
	// SourceDriveCount and TargetDriveCount count the drives that read and write the data.
	SourceDriveCount, TargetDriveCount int
}

// SumFlows returns the total of the plan's flows.
func (p Plan) SumFlows() (total VersionCounts) {
	for _, flow := range p.Flows {
		total.Add(flow.VersionCounts)
	}
	return total
}

func (p *planner) describePlan() Plan {
	flows := map[[2]PoolID]VersionCounts{}
	beforeBytes, afterBytes, capacityBytes := map[PoolID]int64{}, map[PoolID]int64{}, map[PoolID]int64{}
	isSource, isTarget := map[SetID]bool{}, map[SetID]bool{}
	space := p.m.ComputeSetSpace(p.measured.Space)
	for _, set := range p.sets {
		from := p.m.GetSet(set).Pool
		capacityBytes[from] += space[set].CapacityBytes
		beforeBytes[from] += int64(p.keptBytes[set])
		afterBytes[from] += int64(p.keptBytes[set])
		for _, counts := range p.listMovableSlots(set) {
			owner := p.owners[counts.Slot]
			to := p.m.GetSet(owner).Pool
			beforeBytes[from] += counts.GetStoredBytes()
			afterBytes[to] += counts.GetStoredBytes()
			if owner != set {
				flow := flows[[2]PoolID{from, to}]
				flow.Add(counts.VersionCounts)
				flows[[2]PoolID{from, to}], isSource[set], isTarget[owner] = flow, true, true
			}
		}
	}
	var plan Plan
	for pools, counts := range flows {
		plan.Flows = append(plan.Flows, Flow{From: pools[0], To: pools[1], VersionCounts: counts})
	}
	slices.SortFunc(plan.Flows, func(a, b Flow) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	for _, pool := range p.m.Pools {
		if pool.State != PoolRetired {
			plan.Fill = append(plan.Fill, PoolFill{pool.ID, capacityBytes[pool.ID], beforeBytes[pool.ID],
				afterBytes[pool.ID]})
		}
	}
	for set := range isSource {
		plan.SourceDriveCount += len(p.m.GetSet(set).Members)
	}
	for set := range isTarget {
		plan.TargetDriveCount += len(p.m.GetSet(set).Members)
	}
	return plan
}

// EstimateLaterDrain approximates the plan of a decommission of pool after p, a rebalance. stored is what the pool holds now.
func (p Plan) EstimateLaterDrain(m *Map, pool PoolID, stored VersionCounts) (later Plan) {
	for _, flow := range p.Flows {
		if flow.From == pool && flow.To != pool {
			stored = stored.GetExcess(flow.VersionCounts)
		}
	}
	var capacityBytes float64
	for _, fill := range p.Fill {
		driveCount := len(m.ListPoolSets(fill.Pool)) * (m.GetPool(fill.Pool).DataShards + m.GetPool(fill.Pool).ParityShards)
		if fill.Pool == pool {
			later.SourceDriveCount = driveCount
		} else {
			later.TargetDriveCount, capacityBytes = later.TargetDriveCount+driveCount, capacityBytes+float64(fill.CapacityBytes)
		}
	}
	for _, fill := range p.Fill {
		if share := float64(fill.CapacityBytes) / max(capacityBytes, 1); fill.Pool != pool {
			later.Flows = append(later.Flows, Flow{pool, fill.Pool, VersionCounts{Versions: int64(share * float64(stored.Versions)), Bytes: int64(share * float64(stored.Bytes))}})
		}
	}
	return later
}
