package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func listDownNodes(status control.ClusterStatus) (names []string) {
	for _, node := range status.Nodes {
		if node.State != control.HealthUp {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestLeaderThatStallsDuringAPollCallsNoOtherNodeDown(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 6}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		leader := c.GetLeader()
		c.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
		time.AfterFunc(25*time.Millisecond, func() { c.Pause(leader.Address) }) // It has confirmed its leadership by then.
		time.AfterFunc(2*time.Second, func() { c.Resume(leader.Address) })
		status, err := leader.GetAgent().GetStatus(t.Context())
		require.NoError(t, err)
		require.Subset(t, []string{leader.Name}, listDownNodes(status))
	})
}
