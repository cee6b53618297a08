package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func cutLink(c *nodetest.Cluster, first, second *nodetest.Server) {
	c.Partition([]string{first.Address}, []string{second.Address})
}

func TestStatusNamesAFailedLinkToALeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second) // the preferred leader takes over
		gateway, leader := c.Servers[5], c.ListCatalogVoters()[0]
		cutLink(c, gateway, leader)
		require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, "/archive/key", nil).Code)
		require.Contains(t, fmt.Sprint(c.WaitForProblem(fault.LinkDown)), leader.Address)
		c.Heal()
		c.WaitUntilHealthy()
	})
}

func TestKnownIssueNodeWithoutItsLinkToTheControlLeaderChangesNoBucket(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		gateway := c.Servers[5]
		cutLink(c, gateway, c.GetLeader())
		time.Sleep(time.Minute)
		var violation error
		if status := gateway.SendS3Request(http.MethodPut, "/another", nil).Code; status != http.StatusOK {
			violation = fmt.Errorf("CreateBucket through %s gets %d", gateway.Name, status)
		}
		knownissue.ExpectFailure(t, "bug-partial-partition-of-the-control-leader.md", violation)
	})
}

func TestKnownIssueSetIsShownAsUnavailableWithoutALinkToTheControlLeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		leaderName := c.GetStatus().Sets[1].Leader
		cutLink(c, c.GetLeader(), c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool { return s.Name == leaderName })])
		time.Sleep(time.Minute)
		var violation error
		if health := c.GetStatus().Health; health == control.Unavailable {
			violation = fmt.Errorf("the cluster is %s, although every set has a leader and a quorum", health)
		}
		knownissue.ExpectFailure(t, "bug-partial-partition-of-the-control-leader.md", violation)
	})
}

func TestRunContinuesAfterItsSourcesLeaderRestartsWithoutALinkToTheControlLeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 5}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(300, 5000)
		c.SetThrottle(5000)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		time.Sleep(20 * time.Second) // The control votes move to the target.
		leader, controlLeader := c.ListCatalogVoters()[0], c.GetLeader()
		c.CrashServers(leader)
		cutLink(c, leader, controlLeader)
		time.Sleep(10 * time.Second)
		c.StartServers(leader)
		getMovedCount := func() int64 {
			time.Sleep(time.Minute)
			status, err := controlLeader.GetAgent().GetStatus(t.Context())
			require.NoError(t, err)
			return status.Run.MovedVersions
		}
		require.Less(t, getMovedCount(), getMovedCount())
	})
}
