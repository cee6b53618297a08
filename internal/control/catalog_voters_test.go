package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestSetWithItsParityDownSurvivesARestart(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(_ *testing.T, c *nodetest.Cluster) {
		voters := c.ListCatalogVoters()
		c.CrashServers(voters[:2]...)
		time.Sleep(time.Minute)
		c.CrashServers(voters[2])
		c.StartServers(voters[2])
		time.Sleep(5 * time.Second)
		c.PutObjects(5, 100)
		c.RequireObjectsReadable()
		c.RequireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{voters[0].Name, voters[1].Name}})
	})
}

func TestOneCatalogVoterKeepsItsVoteThroughAReboot(t *testing.T) {
	nodetest.RunWithCluster(t, []int{7}, func(t *testing.T, c *nodetest.Cluster) {
		voter := c.ListCatalogVoters()[0]
		c.CrashServers(voter)
		time.Sleep(9 * time.Minute)
		require.Contains(t, c.ListCatalogVoters(), voter)
		c.WaitUntil("the vote moves", func() bool { return !slices.Contains(c.ListCatalogVoters(), voter) })
		c.StartServers(voter)
		requireRebuilt(c, c.ListCatalogVoters()[:2]...)
	})
}

func TestStatusNamesTheRemedyForASetWithoutASpareVoter(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 5}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[:2]...)
		time.Sleep(time.Minute)
		c.CrashServers(c.Servers[2])
		c.StartServers(c.Servers[2])
		time.Sleep(20 * time.Second)
		problem := c.WaitForProblem(control.ProblemSetUnavailable)
		require.Contains(t, problem.Cause, "node-3 cannot vote after a restart")
		require.Contains(t, problem.Remedy, "bring back node-1, node-2; if none can ever return, see")
		require.ErrorContains(t, c.GetGateway().RecoverGroup(1), "--fence node-1,node-2")
		eviction := control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1", "node-2"}}
		require.Contains(t, c.ExecuteCommand(eviction).Message, problem.Remedy)
		require.NoError(t, c.GetGateway().RecoverGroup(1, eviction.Nodes...))
		c.RequireObjectsReadable()
		c.RequireApplied(eviction)
	})
}

func TestRecoveryIsRefusedForAHealthyGroupAndForLostCatalogs(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		require.ErrorContains(t, c.GetGateway().RecoverGroup(0), "nothing to recover")
		require.ErrorContains(t, c.GetGateway().RecoverGroup(1), "nothing to recover")
		c.CrashServers(c.Servers...)
		var original []*drivetest.FS
		for _, s := range c.Servers[:3] {
			original, s.SSD = append(original, s.SSD), drivetest.NewFS()
		}
		c.StartServers(c.Servers...)
		problem := c.WaitForProblem(control.ProblemCatalogLost)
		require.Equal(t, control.DataLost, problem.Data)
		require.Contains(t, problem.Remedy, "--catalog-dir")
		time.Sleep(20 * time.Second)
		require.Len(t, c.GetStatus().Problems, 1)
		require.ErrorContains(t, c.GetGateway().RecoverGroup(1),
			"the catalogs of set 1 are gone")

		c.CrashServers(c.Servers[:3]...)
		for index, s := range c.Servers[:3] {
			s.SSD = original[index]
		}
		c.StartServers(c.Servers[:3]...)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}
