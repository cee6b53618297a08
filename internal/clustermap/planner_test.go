package clustermap

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const tebibyte = int64(1) << 40

type poolShape struct {
	nodeCount, driveCount, setSize, parity int
	driveBytes                             int64
}

// buildPoolSpec puts every node on its own host and every drive on its own filesystem.
func buildPoolSpec(number int, shape poolShape) PoolSpec {
	spec := PoolSpec{SetSize: shape.setSize, Parity: shape.parity}
	for nodeIndex := range shape.nodeCount {
		node := NodeSpec{Name: fmt.Sprintf("p%d-n%d", number, nodeIndex)}
		node.Address = node.Name + ":9001"
		for driveIndex := range shape.driveCount {
			path := fmt.Sprintf("/d%d", driveIndex)
			node.Drives = append(node.Drives, DriveSpec{UUID: node.Name + path, Path: path,
				TotalBytes: shape.driveBytes, FilesystemID: uint64(driveIndex)})
		}
		spec.Nodes = append(spec.Nodes, node)
	}
	return spec
}

func addPool(t *testing.T, m *Map, shape poolShape) *Map {
	next := m.Derive(m.Epoch + 1)
	_, err := next.AddPool(buildPoolSpec(int(m.LastIDs.Pool)+1, shape))
	require.NoError(t, err)
	return next
}

// buildBalancedMap returns a cluster whose slots are divided by capacity.
func buildBalancedMap(t *testing.T, shapes ...poolShape) *Map {
	m, err := New("test", 1, buildPoolSpec(1, shapes[0]))
	require.NoError(t, err)
	for _, shape := range shapes[1:] {
		m = addPool(t, m, shape)
	}
	m, _ = rebalanceMap(t, m, Measurements{})
	return m
}

func rebalanceMap(t *testing.T, m *Map, measured Measurements) (*Map, Plan) {
	next := m.Derive(m.Epoch + 1)
	plan, err := next.StartRebalance(measured, time.Time{})
	require.NoError(t, err)
	next.EndRun(true)
	return next, plan
}

func decommissionPool(t *testing.T, m *Map, pool string, measured Measurements) (*Map, Plan) {
	next := m.Derive(m.Epoch + 1)
	plan, err := next.StartDecommission(Drain{Pools: []string{pool}}, measured, time.Time{})
	require.NoError(t, err)
	for _, assignment := range next.Assignments {
		require.NotEqual(t, pool, next.GetSetPool(assignment.Owner).Name)
	}
	return next, plan
}

// generateSlotBytes hashes objectCount objects with log-normal sizes to slots.
func generateSlotBytes(seed uint64, objectCount int, sigma float64) []int64 {
	random, slotBytes := rand.New(rand.NewPCG(seed, 0)), make([]int64, SlotCount)
	for range objectCount {
		slotBytes[random.IntN(SlotCount)] += int64(65536 * math.Exp(sigma*random.NormFloat64()))
	}
	return slotBytes
}

// measureAtRest puts every slot's bytes on its owner.
func measureAtRest(m *Map, slotBytes []int64) Measurements {
	measured := Measurements{Usage: map[SetID]SetUsage{}}
	for slot, owner := range m.listOwners() {
		if usage := measured.Usage[owner]; slotBytes[slot] > 0 {
			usage.Slots = append(usage.Slots, SlotCounts{Slot(slot), VersionCounts{Versions: 1, Bytes: slotBytes[slot]}})
			measured.Usage[owner] = usage
		}
	}
	return measured
}

// getWorstShareError returns the largest difference between a pool's share of data and of capacity, in points.
func getWorstShareError(fills []PoolFill) (points float64) {
	var capacityBytes, usedBytes float64
	for _, fill := range fills {
		capacityBytes, usedBytes = capacityBytes+float64(fill.CapacityBytes), usedBytes+float64(fill.AfterBytes)
	}
	for _, fill := range fills {
		points = max(points, 100*math.Abs(float64(fill.AfterBytes)/usedBytes-float64(fill.CapacityBytes)/capacityBytes))
	}
	return points
}

var (
	smallPool      = poolShape{6, 1, 6, 2, tebibyte}
	productionPool = poolShape{16, 4, 16, 4, tebibyte}
	widePool       = poolShape{200, 1, 8, 2, tebibyte}
	clusterShapes  = map[string][]poolShape{
		"two small pools":        {smallPool, smallPool},
		"three small pools":      {smallPool, smallPool, smallPool},
		"production":             {productionPool, productionPool, productionPool, productionPool, productionPool},
		"1000 nodes":             {widePool, widePool, widePool, widePool, widePool},
		"mixed codes and drives": {smallPool, {8, 2, 8, 2, 3 * tebibyte}, {16, 1, 16, 4, 2 * tebibyte}},
	}
)

func TestRunsEndWithinOnePointOfCapacityShares(t *testing.T) {
	hotKeys := generateSlotBytes(3, 100_000, 0)
	for rank := range 50 {
		hotKeys[rank*1291%SlotCount] += 65536 * 900 / int64(rank+1)
	}
	datasets := map[string][]int64{"uniform": generateSlotBytes(1, 300_000, 0),
		"archive": generateSlotBytes(2, 50_000, 1.8), "hot keys": hotKeys, "sparse": generateSlotBytes(4, 2000, 0)}
	for shapeName, shapes := range clusterShapes {
		for dataName, slotBytes := range datasets {
			t.Run(shapeName+"/"+dataName, func(t *testing.T) {
				m := addPool(t, buildBalancedMap(t, shapes[:len(shapes)-1]...), shapes[len(shapes)-1])
				next, plan := rebalanceMap(t, m, measureAtRest(m, slotBytes))
				require.Less(t, getWorstShareError(plan.Fill), 1.0)
				drained, drainPlan := decommissionPool(t, next, "pool-1", measureAtRest(next, slotBytes))
				require.Less(t, getWorstShareError(drainPlan.Fill[1:]), 1.0)
				require.Equal(t, drainPlan.Fill[0].BeforeBytes, drainPlan.SumFlows().GetStoredBytes(),
					"only the draining pool's data moves")
				overhead := float64(plan.SumFlows().GetStoredBytes()) / float64(plan.Fill[len(shapes)-1].AfterBytes)
				if dataName == "uniform" {
					require.Less(t, overhead, 1.01, "a rebalance moves data to the new pool only")
					require.Less(t, len(drained.Assignments), 6*len(m.Sets))
				}
				t.Logf("error %.2f and %.2f points, moved %.3f of the minimum, %d ranges",
					getWorstShareError(plan.Fill), getWorstShareError(drainPlan.Fill[1:]), overhead, len(drained.Assignments))
			})
		}
	}
}

func TestSecondRebalanceMovesNothing(t *testing.T) {
	for name, shapes := range clusterShapes {
		slotBytes := generateSlotBytes(1, 300_000, 1)
		m := addPool(t, buildBalancedMap(t, shapes[:len(shapes)-1]...), shapes[len(shapes)-1])
		m, _ = rebalanceMap(t, m, measureAtRest(m, slotBytes))
		next, _ := rebalanceMap(t, m, measureAtRest(m, slotBytes))
		require.Equal(t, m.Assignments, next.Assignments, name)
	}
}

func TestCutsAreAligned(t *testing.T) {
	m := addPool(t, buildBalancedMap(t, smallPool, smallPool), smallPool)
	m, _ = rebalanceMap(t, m, measureAtRest(m, generateSlotBytes(1, 300_000, 0)))
	for _, assignment := range m.Assignments {
		require.Zero(t, assignment.Slots.First%256)
	}
}

// countDividedGroups returns the slot groups in which the slots of pool-1 go to several sets.
func countDividedGroups(before, after *Map) (count int) {
	oldOwners, newOwners := before.listOwners(), after.listOwners()
	slotCounts := map[SetID]int{}
	for _, owner := range oldOwners {
		slotCounts[owner]++
	}
	for slot := 1; slot < SlotCount; slot++ {
		source := oldOwners[slot]
		isInGroup := source == oldOwners[slot-1] && slot%ChooseSlotGroupWidth(slotCounts[source]) != 0
		if isInGroup && before.GetSetPool(source).Name == "pool-1" && newOwners[slot] != newOwners[slot-1] {
			count++
		}
	}
	return count
}

func TestDecommissionCutsBetweenSlotGroups(t *testing.T) {
	shape := poolShape{16, 1, 16, 4, tebibyte}
	for _, shapes := range [][]poolShape{{shape, shape, shape}, {shape, shape, shape, shape, shape}, clusterShapes["production"]} {
		m := buildBalancedMap(t, shapes...)
		for seed := range uint64(3) {
			drained, plan := decommissionPool(t, m, "pool-1", measureAtRest(m, generateSlotBytes(seed, 300_000, 1.8)))
			require.Zero(t, countDividedGroups(m, drained), "%d sets, seed %d", len(m.Sets), seed)
			require.Less(t, getWorstShareError(plan.Fill[1:]), 1.0)
		}
	}
}

func TestDecommissionCutsExactlyIfATargetWillBeNearlyFull(t *testing.T) {
	m, slotBytes := buildBalancedMap(t, smallPool, smallPool, smallPool), make([]int64, SlotCount)
	for slot := range slotBytes {
		slotBytes[slot] = 6 * tebibyte / SlotCount
	}
	measured := measureAtRest(m, slotBytes)
	measured.Space = fillDrives(m, map[PoolID]float64{1: 0.5, 2: 0.27, 3: 0.27})
	drained, _ := decommissionPool(t, m, "pool-1", measured)
	require.Equal(t, 1, countDividedGroups(m, drained))
}

func TestOneHugeObjectDoesNotSkewNewWrites(t *testing.T) {
	for _, hugeSlot := range []int{0, 40000} {
		m, slotBytes := addPool(t, buildBalancedMap(t, smallPool), smallPool), make([]int64, SlotCount)
		slotBytes[hugeSlot] = 100 << 30
		m, _ = rebalanceMap(t, m, measureAtRest(m, slotBytes))
		slotCounts := map[SetID]int{}
		for _, owner := range m.listOwners() {
			slotCounts[owner]++
		}
		require.InDelta(t, SlotCount/2, slotCounts[2], SlotCount/25)
	}
}

func TestRestartedDecommissionSendsSlotsWhereTheirDataIs(t *testing.T) {
	m, slotBytes := buildBalancedMap(t, productionPool, productionPool, productionPool), generateSlotBytes(1, 300_000,
		0)
	draining, first := decommissionPool(t, m, "pool-2", measureAtRest(m, slotBytes))
	measured := measureAtRest(draining, slotBytes) // the walk has moved everything
	stopped := draining.Derive(draining.Epoch + 1)
	require.NoError(t, stopped.StopDecommission("POOL-2"))
	require.Equal(t, m.listOwners(), stopped.listOwners())
	for source, lost := range draining.ListLostSlots(stopped) {
		usage := measured.Usage[source]
		for _, assignment := range lost {
			require.Equal(t, stopped.Epoch, assignment.Epoch)
			usage.Sealed = append(usage.Sealed, assignment.Slots)
		}
		measured.Usage[source] = usage
	}
	_, second := decommissionPool(t, stopped, "pool-2", measured)
	require.Less(t, second.SumFlows().Bytes, first.SumFlows().Bytes/20)
}

func fillDrives(m *Map, freeFractions map[PoolID]float64) map[DriveID]DriveSpace {
	space := map[DriveID]DriveSpace{}
	for _, drive := range m.Drives {
		space[drive.ID] = DriveSpace{TotalBytes: drive.TotalBytes,
			AvailableBytes: int64(float64(drive.TotalBytes) * freeFractions[m.GetSet(drive.Set).Pool])}
	}
	return space
}

func TestDecommissionNeedsRoomUnlessItFreesTheSameFilesystem(t *testing.T) {
	m, slotBytes := addPool(t, buildBalancedMap(t, smallPool), smallPool), make([]int64, SlotCount)
	for slot := range slotBytes {
		slotBytes[slot] = tebibyte / 2 / SlotCount
	}
	measured := measureAtRest(m, slotBytes)
	measured.Space = fillDrives(m, map[PoolID]float64{1: 0.1, 2: 0.1})
	_, err := m.Derive(9).StartDecommission(Drain{Pools: []string{"pool-1"}}, measured, time.Time{})
	require.ErrorContains(t, err, "it holds 512 GiB, which needs 538 GiB of free space with a 5% margin, and the "+
		"other pools have 410 GiB")

	for index := range m.Nodes {
		m.Nodes[index].Address = fmt.Sprintf("127.0.0.%d:9001", index+1)
	}
	require.InEpsilon(t, tebibyte/3, m.ComputeSetSpace(measured.Space)[1].CapacityBytes, 1e-6,
		"12 drives share 1 TiB, and 4 of them hold the set's data")
	decommissionPool(t, m, "pool-1", measured)
}

func TestFullSetsHandOffUntilTheClusterIsFull(t *testing.T) {
	m := buildBalancedMap(t, smallPool, smallPool)
	for _, test := range []struct {
		free1, free2 float64
		expected     []SetID
	}{{0.06, 0.9, nil}, {0.04, 0.12, []SetID{1}}, {0.04, 0.05, nil}, {0.04, 0.005, []SetID{2}}, {0.001, 0.002, nil}} {
		measured := Measurements{Space: fillDrives(m, map[PoolID]float64{1: test.free1, 2: test.free2})}
		require.Equal(t, test.expected != nil, m.MayChangeDiversions(measured), test)
		require.Equal(t, test.expected, m.Derive(9).DivertFullSets(measured), test)
	}
}

func TestRebalanceWithoutWritesIsNotExtendedBeyondItsPlan(t *testing.T) {
	shape := poolShape{3, 1, 3, 1, tebibyte}
	before := addPool(t, buildBalancedMap(t, shape, shape), shape)
	for seed := range uint64(30) {
		slotBytes := generateSlotBytes(seed, 100, 0)
		for slot, largeBytes := range generateSlotBytes(seed+100, 10, 0) { // each is a tenth of the data
			slotBytes[slot] += 256 * largeBytes
		}
		m := before.Derive(before.Epoch + 1)
		_, err := m.StartRebalance(measureAtRest(before, slotBytes), time.Time{})
		require.NoError(t, err)
		require.False(t, m.Derive(m.Epoch+1).CorrectRebalance(measureAtRest(m, slotBytes)), "seed %d", seed)
	}
}
