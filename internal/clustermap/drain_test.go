package clustermap

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrainMovesOnlyItsPoolsAndOnlyToItsTargets(t *testing.T) {
	for _, shape := range []poolShape{smallPool, productionPool} {
		m := buildBalancedMap(t, shape, shape, shape)
		m = addPool(t, addPool(t, m, shape), shape)
		measured := measureAtRest(m, generateSlotBytes(2, 50_000, 1.8))
		for _, targets := range [][]string{{"pool-5"}, {"pool-4", "POOL-5"}, {"pool-3", "pool-4"}, nil} {
			next := m.Derive(m.Epoch + 1)
			plan, err := next.StartDecommission(Drain{Pools: []string{"pool-2", "pool-1", "pool-2"}, Targets: targets}, measured, time.Time{})
			require.NoError(t, err)
			require.Equal(t, []PoolID{1, 2}, next.Run.ListPools())
			targetIDs, _ := m.findUnretiredPools(targets)
			isTarget := func(pool PoolID) bool { return slices.Contains(targetIDs, pool) || targets == nil && pool > 2 }
			for slot, owner := range next.listOwners() {
				if former := m.GetAssignment(Slot(slot)).Owner; m.GetSet(former).Pool > 2 {
					require.Equal(t, former, owner)
				} else {
					require.True(t, isTarget(m.GetSet(owner).Pool), "slot %d goes to set %d with --to %v", slot, owner, targets)
				}
			}
			require.Less(t, getWorstShareError(slices.DeleteFunc(plan.Fill, func(fill PoolFill) bool { return !isTarget(fill.Pool) })), 2.0)

			stopped := next.Derive(next.Epoch + 1)
			require.NoError(t, stopped.StopDecommission("pool-2"))
			require.Empty(t, stopped.ListDrainingPoolNames())
			require.Equal(t, m.listOwners(), stopped.listOwners())
		}
	}
}

func TestDrainIsRefusedWithItsCause(t *testing.T) {
	m := buildBalancedMap(t, smallPool, smallPool, smallPool, smallPool)
	measured := measureAtRest(m, slices.Repeat([]int64{10 * tebibyte / SlotCount}, SlotCount))
	requireRefusal := func(m *Map, drain Drain, expected string) {
		t.Helper()
		_, err := m.Derive(99).StartDecommission(drain, measured, time.Time{})
		require.ErrorContains(t, err, expected)
	}
	both := []string{"pool-1", "pool-2"}
	requireRefusal(m, Drain{}, "name at least one pool")
	requireRefusal(m, Drain{both, []string{"x"}}, `pool "x" does not exist`)
	requireRefusal(m, Drain{both, []string{"POOL-2"}}, "pool-2 cannot be both drained and a target")
	requireRefusal(m, Drain{Pools: append(both, "pool-3", "pool-4")}, "no active pool would remain")
	requireRefusal(m, Drain{both, []string{"pool-3"}}, "pool-1, pool-2 do not fit: they hold 5.0 TiB")

	failed := m.Derive(m.Epoch + 1)
	_, err := failed.StartDecommission(Drain{both, []string{"pool-3"}}, Measurements{}, time.Time{})
	require.NoError(t, err)
	failed.EndRun(false)
	requireRefusal(failed, Drain{Pools: both[:1]}, "retry with `poolstore decommission start pool-1 pool-2`")
	requireRefusal(failed, Drain{both, []string{"pool-4"}}, "has given keys of pool-1 to pool-3, which --to leaves out")
}
