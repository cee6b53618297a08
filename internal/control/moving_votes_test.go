package control_test

import (
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// blockControlReplicas keeps servers from taking a control vote, until their drives' fault hooks are cleared.
func blockControlReplicas(servers ...*nodetest.Server) {
	for _, s := range servers {
		s.Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
			if strings.HasPrefix(name, "control/voter/") {
				return syscall.ENOSPC
			}
			return nil
		})
	}
}

func TestNodeCheckRefusesAControlVoterWhoseSuccessorsDoNotVoteYet(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		checkNodes := func() string {
			response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"check-nodes", []byte(`{"nodes":["node-1","node-2"]}`))
			require.Equal(t, http.StatusOK, response.Code, response.Body)
			return response.Body.String()
		}
		blockControlReplicas(c.AddServers(3)...)
		c.ExecuteCommand(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 3}})
		require.Len(t, c.GetAgent().GetMap().ControlVoters, 5, "the assigned voters keep a quorum without two")
		c.WaitUntil("the drives are checked", func() bool { return !strings.Contains(checkNodes(), "is unknown") })
		require.Contains(t, checkNodes(), "control group")
		for _, s := range c.Servers[3:] {
			s.Drives[0].SetFaultHook(nil)
		}
		c.WaitUntilVotesAreSpread()
		c.RequireApplied(startDecommission)
		c.RequireRunCompletes()
		require.NotContains(t, checkNodes(), "control group")
	})
}

// A node of the target dies before it has a vote. The group must survive two lost drives once the old pool is safe to power off, and before.
func TestRetiredPoolKeepsAControlVoteUntilItsSuccessorVotes(t *testing.T) {
	for name, successorVotesFirst := range map[string]bool{"before the successor votes": false, "afterwards": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{5, 5}, func(t *testing.T, c *nodetest.Cluster) {
				target := c.Servers[5:]
				blockControlReplicas(target[4])
				c.RequireApplied(startDecommission)
				c.CrashServers(target[4])
				run := c.RequireRunCompletes()
				require.False(t, run.SafeToPowerOff)
				require.Contains(t, run.Message, "no other node has taken its control vote")
				require.Contains(t, c.ExecuteCommand(control.Request{Kind: control.KindPoolRemove, Name: "pool-1"}).Message, "still holds a control vote")
				returning := c.Servers
				if successorVotesFirst {
					target[4].Drives[0].SetFaultHook(nil)
					c.StartServers(target[4])
					c.WaitUntil("the pool is safe to power off", func() bool { return c.GetStatus().Run.SafeToPowerOff })
					returning = target
				}
				c.CrashServers(c.Servers...)
				for _, emptied := range target[:2] {
					emptied.Drives[0] = drivetest.NewFS()
				}
				c.StartServers(returning...)
				time.Sleep(time.Minute)
				require.NoError(t, target[2].GetAgent().Sync(t.Context()))
			})
		})
	}
}

func TestRetiredPoolThatIsPoweredOffAnywayLosesItsControlVote(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 5}, func(t *testing.T, c *nodetest.Cluster) {
		blockControlReplicas(c.Servers[9])
		c.RequireApplied(startDecommission)
		c.CrashServers(c.Servers[9])
		c.RequireRunCompletes()
		c.CrashServers(c.Servers[:5]...)
		c.WaitUntil("the vote is given up", func() bool { return c.GetStatus().Run.SafeToPowerOff })
		require.Len(t, c.ListControlVoters(), 4)
		c.RequireObjectsReadable()
	})
}

func TestStatusNamesTheNodeThatTheControlGroupLacks(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 5}, func(t *testing.T, c *nodetest.Cluster) {
		absent := c.Servers[9]
		blockControlReplicas(absent)
		c.RequireApplied(startDecommission)
		c.CrashServers(absent)
		c.RequireRunCompletes()
		problem := c.WaitForProblem(control.ProblemControlAtRisk)
		require.Equal(t, []string{absent.Name}, problem.Nodes)
		require.Contains(t, problem.Cause, "4 of 5 voters")
		absent.Drives[0].SetFaultHook(nil)
		c.StartServers(absent)
		c.WaitUntilHealthy()
	})
}

func TestOverrideContinuesFromTheFormerControlVoters(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 5}, func(t *testing.T, c *nodetest.Cluster) {
		blockControlReplicas(c.Servers[5:]...)
		c.RequireApplied(startDecommission)
		time.Sleep(time.Second)
		c.CrashServers(c.Servers[:3]...)
		time.Sleep(10 * time.Second)
		for _, s := range c.Servers[5:] {
			s.Drives[0].SetFaultHook(nil)
		}
		time.Sleep(time.Minute)
		require.ErrorContains(t, c.GetGateway().RecoverGroup(0), "--fence")
		require.NoError(t, c.GetGateway().RecoverGroup(0, "node-1", "node-2", "node-3"))
		require.NoError(t, c.GetAgent().Sync(t.Context()))
	})
}
