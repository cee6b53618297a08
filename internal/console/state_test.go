package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
)

func TestAdviceIsNoProblemOfANode(t *testing.T) {
	advice := fault.Report{Kind: fault.StagingAdvised, Cause: "slow drives", IsAdvice: true}
	failure := fault.Report{Kind: fault.DriveFull, Cause: "no space"}
	described := describeStatus(control.ClusterStatus{
		Pools: []control.PoolStatus{{Name: "pool-1"}},
		Nodes: []control.NodeStatus{
			{Name: "node-1", Pool: "pool-1", Faults: []fault.Report{advice}},
			{Name: "node-2", Pool: "pool-1", Faults: []fault.Report{advice, failure}},
		},
	})
	nodes := described.NodeGroups[0].Nodes
	require.Empty(t, nodes[0].Problem)
	require.Equal(t, failure.Cause, nodes[1].Problem)
}
