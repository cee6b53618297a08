package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// listFirstNodeRefusals checks the first node of one set of 2+1, whose drives are in driveStates.
func listFirstNodeRefusals(t *testing.T, driveStates ...control.Health) []string {
	m := &clustermap.Map{
		Pools: []clustermap.Pool{{ID: 1, Name: "pool-1", State: clustermap.PoolActive, DataShards: 2, ParityShards: 1}},
	}
	status := control.ClusterStatus{Sets: []control.SetStatus{{ID: 1, State: control.Degraded, VotersUp: 3, VoterCount: 3}}}
	for index, state := range driveStates {
		member := clustermap.Member{Node: clustermap.NodeID(index + 1), Drive: clustermap.DriveID(index + 1)}
		m.Nodes = append(m.Nodes, clustermap.Node{ID: member.Node, Pool: 1})
		m.ControlVoters = append(m.ControlVoters, member)
		status.Drives = append(status.Drives, control.DriveStatus{ID: member.Drive, State: state})
	}
	m.Sets = []clustermap.Set{{ID: 1, Pool: 1, Members: m.ControlVoters}}
	return NewHandler(Config{}).listStopRefusals(t.Context(), m, status, control.Evidence{}, map[clustermap.NodeID]bool{1: true})
}

func TestNodeCheckDistinguishesUnknownDrivesFromMissingOnes(t *testing.T) {
	require.Equal(t, []string{
		"set 1 of pool-1 has not confirmed that its drives hold all their shards and votes; try again in a few seconds",
		"the state of the other control voters' drives is unknown; try again in a few seconds",
	}, listFirstNodeRefusals(t, control.HealthUnknown, control.HealthUnknown, control.HealthUnknown))

	reasons := listFirstNodeRefusals(t, control.HealthUp, control.HealthUnknown, control.HealthDown)
	require.Len(t, reasons, 2)
	require.Contains(t, reasons[0], "set 1 of pool-1 would lose access to its data: 1 working drives")
	require.Contains(t, reasons[1], "the control group would lose quorum: 1 of its 3 voters would remain")
}
