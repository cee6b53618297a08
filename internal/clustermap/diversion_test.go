package clustermap

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// groupSlots is the model's unit of storage. Writes are even within it, which keeps the model quick.
const groupSlots = 16

// fillModel stores bytes by set and slot group, and plays the clients, the walk and the control leader.
type fillModel struct {
	*Map
	t                        *testing.T
	stored                   map[SetID][]int64
	catalogSpace             map[SetID]int64
	movedBytes, writtenBytes int64
}

func (f *fillModel) getStoredBytes(set SetID) (sum int64) {
	for _, byteCount := range f.stored[set] {
		sum += byteCount
	}
	return sum
}

func (f *fillModel) measure() Measurements {
	measured := Measurements{Usage: map[SetID]SetUsage{}, Space: map[DriveID]DriveSpace{}, CatalogSpace: f.catalogSpace}
	for _, set := range f.ListLiveSets() {
		if f.stored[set] == nil {
			f.stored[set] = make([]int64, SlotCount/groupSlots)
		}
		var usage SetUsage
		for group, byteCount := range f.stored[set] {
			if byteCount > 0 {
				usage.Slots = append(usage.Slots, SlotCounts{Slot(group * groupSlots), VersionCounts{Bytes: byteCount}})
			}
			if byteCount > 0 && f.getOwner(group) != set {
				usage.Sealed = append(usage.Sealed, SlotRange{Slot(group * groupSlots), Slot((group+1)*groupSlots - 1)})
			}
		}
		measured.Usage[set] = usage
		availableBytes := tebibyte - f.getStoredBytes(set)/int64(f.GetSetPool(set).DataShards)
		require.GreaterOrEqual(f.t, availableBytes, int64(0), "set %d overflows although another has room", set)
		for _, member := range f.GetSet(set).Members {
			measured.Space[member.Drive] = DriveSpace{TotalBytes: tebibyte, AvailableBytes: availableBytes}
		}
	}
	return measured
}

func (f *fillModel) getOwner(group int) SetID { return f.GetAssignment(Slot(group * groupSlots)).Owner }

// writeBytes adds byteCount to each group, and lets the leader react.
func (f *fillModel) writeBytes(byteCount int64) {
	f.measure()
	for group := range SlotCount / groupSlots {
		f.stored[f.getOwner(group)][group] += byteCount
		f.writtenBytes += byteCount
	}
	if measured := f.measure(); f.MayChangeDiversions(measured) {
		if f.Map = f.Derive(f.Epoch + 1); len(f.DivertFullSets(measured)) == 0 {
			f.ReturnDivertedSlots(measured)
		}
	}
}

// walkSources moves up to groupCount groups from each source to owners with room, and reports whether any was left.
func (f *fillModel) walkSources(groupCount int) (hasWork bool) {
	availableBytes := map[SetID]int64{}
	for set, space := range f.ComputeSetSpace(f.measure().Space) {
		availableBytes[set] = space.AvailableBytes - space.CapacityBytes/200 // the clients' share of the last room
	}
	for _, source := range f.ListLiveSets() {
		kept, remaining := f.ListDivertedSlots(source), groupCount
		for group, byteCount := range f.stored[source] {
			owner, isKept := f.getOwner(group), func(slots SlotRange) bool {
				return slots.Contains(Slot(group * groupSlots))
			}
			if byteCount == 0 || owner == source || slices.ContainsFunc(kept, isKept) {
				continue
			}
			if hasWork = true; remaining > 0 && byteCount <= availableBytes[owner] {
				f.stored[source][group], f.stored[owner][group] = 0, f.stored[owner][group]+byteCount
				availableBytes[owner], f.movedBytes, remaining = availableBytes[owner]-byteCount, f.movedBytes+byteCount, remaining-1
			}
		}
	}
	return hasWork
}

func (f *fillModel) requireRunEnds(plan Plan, writeBytes int64) {
	f.movedBytes, f.writtenBytes = 0, 0
	for round := 0; f.walkSources(64); round++ {
		require.Less(f.t, round, 200, "the run does not end")
		f.writeBytes(writeBytes)
	}
	f.t.Logf("%s: moved %.3f times the plan; %d ranges, %d diversions", f.Run.Kind,
		float64(f.movedBytes)/float64(plan.SumFlows().Bytes), len(f.Assignments), len(f.Diversions))
	require.LessOrEqual(f.t, f.movedBytes, plan.SumFlows().Bytes+f.writtenBytes)
	f.EndRun(true)
}

func TestFullPoolsOfManySetsAreRebalancedAndRetired(t *testing.T) {
	for seed := range uint64(4) {
		random, shape := rand.New(rand.NewPCG(seed, 0)), poolShape{6, 3, 6, 2, tebibyte}
		poolCount := 1 + int(seed)
		f := &fillModel{Map: buildBalancedMap(t, slices.Repeat([]poolShape{shape}, poolCount)...), t: t,
			stored: map[SetID][]int64{}}
		groupBytes := int64(poolCount) * 3 * 4 * tebibyte / (SlotCount / groupSlots) // fills every set
		f.writeBytes(groupBytes * int64(955+random.IntN(20)) / 1000)
		f.Map = addPool(t, f.Map, poolShape{6, 7, 6, 2, tebibyte})
		for range 1 + random.IntN(20) {
			f.writeBytes(groupBytes / 1000)
		}
		require.NotEmpty(t, f.Diversions)

		f.Map = f.Derive(f.Epoch + 1)
		plan, err := f.StartRebalance(f.measure(), time.Time{})
		require.NoError(t, err)
		newPool := plan.Fill[poolCount]
		require.Less(t, float64(plan.SumFlows().Bytes), 1.1*float64(newPool.AfterBytes),
			"the plan moves little more than the new pool's share")
		f.requireRunEnds(plan, groupBytes/1000)
		require.Empty(t, f.Diversions)

		f.Map = f.Derive(f.Epoch + 1)
		plan, err = f.StartDecommission(Drain{Pools: []string{"pool-1"}}, f.measure(), time.Time{})
		require.NoError(t, err)
		f.requireRunEnds(plan, groupBytes/1000)
	}
}

// startModelRebalance fills sets 1 to 3 by half, adds set 4, and moves a first part of its share.
func startModelRebalance(t *testing.T) (*fillModel, Plan) {
	shape := poolShape{6, 1, 6, 2, tebibyte}
	f := &fillModel{Map: buildBalancedMap(t, shape, shape, shape), t: t, stored: map[SetID][]int64{}}
	f.writeBytes(6 * tebibyte / (SlotCount / groupSlots))
	f.Map = addPool(t, f.Map, shape)
	plan, err := f.StartRebalance(f.measure(), time.Time{})
	require.NoError(t, err)
	f.walkSources(16)
	return f, plan
}

// setFullCatalogs makes the catalogs of only these sets full, lets the leader react, and walks to the end.
func (f *fillModel) setFullCatalogs(sets ...SetID) {
	f.catalogSpace = map[SetID]int64{}
	for _, set := range sets {
		f.catalogSpace[set] = 0
	}
	f.writeBytes(0)
	f.walkSources(SlotCount)
}

func TestRebalanceMovesNothingTwiceIfItsTargetIsTemporarilyFull(t *testing.T) {
	for name, whileTargetIsFull := range map[string]func(*fillModel){
		"no other change": func(*fillModel) {},
		"a temporary owner is also full": func(f *fillModel) {
			f.setFullCatalogs(4, 1)
			f.setFullCatalogs(4)
		},
		"a temporary owner diverts to the target": func(f *fillModel) { f.setFullCatalogs(1) },
	} {
		t.Run(name, func(t *testing.T) {
			f, plan := startModelRebalance(t)
			plannedOwners := f.listOwners()
			f.setFullCatalogs(4)
			require.NotContains(t, f.listOwners(), SetID(4))
			whileTargetIsFull(f)
			f.setFullCatalogs()
			require.InDelta(t, 1, float64(f.movedBytes)/float64(plan.SumFlows().Bytes), 1e-9)
			require.Empty(t, f.Diversions)
			require.True(t, slices.Equal(plannedOwners, f.listOwners()), "the owners differ from the plan")
		})
	}
}
