package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// runWithoutLinksToNonVoters runs test on a 5+1 set whose leader has begun its term without those links.
func runWithoutLinksToNonVoters(t *testing.T, test func(*testing.T, *nodetest.Cluster)) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.AddServers(6)
		c.RequireApplied(control.Request{
			Kind: control.KindClusterInit, Pool: control.PoolRequest{NodeCount: 6, Parity: 1},
			Key: clustermap.AccessKey{ID: nodetest.AccessKey, Secret: nodetest.SecretKey},
		})
		voters := c.ListCatalogVoters()
		require.Len(t, voters, 4)
		leader, gateway := voters[0], voters[1]
		requireS3Success(t, gateway, http.MethodPut, "/data", "")
		c.WaitUntilHealthy()
		c.CrashServers(leader)
		for _, nonVoter := range listServersExcept(c, voters...) {
			cutLink(c, leader, nonVoter)
		}
		c.StartServers(leader)
		time.Sleep(30 * time.Second)
		c.WaitUntil("the preferred leader leads", func() bool { return c.GetStatus().Sets[0].Leader == leader.Name })
		test(t, c)
	})
}

func TestNewLeaderWithoutItsLinksToTheNonVotersOpensExtents(t *testing.T) {
	runWithoutLinksToNonVoters(t, func(t *testing.T, c *nodetest.Cluster) {
		gateway := c.ListCatalogVoters()[1]
		for _, size := range []int{100, 100_000, 3 << 20, 9 << 20} {
			path, body := fmt.Sprint("/data/", size), strings.Repeat("x", size)
			requireS3Success(t, gateway, http.MethodPut, path, body)
			require.True(t, body == gateway.SendS3Request(http.MethodGet, path, nil).Body.String(), "the body of %s differs", path)
		}
	})
}

func TestStatusNamesTheLinkFromALeaderToANonVoter(t *testing.T) {
	runWithoutLinksToNonVoters(t, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(time.Minute)
		status := c.GetStatus()
		require.NotEmpty(t, status.ProblemDetails)
		for _, problem := range status.ProblemDetails {
			require.Equal(t, fault.LinkDown, problem.Kind, problem)
		}
		require.Equal(t, control.Healthy, status.Sets[0].State)
		c.Heal()
		c.WaitUntilHealthy()
	})
}

func TestLargePutSucceedsThroughANodeThatIsCutFromDrives(t *testing.T) {
	runWithoutLinksToNonVoters(t, func(t *testing.T, c *nodetest.Cluster) {
		gateway, body := c.ListCatalogVoters()[0], strings.Repeat("0123456789", 7<<20)
		requireS3Success(t, gateway, http.MethodPut, "/data/large", body)
		require.True(t, body == gateway.SendS3Request(http.MethodGet, "/data/large", nil).Body.String(), "the body differs")
	})
}
