package control_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// addPoolAndCrash adds a 4+2 pool, whose server with the given index crashes before it learns of the pool.
func addPoolAndCrash(c *nodetest.Cluster, index int) *nodetest.Server {
	leader, victim, outcome := c.GetLeader(), c.AddServers(6)[index], make(chan error, 1)
	slow := c.Servers[leader.GetAgent().GetNodeID()%3]
	time.Sleep(2 * time.Second)
	c.Pause(slow.Address)
	go func() {
		_, err := leader.GetAgent().Execute(c.T.Context(), control.Request{ID: "addition", Kind: control.KindPoolAdd,
			Pool: control.PoolRequest{Nodes: nodetest.ListAddresses(c.Servers[3:]), Parity: 2}})
		outcome <- err
	}()
	c.WaitUntil("the map is pending", func() bool {
		operations, _ := leader.GetAgent().ListOperations(c.T.Context(), "addition")
		return len(operations) > 0
	})
	c.CrashServers(victim)
	c.Resume(slow.Address)
	require.NoError(c.T, <-outcome)
	require.Len(c.T, leader.GetAgent().GetMap().Pools, 2)
	time.Sleep(time.Minute)
	return victim
}

func TestSetThatNeverFormedTakesAReplacement(t *testing.T) {
	t.Parallel()
	for index := range 6 {
		for _, isNodeLost := range []bool{true, false} {
			t.Run(fmt.Sprintf("member=%d,isNodeLost=%t", index, isNodeLost), func(t *testing.T) {
				t.Parallel()
				nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
					if victim := addPoolAndCrash(c, index); isNodeLost {
						operation := c.ExecuteCommand(control.Request{Kind: control.KindNodeReplace, Name: victim.Name,
							Replacement: c.AddServers(1)[0].Name})
						require.Equal(t, control.OperationApplied, operation.State, operation.Message)
					} else {
						victim.Drives[0] = drivetest.NewFS()
						c.StartServers(victim)
					}
					c.WaitUntilHealthy()
					require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "later"}))
				})
			})
		}
	}
}
