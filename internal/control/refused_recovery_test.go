package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestRefusedControlRecoveryHasNoLaterEffect(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		revision := c.GetAgent().GetSettings().Revision
		for _, s := range c.Servers {
			isolateServer(c, s)
		}
		time.Sleep(10 * time.Second)
		for _, s := range c.Servers { // any of them may lead afterwards
			require.ErrorContains(t, s.RecoverGroup(0), "nothing was changed")
		}
		c.Heal()
		c.WaitUntilHealthy()
		require.Equal(t, revision, c.GetLeader().GetAgent().GetSettings().Revision)
	})
}

// The map that the survivor has acknowledged may have been activated by the voters that are fenced.
func TestControlRecoveryAccountsForAnUndecidedMap(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		leader := c.GetLeader()
		others := slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return s == leader })
		voters := listVoterNames(c)
		index := slices.IndexFunc(others, func(s *nodetest.Server) bool { return slices.Contains(voters, s.Name) })
		survivor := others[index]
		others = slices.Delete(others, index, index+1)
		c.CrashServers(others[0])
		c.AddServers(3)
		before, agent := leader.GetAgent().GetMap().LastIDs, leader.GetAgent()
		addition := control.Request{ID: "addition", Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 3}}
		go func() { _, _ = agent.Execute(t.Context(), addition) }() // its node crashes
		c.WaitUntil("the map is pending", func() bool {
			operations, _ := survivor.GetAgent().ListOperations(t.Context(), addition.ID)
			return len(operations) > 0
		})
		time.Sleep(time.Second)
		var fenced []string
		for _, s := range append(others, leader) {
			c.CrashServers(s)
			fenced = append(fenced, s.Name)
		}
		c.RecoverWithoutMajority(survivor, 0, fenced...)

		after := survivor.GetAgent().GetMap().LastIDs
		assert.Greater(t, after.Node, before.Node)
		assert.Greater(t, after.Set, before.Set)
		assert.Greater(t, after.Drive, before.Drive)
		assert.Greater(t, after.Run, before.Run)
		_, err := survivor.GetAgent().Execute(t.Context(), addition)
		assert.ErrorIs(t, err, control.ErrOutcomeUnknown)
	})
}
