package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// evictThirdNode leaves two members, and checks that the control group survives their restarts.
func evictThirdNode(c *nodetest.Cluster) {
	c.WaitUntilHealthy()
	c.CrashServers(c.Servers[2])
	time.Sleep(time.Minute)
	c.RequireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-3"}})
	time.Sleep(time.Minute)
	for _, restarted := range [][]*nodetest.Server{c.Servers[:1], c.Servers[1:2], c.Servers[:2]} {
		c.CrashServers(restarted...)
		c.StartServers(restarted...)
		c.GetStatus()
		time.Sleep(10 * time.Second)
	}
}

func TestEitherOfTwoRemainingNodesCanRecoverTheControlGroup(t *testing.T) {
	for index := range 2 {
		nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			evictThirdNode(c)
			failed, survivor := c.Servers[index], c.Servers[1-index]
			c.CrashServers(failed)
			if survivor.GetAgent().Sync(t.Context()) != nil {
				c.RecoverWithoutMajority(survivor, 0, failed.Name)
			}
			require.Equal(t, survivor.Name, c.GetStatus().ControlLeader)
		})
	}
}

func TestReplacementOfAnEvictedNodeRestoresThreeControlVoters(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		evictThirdNode(c)
		c.AddServers(1)
		c.RequireApplied(control.Request{Kind: control.KindNodeReplace, Name: "node-3"})
		time.Sleep(10 * time.Second)
		c.WaitUntilHealthy()
		require.Len(t, c.GetAgent().GetMap().ControlVoters, 3)
	})
}
