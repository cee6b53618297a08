package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

func TestPoolRemovedWithoutARecordOfItsMachinesIsNotSafeToPowerOff(t *testing.T) {
	m := &clustermap.Map{
		Pools: []clustermap.Pool{{ID: 3, Name: "pool-3", State: clustermap.PoolActive}},
		Nodes: []clustermap.Node{{ID: 7, Name: "node-1", Address: "node-1:9001", Pool: 3}},
	}
	run := &controlstate.RunRecord{Run: clustermap.Run{Pool: 1}, PoolName: "pool-1"}
	require.Contains(t, describeMachineReuse(m, run), "without a record of its machines")
	run.PoolMachines = []controlstate.Machine{{Name: "node-2", Address: "node-2:9001"}}
	require.Empty(t, describeMachineReuse(m, run))
}
