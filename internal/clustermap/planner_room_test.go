package clustermap

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// drainScenario has three pools. pool-1 is drained into pool-3, whose room it computes by itself.
type drainScenario struct {
	m        *Map
	measured Measurements
	// The room of each set of pool-3.
	bodyRoom, catalogRoom map[SetID]float64
}

func generateDrainScenario(t *testing.T, random *rand.Rand) drainScenario {
	driveCount := 1 + 3*random.IntN(2)
	m := addPool(t, buildBalancedMap(t, smallPool, smallPool), poolShape{6, driveCount, 6, 2, tebibyte})
	s := drainScenario{m: m, measured: measureAtRest(m, slices.Repeat([]int64{tebibyte / SlotCount}, SlotCount))}
	s.measured.Space = fillDrives(m, map[PoolID]float64{1: 0.01, 2: 0.5, 3: (0.1 + 0.4*random.Float64()) / float64(driveCount)})
	if random.IntN(2) == 0 { // pool-1 has diverted its slots to pool-2, which has stored as much again in them
		s.m = m.Derive(m.Epoch + 1)
		s.measured.Unavailable = map[SetID]bool{3: true, 4: true, 5: true, 6: true}
		require.Equal(t, []SetID{1}, s.m.DivertFullSets(s.measured))
		both := slices.Concat(s.measured.Usage[1].Slots, s.measured.Usage[2].Slots)
		slices.SortFunc(both, func(a, b SlotCounts) int { return int(a.Slot) - int(b.Slot) })
		s.measured.Usage[2] = SetUsage{Slots: both}
	}
	targets, lostCount := s.m.ListPoolSets(3), random.IntN(2)
	lostNode := s.m.GetSet(targets[0]).Members[0].Node
	s.m.GetNode(lostNode).Evicted = lostCount > 0 && random.IntN(2) == 0
	s.measured.CatalogSpace, s.measured.Catalogs = map[SetID]int64{}, map[SetID]CatalogUsage{}
	for _, set := range []SetID{1, 2} {
		s.measured.Catalogs[set] = CatalogUsage{Bytes: 1000 * int64(len(s.measured.Usage[set].Slots))}
	}
	s.bodyRoom, s.catalogRoom = map[SetID]float64{}, map[SetID]float64{}
	catalogSpace := int64(30<<20 + random.IntN(300<<20))
	for _, set := range targets {
		members := s.m.GetSet(set).Members
		s.bodyRoom[set] = float64(s.measured.Space[members[0].Drive].AvailableBytes) * float64(4-lostCount)
		s.catalogRoom[set] = float64(catalogSpace) / float64(len(targets))
		s.measured.CatalogSpace[set], s.measured.Catalogs[set] = catalogSpace, CatalogUsage{IsInCatalogDirectory: true}
		for _, member := range members {
			if member.Node == lostNode && lostCount > 0 && !s.m.GetNode(lostNode).Evicted {
				s.measured.Space[member.Drive] = DriveSpace{IsFailed: true}
			}
		}
	}
	return s
}

func TestDecommissionIsAcceptedExactlyIfItsTargetsHaveRoom(t *testing.T) {
	acceptedCount := 0
	const seedCount = 40
	for seed := range uint64(seedCount) {
		s := generateDrainScenario(t, rand.New(rand.NewPCG(seed, 0)))
		next := s.m.Derive(s.m.Epoch + 1)
		_, err := next.StartDecommission(Drain{[]string{"pool-1"}, []string{"pool-3"}}, s.measured, time.Time{})
		versionCounts := map[SetID]float64{} // that each set receives; a refused plan has equal shares
		for set, usage := range s.measured.Usage {
			for _, counts := range usage.Slots {
				if owner := next.GetAssignment(counts.Slot).Owner; err == nil && owner != set {
					versionCounts[owner]++
				} else if err != nil && counts.Slot <= s.measured.Usage[1].Slots[len(s.measured.Usage[1].Slots)-1].Slot && counts.Slot >= s.measured.Usage[1].Slots[0].Slot {
					for target := range s.bodyRoom {
						versionCounts[target] += 1 / float64(len(s.bodyRoom))
					}
				}
			}
		}
		for set, room := range s.bodyRoom {
			fill := max(versionCounts[set]*float64(tebibyte/SlotCount)/room, versionCounts[set]*2*1000/s.catalogRoom[set])
			if err == nil {
				require.LessOrEqual(t, fill, 1.0, "seed %d, set %d", seed, set)
			} else {
				require.Greater(t, fill, 0.94, "seed %d: %v", seed, err)
			}
		}
		if err == nil {
			acceptedCount++
		}
	}
	require.InDelta(t, seedCount/2, acceptedCount, seedCount/3)
}

func TestDecommissionIsRefusedIfOneSlotFitsNoSet(t *testing.T) {
	m, slotBytes := addPool(t, buildBalancedMap(t, smallPool), productionPool), make([]int64, SlotCount)
	slotBytes[0] = 3 * tebibyte
	measured := measureAtRest(m, slotBytes)
	measured.Space = fillDrives(m, map[PoolID]float64{1: 0.2, 2: 0.2})
	_, err := m.Derive(9).StartDecommission(Drain{Pools: []string{"pool-1"}}, measured, time.Time{})
	require.ErrorContains(t, err, "3.0 TiB of the versions must stay together")
}

func TestRebalancesLeaveEachSetAShareOfTheWritesBesideAHeavySlot(t *testing.T) {
	for seed := range uint64(8) {
		m, slotBytes := addPool(t, buildBalancedMap(t, smallPool), smallPool), generateSlotBytes(seed, 250, 0)
		slotBytes[seed*8000] += 65536 * int64(150+50*seed)
		for range 3 {
			m, _ = rebalanceMap(t, m, measureAtRest(m, slotBytes))
			for set, slots := range newPlanner(m, Measurements{}).groupSlotsByOwner() {
				require.Greater(t, len(slots), SlotCount/5, "seed %d, set %d", seed, set)
			}
		}
	}
}

func TestStopAfterARetryWithAFurtherPoolRestoresEveryShare(t *testing.T) {
	m := buildBalancedMap(t, smallPool, smallPool, smallPool)
	for _, first := range []string{"pool-1", "pool-2"} {
		next := m
		for _, pools := range [][]string{{first}, {"pool-1", "pool-2"}} {
			next = next.Derive(next.Epoch + 1)
			_, err := next.StartDecommission(Drain{Pools: pools}, Measurements{}, time.Time{})
			require.NoError(t, err)
			next.EndRun(false)
		}
		next = next.Derive(next.Epoch + 1)
		require.NoError(t, next.StopDecommission())
		require.True(t, slices.Equal(m.listOwners(), next.listOwners()), first)
	}
}

func TestLargeVersionNeedsNoMoreCatalogSpaceThanASmallOne(t *testing.T) {
	m, slotBytes := addPool(t, buildBalancedMap(t, smallPool), productionPool), slices.Repeat([]int64{1000}, SlotCount)
	slotBytes[0] = tebibyte / 4
	measured := measureAtRest(m, slotBytes)
	measured.Space = fillDrives(m, map[PoolID]float64{1: 0.2, 2: 0.2})
	measured.CatalogSpace, measured.Catalogs = map[SetID]int64{}, map[SetID]CatalogUsage{1: {Bytes: 1000 * SlotCount}}
	targets := m.ListPoolSets(2)
	for _, set := range targets { // Together they have room for the records and half as many again.
		measured.CatalogSpace[set] = 3 * 1000 * SlotCount / int64(len(targets))
	}
	_, err := m.Derive(9).StartDecommission(Drain{Pools: []string{"pool-1"}}, measured, time.Time{})
	require.NoError(t, err)
}
