package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func (c *testCluster) listCatalogVoters() (servers []*server) {
	for _, voter := range c.getAgent().GetMap().GetVoters(1) {
		servers = append(servers, c.servers[voter.Node-1])
	}
	return servers
}

func TestSetWithItsParityDownSurvivesARestart(t *testing.T) {
	runWithCluster(t, []int{6}, func(_ *testing.T, c *testCluster) {
		voters := c.listCatalogVoters()
		c.crashServers(voters[:2]...)
		time.Sleep(time.Minute)
		c.crashServers(voters[2])
		c.startServers(voters[2])
		time.Sleep(5 * time.Second)
		c.putObjects(5, 100)
		c.requireObjectsReadable()
		c.requireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{voters[0].name, voters[1].name}})
	})
}

func TestOneCatalogVoterKeepsItsVoteThroughAReboot(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		voter := c.listCatalogVoters()[0]
		c.crashServers(voter)
		time.Sleep(9 * time.Minute)
		require.Contains(t, c.listCatalogVoters(), voter)
		c.waitUntil("the vote moves", func() bool { return !slices.Contains(c.listCatalogVoters(), voter) })
		c.startServers(voter)
		c.requireRebuilt(c.listCatalogVoters()[:2]...)
	})
}

func TestStatusNamesTheRemedyForASetWithoutASpareVoter(t *testing.T) {
	runWithCluster(t, []int{5, 5}, func(t *testing.T, c *testCluster) {
		c.crashServers(c.servers[:2]...)
		time.Sleep(time.Minute)
		c.crashServers(c.servers[2])
		c.startServers(c.servers[2])
		time.Sleep(20 * time.Second)
		problem := c.waitForProblem(control.ProblemSetUnavailable)
		require.Contains(t, problem.Cause, "node-3 cannot vote after a restart")
		require.Contains(t, problem.Remedy, "bring back node-1, node-2; if none can ever return, see")
		require.ErrorContains(t, c.getAgent().ForceRecovery(t.Context(), 1, "operator"), "--fence node-1,node-2")
		eviction := control.Request{Kind: control.KindNodeEvict, Nodes: []string{"node-1", "node-2"}}
		require.Contains(t, c.executeCommand(eviction).Message, problem.Remedy)
		require.NoError(t, c.getAgent().ForceRecovery(t.Context(), 1, "operator", eviction.Nodes...))
		c.requireObjectsReadable()
		c.requireApplied(eviction)
	})
}

func TestRecoveryIsRefusedForAHealthyGroupAndForLostCatalogs(t *testing.T) {
	runWithSSDs(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		require.ErrorContains(t, c.getAgent().ForceRecovery(t.Context(), 0, "operator"), "nothing to recover")
		require.ErrorContains(t, c.getAgent().ForceRecovery(t.Context(), 1, "operator"), "nothing to recover")
		c.crashServers(c.servers...)
		var original []*drivetest.FS
		for _, s := range c.servers[:3] {
			original, s.ssd = append(original, s.ssd), drivetest.NewFS()
		}
		c.startServers(c.servers...)
		problem := c.waitForProblem(control.ProblemCatalogLost)
		require.Equal(t, control.DataLost, problem.Data)
		require.Contains(t, problem.Remedy, "--catalog-dir")
		time.Sleep(20 * time.Second)
		require.Len(t, c.getStatus().Problems, 1)
		require.ErrorContains(t, c.getAgent().ForceRecovery(t.Context(), 1, "operator"),
			"the catalogs of set 1 are gone")

		c.crashServers(c.servers[:3]...)
		for index, s := range c.servers[:3] {
			s.ssd = original[index]
		}
		c.startServers(c.servers[:3]...)
		c.waitUntilHealthy()
		c.requireObjectsReadable()
	})
}
